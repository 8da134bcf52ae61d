package io.rejoindb.client;

import io.netty.channel.EventLoop;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Passes calls from any thread, in batches, to the {@link CallTracker} of one I/O thread. */
final class Dispatcher {
  private static final int MAX_CALLS_PER_PASS = 1_024;
  private static final long BATCH_DELAY_MILLIS = 1;
  private static final int MIN_DELAYED_BACKLOG_COUNT = 512;
  private static final String THREAD_ENDED_REASON =
      "was cancelled because the client's I/O thread has terminated; create a new client";

  private final EventLoop eventLoop;
  private final int maxQueuedCalls;

  private final CallTracker tracker;
  private final Runnable drainTask;

  private final Object inboxLock = new Object();
  private final ArrayDeque<Call<?>> inbox = new ArrayDeque<>();
  private boolean isDrainRequested;

  /** Why no call is accepted any more, or null. */
  private @Nullable String closeReason;

  Dispatcher(IoContext context, Supplier<LoadShedder> shedderFactory) {
    this.eventLoop = context.host().getEventLoop();
    this.maxQueuedCalls = context.settings().maxQueuedCalls();

    this.tracker = new CallTracker(context, shedderFactory, this::collectInboxCalls);
    this.drainTask = tracker.guardTask(this::drainInbox);
  }

  /**
   * Thread-safe. Returns null before the first topology, and may return a former owner's router.
   */
  @Nullable GroupRouter findRouter(int slot) {
    return tracker.hasTopology() ? tracker.getRouter(slot) : null;
  }

  /** Thread-safe. See {@link CallTracker#prepareConnection}. */
  void prepareConnection(int slot, GroupRouter other) {
    synchronized (inboxLock) {
      if (closeReason == null) {
        eventLoop.execute(() -> tracker.prepareConnection(slot, other));
      }
    }
  }

  boolean isCurrentThread() {
    return eventLoop.inEventLoop();
  }

  /**
   * Thread-safe. A call that is not admitted fails on the calling thread, which costs the I/O
   * thread nothing, unless {@link InlineRefusals} defers it. The I/O thread then decides again.
   */
  void submit(Call<?> call) {
    LoadShedder shedder = tracker.hasTopology() ? tracker.getRouter(call.slot).shedder : null;
    boolean isAccepted = shedder == null ? hasInboxCapacity() : call.tryAdmit(shedder);
    if (isAccepted || isCurrentThread()) {
      addToInbox(call, /* isDeferredRefusal= */ false);
    } else if (!InlineRefusals.tryAcquire()) {
      addToInbox(call, /* isDeferredRefusal= */ true);
    } else if (shedder == null) {
      call.fail(CallQueue.FULL_REASON, null);
    } else {
      call.refuse(shedder);
    }
  }

  private boolean hasInboxCapacity() {
    synchronized (inboxLock) {
      return inbox.size() < maxQueuedCalls;
    }
  }

  /**
   * Only the first call of a batch wakes the I/O thread. A call behind a long backlog has to wait
   * anyway, so it does so after a delay, which saves system calls in the client and the server. So
   * does a deferred refusal: if the I/O thread preempted the caller and failed the future at once,
   * a retry would continue on the caller's stack.
   */
  private void addToInbox(Call<?> call, boolean isDeferredRefusal) {
    boolean canDelay =
        !isCurrentThread()
            && (isDeferredRefusal || call.getBacklogCount() >= MIN_DELAYED_BACKLOG_COUNT);
    String reason;
    Throwable cause = null;
    synchronized (inboxLock) {
      reason = closeReason;
      if (reason == null) {
        try {
          inbox.add(call);
          requestDrain(canDelay);
          return;
        } catch (RuntimeException | Error failure) {
          inbox.removeLastOccurrence(call);
          isDrainRequested = false;
          reason = "cannot be passed to the client's I/O thread";
          cause = failure;
        }
      }
    }
    if (!isDeferredRefusal && InlineRefusals.tryAcquire()) {
      call.fail(reason, cause);
    } else {
      InlineRefusals.deferFailure(call, reason, cause);
    }
  }

  /** The caller holds {@code inboxLock}, so the client has not shut the event loop down. */
  private void requestDrain(boolean canDelay) {
    if (!canDelay && !isDrainRequested) {
      isDrainRequested = true;
      eventLoop.execute(drainTask);
    } else if (inbox.size() == 1) {
      eventLoop.schedule(drainTask, BATCH_DELAY_MILLIS, TimeUnit.MILLISECONDS);
    }
  }

  /** Thread-safe. Fails all calls, and returns when their callbacks have run. */
  void close() {
    synchronized (inboxLock) {
      if (closeReason != null) {
        return;
      }
      closeReason = CallQueue.CLOSED_REASON;
    }
    eventLoop.submit(tracker::close).syncUninterruptibly();
  }

  /** Runs on the thread of {@code endedLoop}, which executes no further task. */
  void onThreadEnded(EventLoop endedLoop) {
    if (endedLoop.equals(eventLoop)) {
      synchronized (inboxLock) {
        closeReason = closeReason == null ? THREAD_ENDED_REASON : closeReason;
      }
      tracker.failAllCalls(THREAD_ENDED_REASON, null);
    }
  }

  private void collectInboxCalls() {
    synchronized (inboxLock) {
      while (!inbox.isEmpty()) {
        tracker.addCall(inbox.remove());
      }
      isDrainRequested = false;
    }
  }

  /** Unlike a submitted task, a scheduled one lets the event loop read replies first. */
  private void drainInbox() {
    if (routeInboxCalls()) {
      eventLoop.schedule(drainTask, 0, TimeUnit.NANOSECONDS);
    }
  }

  /**
   * Routes up to {@link #MAX_CALLS_PER_PASS} calls, and returns whether it left some in the inbox.
   */
  private boolean routeInboxCalls() {
    List<Call<?>> calls = new ArrayList<>();
    boolean hasMoreCalls;
    synchronized (inboxLock) {
      while (calls.size() < MAX_CALLS_PER_PASS && !inbox.isEmpty()) {
        Call<?> call = inbox.remove();
        tracker.addCall(call);
        calls.add(call);
      }
      hasMoreCalls = !inbox.isEmpty();
      isDrainRequested = hasMoreCalls;
    }
    calls.forEach(tracker::startCall);
    return hasMoreCalls;
  }
}

package io.rejoindb.client;

import io.netty.channel.EventLoop;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The state of one I/O thread. It takes calls from any thread in batches, passes them to the router
 * of their group, and runs one timer for all deadlines and failure detection.
 */
final class Dispatcher {
  private static final long TICK_MILLIS = 10;
  private static final int MAX_CALLS_PER_PASS = 1_024;
  private static final long BATCH_DELAY_MILLIS = 1;
  private static final int MIN_DELAYED_BACKLOG_COUNT = 512;
  private static final long MAX_DEADLINE_SCAN_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(10);
  private static final String THREAD_ENDED_REASON =
      "was cancelled because the client's I/O thread has terminated; create a new client";

  private final IoContext context;

  private final TopologyLoader topologyLoader;
  private final SlotRouter slotRouter;
  private final CallQueue awaitingTopology;
  private final PendingCalls pendingCalls = new PendingCalls();
  private final MemoryRetry.Action failureHandler = this::onTaskFailed;
  private final Runnable drainTask = guardTask(this::drainInbox);
  private final Runnable tickTask = guardTask(this::runTick);

  /** Publishes the first topology to submitting threads. */
  private volatile boolean hasTopology;

  /** No call has an earlier deadline, so ticks before it need not visit the calls. */
  private long nextDeadlineScanNanos = System.nanoTime();

  private boolean isTickScheduled;

  private final Object inboxLock = new Object();
  private final ArrayDeque<Call<?>> inbox = new ArrayDeque<>();
  private boolean isDrainRequested;

  /** Why no call is accepted any more, or null. */
  private @Nullable String closeReason;

  Dispatcher(IoContext context, Supplier<LoadShedder> shedderFactory) {
    this.context = context;

    this.topologyLoader = new TopologyLoader(context, this::onTopologyLoaded);
    this.slotRouter = new SlotRouter(context, topologyLoader, shedderFactory);
    this.awaitingTopology = new CallQueue(context.settings().maxQueuedCalls());
  }

  boolean isCurrentThread() {
    return context.eventLoop().inEventLoop();
  }

  /**
   * Thread-safe. A call that is not admitted fails on the calling thread, which costs the I/O
   * thread nothing, unless {@link InlineRefusals} defers it. The I/O thread then decides again.
   */
  void submit(Call<?> call) {
    LoadShedder shedder = hasTopology ? getShedder(call) : null;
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
      return inbox.size() < context.settings().maxQueuedCalls();
    }
  }

  private LoadShedder getShedder(Call<?> call) {
    return slotRouter.getShedder(call.slot);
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
      context.eventLoop().execute(drainTask);
    } else if (inbox.size() == 1) {
      context.eventLoop().schedule(drainTask, BATCH_DELAY_MILLIS, TimeUnit.MILLISECONDS);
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
    Runnable failCalls =
        () -> {
          failAllCalls(CallQueue.CLOSED_REASON, null);
          slotRouter.getRouters().forEach(GroupRouter::close);
        };
    context.eventLoop().submit(failCalls).syncUninterruptibly();
  }

  /** Runs on the thread of {@code eventLoop}, which executes no further task. */
  void onThreadEnded(EventLoop eventLoop) {
    if (eventLoop.equals(context.eventLoop())) {
      synchronized (inboxLock) {
        closeReason = closeReason == null ? THREAD_ENDED_REASON : closeReason;
      }
      failAllCalls(THREAD_ENDED_REASON, null);
    }
  }

  /** After an exception in {@code task}, no timer or drain may be left to end the calls. */
  private Runnable guardTask(Runnable task) {
    return () -> {
      try {
        task.run();
      } catch (RuntimeException | Error failure) {
        MemoryRetry.runUntilAllocated(failureHandler, failure);
      }
    };
  }

  private void onTaskFailed(@Nullable Throwable failure) {
    isTickScheduled = false;
    failAllCalls("was cancelled by an error on the client's I/O thread", failure);
  }

  private void failAllCalls(String reason, @Nullable Throwable cause) {
    synchronized (inboxLock) {
      while (!inbox.isEmpty()) {
        pendingCalls.add(inbox.remove());
      }
      isDrainRequested = false;
    }
    for (Call<?> call; (call = pendingCalls.findFirst()) != null; ) {
      call.fail(reason, cause);
    }
    removeDoneCalls();
  }

  private void removeDoneCalls() {
    awaitingTopology.removeDoneCalls();
    slotRouter.getRouters().forEach(GroupRouter::removeDoneCalls);
  }

  /** Unlike a submitted task, a scheduled one lets the event loop read replies first. */
  private void drainInbox() {
    if (routeInboxCalls()) {
      context.eventLoop().schedule(drainTask, 0, TimeUnit.NANOSECONDS);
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
        pendingCalls.add(call);
        calls.add(call);
      }
      hasMoreCalls = !inbox.isEmpty();
      isDrainRequested = hasMoreCalls;
    }
    for (Call<?> call : calls) {
      trackDeadline(call);
      route(call);
    }
    scheduleTick();
    return hasMoreCalls;
  }

  private void route(Call<?> call) {
    if (!hasTopology) {
      awaitingTopology.addOrFail(call);
      topologyLoader.requestLoad();
    } else if (call.isAdmitted() || call.tryAdmit(getShedder(call))) {
      slotRouter.route(call);
    } else {
      call.refuse(getShedder(call));
    }
  }

  private void onTopologyLoaded(List<GroupLayout> ranges) {
    slotRouter.setTopology(ranges);
    hasTopology = true;
    awaitingTopology.drainTo(this::route);
  }

  private void scheduleTick() {
    if (!isTickScheduled) {
      isTickScheduled = true;
      context.eventLoop().schedule(tickTask, TICK_MILLIS, TimeUnit.MILLISECONDS);
    }
  }

  private void runTick() {
    isTickScheduled = false;
    long nowNanos = System.nanoTime();
    if (nowNanos - nextDeadlineScanNanos >= 0) {
      nextDeadlineScanNanos = nowNanos + MAX_DEADLINE_SCAN_INTERVAL_NANOS;
      for (Call<?> call = pendingCalls.findFirst(); call != null; ) {
        Call<?> next = call.nextPending;
        checkDeadline(call, nowNanos);
        call = next;
      }
      removeDoneCalls();
    }
    boolean isBusy = !awaitingTopology.isEmpty();
    if (isBusy) {
      topologyLoader.requestLoad();
    }
    for (GroupRouter router : slotRouter.getRouters()) {
      isBusy |= router.runTick(nowNanos);
    }
    if (isBusy || pendingCalls.findFirst() != null) {
      scheduleTick();
    }
  }

  private void checkDeadline(Call<?> call, long nowNanos) {
    if (nowNanos - call.deadlineNanos >= 0) {
      call.expire(topologyLoader.getLastFailure());
    } else {
      trackDeadline(call);
    }
  }

  private void trackDeadline(Call<?> call) {
    if (call.deadlineNanos - nextDeadlineScanNanos < 0) {
      nextDeadlineScanNanos = call.deadlineNanos;
    }
  }
}

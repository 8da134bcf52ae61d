package io.rejoindb.client;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The incomplete calls of one event loop. It passes each to the router of its group, and runs one
 * timer for all deadlines and failure detection. Methods run on the loop unless they say otherwise.
 */
final class CallTracker {
  private static final long TICK_NANOS = TimeUnit.MILLISECONDS.toNanos(10);
  private static final long MAX_DEADLINE_SCAN_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(10);

  /** Removing the cancelled calls visits all queued ones, so it waits for this many. */
  private static final int MAX_CANCELLED_CALL_COUNT = 4_096;

  private final IoContext context;
  private final Runnable callCollector;
  private final TopologyLoader topologyLoader;
  private final SlotRouter slotRouter;
  private final CallQueue awaitingTopology;
  private final PendingCalls pendingCalls = new PendingCalls();
  private final MemoryRetry.Action failureHandler = this::onTaskFailed;
  private final Runnable tickTask = guardTask(this::runTick);

  /** Publishes the first topology to submitting threads. */
  private volatile boolean hasTopology;

  /** No call has an earlier deadline, so ticks before it need not visit the calls. */
  private long nextDeadlineScanNanos;

  private int cancelledCallCount;
  private boolean isTickScheduled;

  /** {@code callCollector} adds the calls that wait outside the loop, before all calls fail. */
  CallTracker(IoContext context, Supplier<LoadShedder> shedderFactory, Runnable callCollector) {
    this.context = context;
    this.callCollector = callCollector;
    this.topologyLoader = new TopologyLoader(context, this::onTopologyLoaded);
    this.slotRouter = new SlotRouter(context, topologyLoader, shedderFactory);
    this.awaitingTopology = new CallQueue(context.settings().maxQueuedCalls());
    this.nextDeadlineScanNanos = context.getNanos();
  }

  /** Thread-safe. */
  boolean hasTopology() {
    return hasTopology;
  }

  /** Any thread may call it once {@link #hasTopology}, and may get a former owner's router. */
  GroupRouter getRouter(int slot) {
    return slotRouter.getRouter(slot);
  }

  void requestTopology() {
    topologyLoader.requestLoad();
  }

  /**
   * Takes the next step towards a connection like that of {@code other}, which has {@code slot}.
   */
  void prepareConnection(int slot, GroupRouter other) {
    if (hasTopology && getRouter(slot).getGroupId() == other.getGroupId()) {
      getRouter(slot).connectLike(other);
      scheduleTick();
    } else {
      requestTopology();
    }
  }

  /** Makes {@link #failAllCalls} end {@code call}. It neither allocates nor throws. */
  void addCall(Call<?> call) {
    pendingCalls.add(call);
  }

  /** Starts the first attempt of a call that has been added. */
  void startCall(Call<?> call) {
    trackDeadline(call);
    scheduleTick();
    route(call);
  }

  void countCancellation() {
    cancelledCallCount++;
  }

  void close() {
    failAllCalls(CallQueue.CLOSED_REASON, null);
    slotRouter.getRouters().forEach(GroupRouter::close);
  }

  /** After an exception in {@code task}, no timer or task may be left to end the calls. */
  Runnable guardTask(Runnable task) {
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

  void failAllCalls(String reason, @Nullable Throwable cause) {
    callCollector.run();
    for (Call<?> call; (call = pendingCalls.findFirst()) != null; ) {
      call.fail(reason, cause);
    }
    removeDoneCalls();
  }

  private void removeDoneCalls() {
    cancelledCallCount = 0;
    awaitingTopology.removeDoneCalls();
    slotRouter.getRouters().forEach(GroupRouter::removeDoneCalls);
  }

  private void route(Call<?> call) {
    if (call.isDone()) {
      return;
    }
    if (!hasTopology) {
      awaitingTopology.addOrFail(call);
      topologyLoader.requestLoad();
    } else if (call.isAdmitted() || call.tryAdmit(getRouter(call.slot).shedder)) {
      slotRouter.route(call);
    } else {
      call.refuse(getRouter(call.slot).shedder);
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
      context.scheduleTask(TICK_NANOS, tickTask);
    }
  }

  private void runTick() {
    isTickScheduled = false;
    long nowNanos = context.getNanos();
    if (nowNanos - nextDeadlineScanNanos >= 0) {
      expireOverdueCalls(nowNanos);
    } else if (cancelledCallCount >= MAX_CANCELLED_CALL_COUNT) {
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

  /** Collects the calls first, because the callback of one may cancel another. */
  private void expireOverdueCalls(long nowNanos) {
    nextDeadlineScanNanos = nowNanos + MAX_DEADLINE_SCAN_INTERVAL_NANOS;
    List<Call<?>> overdueCalls = new ArrayList<>();
    for (Call<?> call = pendingCalls.findFirst(); call != null; call = call.nextPending) {
      if (nowNanos - call.deadlineNanos >= 0) {
        overdueCalls.add(call);
      } else {
        trackDeadline(call);
      }
    }
    overdueCalls.forEach(call -> call.expire(topologyLoader.getLastFailure()));
    removeDoneCalls();
  }

  private void trackDeadline(Call<?> call) {
    if (call.deadlineNanos - nextDeadlineScanNanos < 0) {
      nextDeadlineScanNanos = call.deadlineNanos;
    }
  }
}

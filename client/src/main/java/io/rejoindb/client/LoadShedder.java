package io.rejoindb.client;

import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.LongAdder;

/**
 * Admits or refuses one group's calls on one I/O thread. The leader cannot do that itself: it stops
 * reading, so the backlog forms in the client.
 *
 * <p>Reads and writes may each have {@code capacity} pending calls. A class that is overloaded is
 * limited to what the leader answers within a short delay. If both are, they share one limit and so
 * lose the same fraction of their calls; otherwise writes would displace reads.
 *
 * <p>Methods run on the I/O thread unless they say otherwise. See journal/overload.md.
 */
final class LoadShedder {
  static final String REASON =
      "was refused because calls arrive faster than they are answered: the leader, the network or"
          + " this client's machine is overloaded";

  private static final long RECOVERY_NANOS = TimeUnit.SECONDS.toNanos(1);
  private static final long MIN_QUEUE_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(10);
  private static final long MAX_QUEUE_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(40);

  /** Every young collection of the leader copies the queued calls, so more lower its throughput. */
  private static final int TARGET_QUEUED_COUNT = 1_024;

  /** The most work that an overloaded class queues, even if other clients inflate the latency. */
  private static final long MAX_CLASS_DELAY_NANOS = TimeUnit.SECONDS.toNanos(2);

  private static final int MIN_PENDING_LIMIT = 16;
  private static final double MIN_THROUGHPUT_RATIO = 0.5;

  private final int capacity;
  private final ClassState reads;
  private final ClassState writes;

  /** The limit of the overloaded classes together. */
  private volatile int pendingLimit;

  private double initialAnswersPerNano;
  private long lastOverloadNanos;

  LoadShedder(int capacity, boolean hasLargeCalls, LongAdder clientUnansweredCount, long nowNanos) {
    this.capacity = capacity;
    this.reads = new ClassState(capacity, hasLargeCalls, clientUnansweredCount, nowNanos);
    this.writes = new ClassState(capacity, hasLargeCalls, clientUnansweredCount, nowNanos);
  }

  /** Thread-safe. */
  Backlog getBacklog(TrafficClass trafficClass) {
    return getState(trafficClass).backlog;
  }

  /** Thread-safe. Adds a call to the backlog of {@code trafficClass} if its limit allows. */
  boolean tryAdmit(TrafficClass trafficClass) {
    return getBacklog(trafficClass).tryAddCall(computeClassLimit(trafficClass));
  }

  /** Thread-safe. Counts a call that fails because it was not admitted, and returns the reason. */
  String recordRefusal(TrafficClass trafficClass) {
    getBacklog(trafficClass).recordRefusal();
    return getState(trafficClass).isOverloaded ? REASON : CallQueue.FULL_REASON;
  }

  /** Counts a call that has waited behind others for so long that it is refused. */
  void recordMissedDeadline(TrafficClass trafficClass) {
    getBacklog(trafficClass).recordRejection();
    getState(trafficClass).detector.recordMissedDeadline();
  }

  void onLeaderChanged(long nowNanos) {
    reads.onLeaderChanged(nowNanos);
    writes.onLeaderChanged(nowNanos);
  }

  void updateLimit(long nowNanos) {
    if (isDraining(TrafficClass.READ) || isDraining(TrafficClass.WRITE)) {
      lastOverloadNanos = nowNanos;
    } else if (isShedding() && nowNanos - lastOverloadNanos >= RECOVERY_NANOS) {
      reads.isOverloaded = false;
      writes.isOverloaded = false;
    }
    updateLimit(reads, nowNanos);
    updateLimit(writes, nowNanos);
  }

  private void updateLimit(ClassState state, long nowNanos) {
    LoadWindow window = state.backlog.pollWindow(nowNanos);
    if (window == null) {
      return;
    }
    state.baseLatencyNanos = Math.min(state.baseLatencyNanos, window.minLatencyNanos());
    if (state.isOverloaded) {
      continueShedding(state, window);
      return;
    }
    LoadWindow overload = state.detector.detectOverload(window);
    if (overload != null) {
      startShedding(state, overload);
    }
  }

  private void startShedding(ClassState state, LoadWindow overload) {
    ClassState other = getOtherState(state);
    state.answersPerNano = overload.computeAnswersPerNano();
    state.answersPerMaxDelay = state.answersPerNano * MAX_CLASS_DELAY_NANOS;
    if (!other.isOverloaded) {
      other.answersPerNano = 0;
    }
    initialAnswersPerNano = sumAnswersPerNano();
    lastOverloadNanos = overload.endNanos();
    pendingLimit = computeLimit();
    state.isOverloaded = true;
  }

  /**
   * Never lowers the limit, because a lower limit can lower the throughput in turn. If the
   * throughput stays low, shedding ends instead, and the detectors measure it again.
   */
  private void continueShedding(ClassState state, LoadWindow window) {
    state.answersPerNano = window.computeAnswersPerNano();
    // Answers come in batches, so this is a moving average.
    state.answersPerMaxDelay =
        (state.answersPerMaxDelay + window.answeredCount())
            * MAX_CLASS_DELAY_NANOS
            / (MAX_CLASS_DELAY_NANOS + window.endNanos() - window.startNanos());
    state.detector.recordOverload(window.endNanos());
    pendingLimit = Math.max(pendingLimit, computeLimit());
    if (window.refusedCount() > 0
        && sumAnswersPerNano() >= MIN_THROUGHPUT_RATIO * initialAnswersPerNano) {
      lastOverloadNanos = window.endNanos();
    }
  }

  private double sumAnswersPerNano() {
    return reads.answersPerNano + writes.answersPerNano;
  }

  private int computeLimit() {
    double minQueuedCount = sumAnswersPerNano() * MIN_QUEUE_DELAY_NANOS;
    double maxQueuedCount = sumAnswersPerNano() * MAX_QUEUE_DELAY_NANOS;
    double queuedCount = Math.max(minQueuedCount, Math.min(TARGET_QUEUED_COUNT, maxQueuedCount));
    double inFlightCount = reads.computeInFlightCount() + writes.computeInFlightCount();
    return (int) Math.max(MIN_PENDING_LIMIT, queuedCount + inFlightCount);
  }

  /** Returns whether the backlog from before the shedding still exceeds the limit. */
  private boolean isDraining(TrafficClass trafficClass) {
    return getBacklog(trafficClass).getPendingCount() > computeClassLimit(trafficClass);
  }

  private int computeClassLimit(TrafficClass trafficClass) {
    ClassState state = getState(trafficClass);
    if (!state.isOverloaded) {
      return capacity;
    }
    ClassState other = getOtherState(state);
    return Math.min(
        Math.min(capacity, (int) Math.max(MIN_PENDING_LIMIT, state.answersPerMaxDelay)),
        pendingLimit - (other.isOverloaded ? other.backlog.getPendingCount() : 0));
  }

  boolean isShedding() {
    return reads.isOverloaded || writes.isOverloaded;
  }

  private ClassState getState(TrafficClass trafficClass) {
    return trafficClass == TrafficClass.READ ? reads : writes;
  }

  private ClassState getOtherState(ClassState state) {
    return state.equals(reads) ? writes : reads;
  }

  /** The state of one {@link TrafficClass}. */
  private static final class ClassState {
    final Backlog backlog;
    final OverloadDetector detector;
    volatile boolean isOverloaded;

    /** While shedding, the latest throughput if this class is overloaded, and otherwise 0. */
    double answersPerNano;

    /** While shedding, the answers that take {@link #MAX_CLASS_DELAY_NANOS}. */
    volatile double answersPerMaxDelay;

    /** The lowest latency with this leader, which is taken to include no queueing. */
    long baseLatencyNanos = Long.MAX_VALUE;

    ClassState(
        int capacity, boolean hasLargeCalls, LongAdder clientUnansweredCount, long nowNanos) {
      backlog = new Backlog(clientUnansweredCount, nowNanos);
      detector =
          new OverloadDetector(capacity, hasLargeCalls, clientUnansweredCount::sum, nowNanos);
    }

    void onLeaderChanged(long nowNanos) {
      isOverloaded = false;
      baseLatencyNanos = Long.MAX_VALUE;
      detector.onLeaderChanged(nowNanos);
    }

    /** Returns twice the calls that are in flight at this throughput without any queueing. */
    double computeInFlightCount() {
      return answersPerNano * 2.0 * baseLatencyNanos;
    }
  }
}

package io.rejoindb.consensus.state;

import io.rejoindb.consensus.model.Timing;
import java.util.ArrayList;
import java.util.List;
import java.util.random.RandomGenerator;

/**
 * The core's time, and when it next has work.
 *
 * <p>Every pass moves data. Decisions that are not on the request path (elections, membership,
 * recovery) are made in a <em>tick</em>, which runs when an event requests it or a deadline passes.
 *
 * <p>While the process keeps stalling, it is <em>starved</em>, and the core's time runs slower.
 * Otherwise its attempts would time out and be repeated, which takes the CPU that they lack.
 */
public final class Timers {
  /** A time from which every timeout has expired. */
  public static final long MIN_TIME = Long.MIN_VALUE / 4;

  public static final long NEVER = Long.MAX_VALUE / 4;

  private static final int STARVED_STALL_COUNT = 3;
  private static final int STARVED_SLOWDOWN = 4;
  private static final int MAX_LATENESS_DIVISOR = 5;

  /** The stalls of a series are at most this many election timeouts apart. */
  private static final int STALL_SERIES_GAP = 30;

  private final Timing timing;
  private final RandomGenerator random;
  private final long stallThreshold;
  private final long maxTickInterval;
  private final List<Timer> runningTimers = new ArrayList<>();
  private long hostTime;
  private long now;
  private long lastStallHostTime;
  private long hostDeadline;
  private long resumeTime = MIN_TIME;
  private int stallCount;
  private double cpuWaitRatio;
  private long tickDeadline;
  private long passDeadline = NEVER;

  public Timers(Timing timing, RandomGenerator random, long hostTime) {
    this.timing = timing;
    this.random = random;
    this.stallThreshold = timing.electionTimeout();
    this.maxTickInterval = timing.electionTimeout() / 3;
    this.hostTime = hostTime;
    this.hostDeadline = hostTime;
  }

  /**
   * Advances to {@code newHostTime}, and returns whether the process was stalled. A stall does not
   * count as elapsed time: the silence of peers during it says nothing about them.
   */
  public boolean advanceTo(long newHostTime) {
    long elapsed = Math.max(0, newHostTime - hostTime);
    hostTime = newHostTime;
    boolean stalled = elapsed > stallThreshold;
    now += stalled ? 0 : Math.ceilDiv(elapsed, getSlowdown());
    if (newHostTime - hostDeadline > timing.heartbeatInterval() / MAX_LATENESS_DIVISOR) {
      resumeTime = now;
    }
    if (stalled) {
      stallCount = Math.min(stallCount + 1, STARVED_STALL_COUNT);
      lastStallHostTime = hostTime;
    } else if (hostTime - lastStallHostTime > STALL_SERIES_GAP * stallThreshold) {
      stallCount = 0;
    }
    return stalled;
  }

  public Timing getTiming() {
    return timing;
  }

  /** Returns a random duration from {@code minimum} up to twice that. */
  public long drawBackoff(long minimum) {
    return minimum + random.nextLong(minimum);
  }

  /** Returns when a pass last ran late. Messages may have waited unread until then. */
  long getResumeTime() {
    return resumeTime;
  }

  public void setCpuWaitRatio(double ratio) {
    cpuWaitRatio = ratio;
  }

  /** Returns the core thread's time in a run queue over its time on a CPU, but at least 1. */
  public double getContentionFactor() {
    return Math.max(1, cpuWaitRatio);
  }

  /** Returns whether the core waits for a CPU longer than it runs. */
  public boolean isCpuContended() {
    return cpuWaitRatio > 1;
  }

  /**
   * Returns whether the core mostly waits for a CPU, so that less work is quicker than an early
   * start.
   */
  public boolean isCpuSaturated() {
    return cpuWaitRatio > Timing.SATURATED_CPU_WAIT_RATIO;
  }

  boolean isStarved() {
    return stallCount == STARVED_STALL_COUNT;
  }

  private int getSlowdown() {
    return isStarved() ? STARVED_SLOWDOWN : 1;
  }

  /** Returns the nanoseconds for which the core has run. */
  public long now() {
    return now;
  }

  /** Returns whether {@code deadline} has passed. Only a {@link Timer} causes a tick at one. */
  public boolean isDue(long deadline) {
    return now >= deadline;
  }

  public Timer createTimer() {
    return new Timer(this);
  }

  public Timer startTimer(long duration) {
    Timer timer = createTimer();
    timer.start(duration);
    return timer;
  }

  void registerTimer(Timer timer) {
    if (!runningTimers.contains(timer)) {
      runningTimers.add(timer);
    }
    scheduleTick(timer.getDeadline());
  }

  private void scheduleTick(long deadline) {
    tickDeadline = Math.min(tickDeadline, deadline);
  }

  public void requestTick() {
    scheduleTick(now);
  }

  /** Has the next pass run by {@code deadline}. It costs no tick, so it suits the request path. */
  public void schedulePass(long deadline) {
    passDeadline = Math.min(passDeadline, deadline);
  }

  public boolean isTickDue() {
    return now >= tickDeadline;
  }

  public void beginTick() {
    tickDeadline = now + maxTickInterval;
    runningTimers.removeIf(timer -> !timer.isRunning());
    runningTimers.forEach(timer -> scheduleTick(timer.getDeadline()));
  }

  /** Ends a pass, and returns the host time of the next one. */
  public long takeHostDeadline() {
    long deadline = Math.min(tickDeadline, passDeadline);
    passDeadline = NEVER;
    // A longer sleep would look like a stall.
    hostDeadline =
        hostTime + Math.clamp(deadline - now, 0, maxTickInterval / getSlowdown()) * getSlowdown();
    return hostDeadline;
  }
}

package io.rejoindb.simulation.host;

import static io.rejoindb.simulation.kernel.EventLoop.MICROSECOND;
import static io.rejoindb.simulation.kernel.EventLoop.MILLISECOND;
import static io.rejoindb.simulation.kernel.EventLoop.SECOND;

import io.rejoindb.consensus.port.WallClock;
import io.rejoindb.simulation.kernel.EventLoop;

/** The monotonic clock and the wall clock of one process. Durations are in nanoseconds. */
public final class ProcessClocks implements WallClock {
  private static final long START_UNIX_TIME = 1_800_000_000 * SECOND;

  /** The documented bound, which a mutant of the product's constant must not change. */
  private static final long MAX_DIVERGENCE_MICROS = 10_000;

  private final EventLoop loop;
  private long monotonicOffset;
  private long wallSkew;
  private long suspendedTime;
  private long groupLag;
  private long undetectableError;

  ProcessClocks(EventLoop loop, long monotonicOffset) {
    this.loop = loop;
    this.monotonicOffset = monotonicOffset;
  }

  /** Returns the correct Unix time in milliseconds. */
  public static long getCorrectMillis(EventLoop loop) {
    return (START_UNIX_TIME + loop.getTime()) / MILLISECOND;
  }

  /** Returns the time that counts as correct in the process's group. */
  public long getCorrectUnixTime() {
    return START_UNIX_TIME + loop.getTime() - groupLag;
  }

  /** Sets by how much all clocks of the process's group are behind. */
  public void setGroupLag(long lag) {
    groupLag = lag;
  }

  public long getGroupLag() {
    return groupLag;
  }

  /** Steps the wall clock so that it is {@code skew} ahead of the correct time. */
  public void setWallSkew(long skew) {
    wallSkew = skew;
  }

  /** Returns the sum of the monotonic clock's errors that the process had no means to notice. */
  public long getUndetectableError() {
    return undetectableError;
  }

  long readMonotonic() {
    return loop.getTime() + monotonicOffset;
  }

  public long readWallMicros() {
    return (getCorrectUnixTime() + wallSkew) / MICROSECOND;
  }

  @Override
  public long getMicros() {
    return readWallMicros();
  }

  @Override
  public long readSuspendedMicros() {
    return suspendedTime / MICROSECOND;
  }

  /** Makes a hidden pause known, as the kernel does with its own suspensions. */
  public void recordSuspension(long duration) {
    suspendedTime += duration;
  }

  /** Steps the monotonic clock; a negative {@code duration} hides a pause. */
  void stepMonotonic(long duration) {
    monotonicOffset += duration;
    // A wrong wall clock may step back during the pause, and so hide it too.
    if (Math.abs(duration) <= (MAX_DIVERGENCE_MICROS + 1) * MICROSECOND
        || (duration < 0 && wallSkew != 0)) {
      undetectableError += Math.abs(duration);
    }
  }
}

package io.rejoindb.consensus.state;

/** A one-shot timer whose expiry causes a tick. It is not running until it is started. */
public final class Timer {
  private final Timers timers;
  private long deadline = Timers.MIN_TIME;

  Timer(Timers timers) {
    this.timers = timers;
  }

  /** Starts or restarts the timer, to expire after {@code duration} nanoseconds. */
  public void start(long duration) {
    setDeadline(timers.now() + duration);
  }

  /** Like {@link #start}, but keeps a later deadline. */
  public void extend(long duration) {
    setDeadline(Math.max(deadline, timers.now() + duration));
  }

  /** Sets the time of expiry, which may have passed. */
  public void setDeadline(long newDeadline) {
    deadline = newDeadline;
    if (isRunning()) {
      timers.registerTimer(this);
    }
  }

  public void cancel() {
    deadline = Timers.MIN_TIME;
  }

  public boolean isRunning() {
    return !timers.isDue(deadline);
  }

  public long getDeadline() {
    return deadline;
  }
}

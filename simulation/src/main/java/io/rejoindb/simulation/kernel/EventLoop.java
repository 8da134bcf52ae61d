package io.rejoindb.simulation.kernel;

import java.util.PriorityQueue;
import java.util.function.BooleanSupplier;

/** Runs actions in the order of their virtual time, and of their scheduling within one instant. */
public final class EventLoop {
  public static final long MICROSECOND = 1_000;
  public static final long MILLISECOND = 1_000 * MICROSECOND;
  public static final long SECOND = 1_000 * MILLISECOND;

  /** More events than this at one instant mean that a core requests passes without progress. */
  private static final int MAX_EVENTS_PER_INSTANT = 100_000;

  private record Event(long time, long sequence, Runnable action) implements Comparable<Event> {
    @Override
    public int compareTo(Event other) {
      int timeOrder = Long.compare(time, other.time);
      return timeOrder != 0 ? timeOrder : Long.compare(sequence, other.sequence);
    }
  }

  private final PriorityQueue<Event> queue = new PriorityQueue<>();
  private long time;
  private long nextSequence;
  private long eventCount;
  private int instantEventCount;
  private long maxEventCount = Long.MAX_VALUE;

  /** Makes the run fail once it has had more than {@code count} events. */
  public void setMaxEventCount(long count) {
    maxEventCount = count;
  }

  /** Returns the virtual time in nanoseconds since the start of the run. */
  public long getTime() {
    return time;
  }

  public long getEventCount() {
    return eventCount;
  }

  public void schedule(long delay, Runnable action) {
    queue.add(new Event(time + Math.max(0, delay), nextSequence++, action));
  }

  /** Ends the run from outside the present action, whose callers may catch anything. */
  public void throwLater(Throwable failure) {
    schedule(
        0,
        () -> {
          if (failure instanceof Error error) {
            throw error;
          }
          throw failure instanceof RuntimeException exception
              ? exception
              : new IllegalStateException(failure);
        });
  }

  public void runFor(long duration) {
    runUntil(() -> false, duration);
  }

  /** Tests {@code condition} after every event, and returns whether it held within the timeout. */
  public boolean runUntil(BooleanSupplier condition, long timeout) {
    long deadline = time + timeout;
    while (!condition.getAsBoolean()) {
      Event event = queue.peek();
      if (event == null || event.time > deadline) {
        time = deadline;
        return false;
      }
      queue.remove();
      instantEventCount = event.time == time ? instantEventCount + 1 : 0;
      if (instantEventCount > MAX_EVENTS_PER_INSTANT) {
        throw new Violation("TimeAdvances", instantEventCount + " events ran at one instant");
      }
      time = event.time;
      if (++eventCount > maxEventCount) {
        throw new Violation("RunTerminates", "more than " + maxEventCount + " events ran");
      }
      event.action.run();
    }
    return true;
  }
}

package io.rejoindb.simulation.serving;

import org.jspecify.annotations.Nullable;

/** The process of a {@link SimulatedEventLoop}: its clock, and when its threads run. */
public interface LoopHost {
  boolean isRunning();

  long readClock();

  /** Runs {@code task} once its thread has woken up. */
  void scheduleTask(Runnable task);

  void scheduleTimer(long delay, Runnable task);

  /** Runs {@code submission} when the current thread would have reached it. */
  void submitFromCurrentThread(Runnable submission);

  void runOnThread(@Nullable Object thread, Runnable task);

  boolean isCurrentThread(Object thread);

  /** Ends the run from outside the present task, whose callers may catch anything. */
  void reportFailure(Throwable failure);
}

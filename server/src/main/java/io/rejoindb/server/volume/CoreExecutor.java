package io.rejoindb.server.volume;

import java.util.concurrent.Executor;

/** Runs callbacks as events of a core, in submission order. Thread-safe. */
public interface CoreExecutor extends Executor {
  /**
   * Like {@link #execute}, but need not wake the core's thread. {@code callback} may then wait for
   * the core's next event or tick, which is at most a third of an election timeout away.
   */
  default void executeLazily(Runnable callback) {
    execute(callback);
  }
}

package io.rejoindb.server.lifecycle;

import io.rejoindb.server.ExitCode;
import io.rejoindb.server.node.LifecycleEvent;

/** A request to the main thread to end the present use of the volume. */
sealed interface Signal {
  /** Exit the process. */
  record Exit(ExitCode code, String detail) implements Signal {}

  /** Set the volume's data aside, and rejoin under a new generation. */
  record Rebuild(LifecycleEvent cause, String detail) implements Signal {}

  /** Replace the data by a later set-aside log, and open the volume again. */
  record RestoreLog() implements Signal {}

  /** Close the volume, and open it again after a pause in which space may be freed. */
  record Reopen(String detail) implements Signal {}

  /** Follow {@link ReadErrorRepair}. */
  record ReadError(String detail) implements Signal {}

  /** Release the volume unmodified, and report it as refused. */
  record Refuse(String detail) implements Signal {}
}

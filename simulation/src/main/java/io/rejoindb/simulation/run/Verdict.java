package io.rejoindb.simulation.run;

/** How a run ended. */
public enum Verdict {
  /** No invariant broke, and the group returned to all its voters unattended. */
  CONVERGED,
  /** A majority was damaged and the group refused, until the operator forced a recovery. */
  CONVERGED_AFTER_FORCE,
  /** No volume with a log was left, and the group refused until the operator rebuilt it. */
  ALL_LOGS_LOST,
  /** No invariant broke up to a recovery beyond the fault bound, after which none is promised. */
  BEYOND_FAULT_BOUND,
  FAILED;

  boolean isBeyondBound() {
    return this != CONVERGED && this != FAILED;
  }
}

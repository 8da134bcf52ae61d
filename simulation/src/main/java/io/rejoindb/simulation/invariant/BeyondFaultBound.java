package io.rejoindb.simulation.invariant;

/** Ends a run in which a recovery went ahead beyond the fault bound: nothing is promised after. */
public final class BeyondFaultBound extends Error {
  private static final long serialVersionUID = 1L;

  public BeyondFaultBound(String detail) {
    super(detail, null, false, false);
  }
}

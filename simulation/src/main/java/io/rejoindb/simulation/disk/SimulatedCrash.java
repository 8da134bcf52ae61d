package io.rejoindb.simulation.disk;

/** Unwinds the stack of a process that has died between two disk operations. */
public final class SimulatedCrash extends Error {
  private static final long serialVersionUID = 1L;

  SimulatedCrash() {
    super("the process has crashed", null, false, false);
  }
}

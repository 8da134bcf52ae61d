package io.rejoindb.testbed.cluster;

import static java.lang.foreign.ValueLayout.JAVA_INT;

import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.invoke.MethodHandle;

/** The Linux signals that {@link Process} cannot send. */
public enum Signal {
  CONTINUE(18),
  STOP(19);

  @SuppressWarnings("restricted")
  private static final MethodHandle KILL =
      Linker.nativeLinker()
          .downcallHandle(
              Linker.nativeLinker().defaultLookup().findOrThrow("kill"),
              FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_INT));

  private final int number;

  Signal(int number) {
    this.number = number;
  }

  /** Sends this signal, and returns false if {@code process} has exited. */
  public boolean sendTo(Process process) {
    try {
      return process.isAlive() && (int) KILL.invokeExact((int) process.pid(), number) == 0;
    } catch (Throwable e) {
      throw new IllegalStateException("kill(" + process.pid() + ", " + number + ") failed", e);
    }
  }
}

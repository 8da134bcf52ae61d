package io.rejoindb.platform.disk;

/** Calls setpriority(2) through the downcall that is already linked for file access. */
public final class NiceValues {
  private static final int PRIO_PROCESS = 0;

  private NiceValues() {}

  /** Sets the nice value of the kernel's thread {@code threadId}, unless the kernel refuses it. */
  public static void setNiceValue(int threadId, int niceValue) {
    SystemCall.SETPRIORITY.call(PRIO_PROCESS, threadId, niceValue, 0);
  }
}

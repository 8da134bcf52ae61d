package io.rejoindb.platform.disk;

import java.lang.foreign.MemorySegment;

/** Calls getsockopt(2) through the downcall that is already linked for file access. */
public final class SocketOptions {
  private SocketOptions() {}

  /** Fills the native segments {@code value} and {@code length}, and returns false on an error. */
  public static boolean readOption(
      int descriptor, int level, int option, MemorySegment value, MemorySegment length) {
    return SystemCall.GETSOCKOPT.call(descriptor, level, option, value.address(), length.address())
        == 0;
  }
}

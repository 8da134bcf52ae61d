package io.rejoindb.commands.syntax;

import io.rejoindb.resp.RequestDecoder;

/** Estimates the heap that a decoded command takes. */
public final class CommandSizes {
  public static final int COMMAND_OVERHEAD_BYTES = 128;

  private CommandSizes() {}

  /** Returns roughly the memory that a decoded command with {@code arguments} takes. */
  public static long estimateHeapBytes(byte[][] arguments) {
    long size = COMMAND_OVERHEAD_BYTES;
    for (byte[] argument : arguments) {
      size += RequestDecoder.ARGUMENT_OVERHEAD_BYTES + argument.length;
    }
    return size;
  }
}

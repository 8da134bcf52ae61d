package io.rejoindb.records.row;

import io.rejoindb.commands.syntax.Arguments;
import io.rejoindb.commands.syntax.CommandException;

/** The size limits of records and requests. */
public final class RecordLimits {
  /** The maximum length of a key, and before group format 7 of the name of a hash field. */
  public static final int MAX_KEY_BYTES = Arguments.MAX_KEY_BYTES;

  /** The maximum length of a string, a member, and the name or value of a hash field. */
  public static final int MAX_VALUE_BYTES = 8 << 20;

  /** The maximum size of the effects of one request. */
  public static final int MAX_WRITTEN_BYTES = 20 << 20;

  /**
   * The maximum size by which the deletions of a request raise that limit. The minimum covers one
   * command with the maximum number of keys.
   */
  public static final long MAX_EXEMPT_BYTES =
      Math.clamp(Runtime.getRuntime().maxMemory() / 12, 20 << 20, 48 << 20);

  /**
   * The maximum size of the data that one request reads, apart from streamed parts of its reply.
   */
  public static final long MAX_READ_BYTES = 256 << 20;

  /** The maximum size of the part of that data that stays in memory. */
  public static final long MAX_HELD_BYTES =
      Math.min(MAX_READ_BYTES, Runtime.getRuntime().maxMemory() / 8);

  private RecordLimits() {}

  /** Throws a {@link CommandException} if {@code length} is too long for a value. */
  public static void checkValueLength(long length) {
    if (length < 0 || length > MAX_VALUE_BYTES) {
      throw CommandException.ofRequestLimit(
          "ERR string exceeds maximum allowed size (" + MAX_VALUE_BYTES + " bytes)");
    }
  }

  public static void checkReadBytes(long bytes, long limitBytes) {
    if (bytes > limitBytes) {
      throw CommandException.ofRequestLimit(
          "ERR the request reads more than "
              + limitBytes
              + " bytes; use SCAN, HSCAN or fewer keys");
    }
  }

  public static CommandException createWriteLimitError() {
    return CommandException.ofRequestLimit(
        "ERR the request writes more than " + MAX_WRITTEN_BYTES + " bytes");
  }
}

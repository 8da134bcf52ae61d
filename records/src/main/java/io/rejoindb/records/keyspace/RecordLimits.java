package io.rejoindb.records.keyspace;

/** The size limits of records and requests. */
public final class RecordLimits {
  /** The maximum length of a key, and of the name of a hash field. */
  public static final int MAX_KEY_BYTES = 4 << 10;

  /** The maximum length of a string, and of the value of a hash field. */
  public static final int MAX_VALUE_BYTES = 8 << 20;

  /** The maximum size of the effects of one request. */
  public static final int MAX_WRITTEN_BYTES = 20 << 20;

  /** The maximum size of the data that one request reads. */
  static final long MAX_READ_BYTES = Math.min(256 << 20, Runtime.getRuntime().maxMemory() / 4);

  private RecordLimits() {}

  /** Throws a {@link CommandException} if {@code length} is too long for a value. */
  public static void checkValueLength(long length) {
    if (length < 0 || length > MAX_VALUE_BYTES) {
      throw new CommandException(
          "ERR string exceeds maximum allowed size (" + MAX_VALUE_BYTES + " bytes)");
    }
  }
}

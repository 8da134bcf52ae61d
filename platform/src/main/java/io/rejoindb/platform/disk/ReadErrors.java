package io.rejoindb.platform.disk;

import java.io.IOException;

/**
 * Recognizes a read that failed with EIO. Its cause is a bad sector, a checksum of the file system
 * or an outage of intact storage, so it does not prove corruption.
 */
public final class ReadErrors {
  /** RocksDB reports the call and the errno only as text, so {@link LocalFile} uses the same. */
  static final String OPERATION_TEXT = "While pread ";

  private static final int EIO = 5;

  private ReadErrors() {}

  public static boolean isReadError(IOException failure) {
    String message = String.valueOf(failure.getMessage());
    return message.contains(OPERATION_TEXT)
        && message.contains(": " + SystemCall.getErrnoText(EIO));
  }

  /** Throws {@code failure} unless it is corruption or a read error. For redundant data only. */
  public static void throwUnlessDamage(IOException failure) throws IOException {
    if (!(failure instanceof CorruptDataException) && !isReadError(failure)) {
      throw failure;
    }
  }
}

package io.rejoindb.store.rocks;

import io.rejoindb.platform.disk.CorruptDataException;
import io.rejoindb.platform.disk.DiskFullException;
import io.rejoindb.platform.disk.QuotaExceededException;
import io.rejoindb.store.StoreException;
import java.io.IOException;
import org.rocksdb.RocksDBException;
import org.rocksdb.Status;

/** Translates RocksDB's failures into those that a state store may throw. */
final class RocksFailures {
  /** The Java binding has no constant for this subcode, which RocksDB gives to ENOENT. */
  private static final Status.SubCode PATH_NOT_FOUND = Status.SubCode.Undefined;

  private RocksFailures() {}

  static IOException translate(RocksDBException failure) {
    String message = "record store: " + failure.getMessage();
    IOException result;
    if (isIoError(failure, Status.SubCode.NoSpace) || isQuotaError(failure)) {
      result = new DiskFullException("the record store");
    } else if (hasCode(failure, Status.Code.Corruption) || isIoError(failure, PATH_NOT_FOUND)) {
      result = new CorruptDataException(message);
    } else {
      return new IOException(message, failure);
    }
    result.addSuppressed(failure);
    return result;
  }

  /** For the failure of a write. RocksDB resumes by itself after ENOSPC, but never after EDQUOT. */
  static IOException translateWriteFailure(RocksDBException failure) {
    return isQuotaError(failure) ? new QuotaExceededException(failure) : translate(failure);
  }

  /** RocksDB has no code for EDQUOT. Its message ends with the errno's text, after the path. */
  private static boolean isQuotaError(RocksDBException failure) {
    return isIoError(failure, Status.SubCode.None)
        && String.valueOf(failure.getStatus().getState())
            .endsWith(": " + QuotaExceededException.getErrnoText());
  }

  static StoreException translateUnchecked(RocksDBException failure) {
    return new StoreException(translate(failure));
  }

  /** Returns whether {@link #translate} found neither a full disk nor corruption. */
  static boolean isUnclassified(IOException translated) {
    return translated.getCause() instanceof RocksDBException;
  }

  static boolean hasCode(RocksDBException failure, Status.Code code) {
    return failure.getStatus() != null && failure.getStatus().getCode() == code;
  }

  private static boolean isIoError(RocksDBException failure, Status.SubCode subCode) {
    return hasCode(failure, Status.Code.IOError) && failure.getStatus().getSubCode() == subCode;
  }

  /** Returns whether RocksDB refused a compaction for space. The Java API lacks that code. */
  static boolean isCompactionRefused(RocksDBException failure) {
    return hasCode(failure, Status.Code.Undefined);
  }
}

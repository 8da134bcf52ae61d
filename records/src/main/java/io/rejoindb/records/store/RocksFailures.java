package io.rejoindb.records.store;

import io.rejoindb.storage.disk.CorruptDataException;
import io.rejoindb.storage.disk.DiskFullException;
import java.io.IOException;
import org.rocksdb.RocksDBException;
import org.rocksdb.Status;

/** Translates RocksDB's failures into those that a state store may throw. */
final class RocksFailures {
  private RocksFailures() {}

  static IOException translate(RocksDBException failure) {
    Status status = failure.getStatus();
    String message = "record store: " + failure.getMessage();
    IOException result;
    // A failure to write the OPTIONS file at open keeps only the text of its cause.
    if ((status != null && status.getSubCode() == Status.SubCode.NoSpace)
        || message.contains("No space left on device")) {
      result = new DiskFullException("the record store");
    } else if ((status != null && status.getCode() == Status.Code.Corruption)
        || message.contains("No such file or directory")) {
      result = new CorruptDataException(message);
    } else {
      result = new IOException(message);
    }
    result.addSuppressed(failure);
    return result;
  }

  static StoreException translateUnchecked(RocksDBException failure) {
    return new StoreException(translate(failure));
  }
}

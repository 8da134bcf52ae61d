package io.rejoindb.records.store;

import io.rejoindb.consensus.codec.Decoder;
import io.rejoindb.consensus.codec.Encoder;
import io.rejoindb.storage.AppliedState;
import java.io.IOException;
import java.nio.ByteBuffer;
import org.rocksdb.ReadOptions;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;

/** The row that holds the store's format version and its {@link AppliedState}. */
final class AppliedStateRow {
  private static final RowKey KEY = RowKey.of(RowFamily.APPLIED_STATE.allocateKey(0));
  private static final byte FORMAT_VERSION = 1;

  private AppliedStateRow() {}

  static RowChange createChange(AppliedState state) {
    return RowChange.put(
        KEY,
        Encoder.encode(
            state,
            (out, value) -> {
              out.writeByte(FORMAT_VERSION);
              AppliedState.write(out, value);
            }));
  }

  static AppliedState read(RocksDB database, ReadOptions options)
      throws IOException, RocksDBException {
    byte[] row = database.get(options, KEY.bytes());
    if (row == null) {
      return AppliedState.EMPTY;
    }
    if (row[0] != FORMAT_VERSION) {
      throw new IOException(
          "the record store has format version %d; this build reads version %d"
              .formatted(row[0], FORMAT_VERSION));
    }
    return Decoder.decode(ByteBuffer.wrap(row).position(1), AppliedState::read);
  }
}

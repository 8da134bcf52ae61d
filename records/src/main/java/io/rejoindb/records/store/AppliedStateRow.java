package io.rejoindb.records.store;

import io.rejoindb.consensus.codec.Decoder;
import io.rejoindb.consensus.codec.Encoder;
import io.rejoindb.consensus.model.GroupFormat;
import io.rejoindb.consensus.model.LogEntry;
import io.rejoindb.storage.AppliedState;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.rocksdb.ReadOptions;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;

/**
 * The row that every batch rewrites.
 *
 * @param format the store's format: the highest of any {@link EntryPayload} it has applied
 */
record AppliedStateRow(GroupFormat format, AppliedState state) {
  static final RowKey KEY = RowKey.of(RowFamily.APPLIED_STATE.allocateKey(0));

  /** Returns the row after {@code entries}. */
  AppliedStateRow advance(List<LogEntry> entries) {
    return new AppliedStateRow(
        format.max(EntryPayload.readHighestFormat(entries)), state.advance(entries));
  }

  RowChange createChange() {
    return RowChange.put(
        KEY,
        Encoder.encode(
            state,
            (out, value) -> {
              out.writeByte(format.number());
              AppliedState.write(out, value);
            }));
  }

  static AppliedStateRow read(RocksDB database, ReadOptions options)
      throws IOException, RocksDBException {
    byte[] row = database.get(options, KEY.bytes());
    if (row == null) {
      return new AppliedStateRow(GroupFormat.INITIAL, AppliedState.EMPTY);
    }
    if (!GroupFormat.isSupported(row[0])) {
      throw new IOException(
          "the record store has format version %d; this build reads versions up to %d"
              .formatted(row[0], GroupFormat.LATEST.number()));
    }
    return new AppliedStateRow(
        new GroupFormat(row[0]),
        Decoder.decode(ByteBuffer.wrap(row).position(1), AppliedState::read));
  }

  static GroupFormat decodeFormat(byte @Nullable [] row) {
    return row == null ? GroupFormat.INITIAL : new GroupFormat(row[0]);
  }
}

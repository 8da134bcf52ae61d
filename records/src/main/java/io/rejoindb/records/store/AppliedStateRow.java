package io.rejoindb.records.store;

import io.rejoindb.consensus.codec.Decoder;
import io.rejoindb.consensus.codec.Encoder;
import io.rejoindb.consensus.model.DataEntry;
import io.rejoindb.consensus.model.LogEntry;
import io.rejoindb.storage.AppliedState;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import org.rocksdb.ReadOptions;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;

/**
 * The row that every batch rewrites.
 *
 * @param formatVersion the store's version: the highest of any {@link EntryPayload} it has applied
 */
record AppliedStateRow(byte formatVersion, AppliedState state) {
  private static final RowKey KEY = RowKey.of(RowFamily.APPLIED_STATE.allocateKey(0));

  /** Returns the row after {@code entries}. */
  AppliedStateRow advance(List<LogEntry> entries) {
    byte version = formatVersion;
    for (LogEntry entry : entries) {
      if (entry instanceof DataEntry data && data.payload().length > 0) {
        version = (byte) Math.max(version, EntryPayload.readFormatVersion(data.payload()));
      }
    }
    return new AppliedStateRow(version, state.advance(entries));
  }

  RowChange createChange() {
    return RowChange.put(
        KEY,
        Encoder.encode(
            state,
            (out, value) -> {
              out.writeByte(formatVersion);
              AppliedState.write(out, value);
            }));
  }

  static AppliedStateRow read(RocksDB database, ReadOptions options)
      throws IOException, RocksDBException {
    byte[] row = database.get(options, KEY.bytes());
    if (row == null) {
      return new AppliedStateRow(EntryPayload.BASE_FORMAT_VERSION, AppliedState.EMPTY);
    }
    if (!EntryPayload.isKnownVersion(row[0])) {
      throw new IOException(
          "the record store has format version %d; this build reads versions up to %d"
              .formatted(row[0], EntryPayload.CHUNK_FORMAT_VERSION));
    }
    return new AppliedStateRow(
        row[0], Decoder.decode(ByteBuffer.wrap(row).position(1), AppliedState::read));
  }
}

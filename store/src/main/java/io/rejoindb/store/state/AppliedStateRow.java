package io.rejoindb.store.state;

import io.rejoindb.consensus.codec.Decoder;
import io.rejoindb.consensus.codec.Encoder;
import io.rejoindb.consensus.codec.ValueCodec;
import io.rejoindb.consensus.model.GroupFormat;
import io.rejoindb.consensus.model.LogEntry;
import io.rejoindb.storage.state.AppliedRecovery;
import io.rejoindb.storage.state.AppliedState;
import io.rejoindb.store.RowFamily;
import io.rejoindb.store.RowKey;
import io.rejoindb.store.entry.EntryPayload;
import io.rejoindb.store.entry.RowChange;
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
public record AppliedStateRow(GroupFormat format, AppliedState state) {
  public static final RowKey KEY = RowKey.of(RowFamily.APPLIED_STATE.allocateKey(0));

  /** Returns the row after {@code entries}. It depends on neither batch sizes nor restarts. */
  public AppliedStateRow advance(List<LogEntry> entries) {
    GroupFormat nextFormat = format;
    AppliedState nextState = state;
    for (LogEntry entry : entries) {
      nextState = nextState.advance(List.of(entry));
      if (!storesRecoveryTerm(nextFormat)) {
        nextState = nextState.withMaxRecoveryTerm(entry.position().term());
      }
      if (!nextFormat.isAtLeast(GroupFormat.ENTRY_MARKS)) {
        nextState = nextState.withRecoveries(List.of());
      }
      nextFormat = nextFormat.max(EntryPayload.readHighestFormat(List.of(entry)));
    }
    return new AppliedStateRow(nextFormat, nextState);
  }

  private static boolean storesRecoveryTerm(GroupFormat format) {
    return format.isAtLeast(GroupFormat.SLOT_TAGS);
  }

  public RowChange createChange() {
    return RowChange.put(KEY, encodeValue());
  }

  private byte[] encodeValue() {
    return Encoder.encode(
        state,
        (out, value) -> {
          out.writeByte(format.number());
          AppliedState.write(out, value);
          if (storesRecoveryTerm(format)) {
            ValueCodec.writeTerm(out, value.maxRecoveryTerm());
          }
          if (!value.recoveries().isEmpty()) {
            out.writeList(value.recoveries(), AppliedRecovery::write);
          }
        });
  }

  public static AppliedStateRow read(RocksDB database, ReadOptions options)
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
    return new AppliedStateRow(new GroupFormat(row[0]), decodeState(row));
  }

  static AppliedState decodeState(byte @Nullable [] row) {
    if (row == null) {
      return AppliedState.EMPTY;
    }
    ByteBuffer bytes = ByteBuffer.wrap(row).position(1);
    return Decoder.decode(
        bytes,
        in -> {
          AppliedState state = AppliedState.read(in);
          if (bytes.hasRemaining()) {
            state = state.withMaxRecoveryTerm(ValueCodec.readTerm(in));
          }
          return bytes.hasRemaining()
              ? state.withRecoveries(in.readList(AppliedRecovery::read))
              : state;
        });
  }

  /**
   * Returns {@code row} without its recoveries. Their list starts where a replica's build began to
   * store it, so replicas do not compare it.
   */
  public static byte[] removeRecoveries(byte[] row) {
    AppliedState state = decodeState(row);
    return state.recoveries().isEmpty()
        ? row
        : new AppliedStateRow(decodeFormat(row), state.withRecoveries(List.of())).encodeValue();
  }

  public static GroupFormat decodeFormat(byte @Nullable [] row) {
    return row == null ? GroupFormat.INITIAL : new GroupFormat(row[0]);
  }
}

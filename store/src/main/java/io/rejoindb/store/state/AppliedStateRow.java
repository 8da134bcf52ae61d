package io.rejoindb.store.state;

import io.rejoindb.consensus.codec.Decoder;
import io.rejoindb.consensus.codec.Encoder;
import io.rejoindb.consensus.codec.ValueCodec;
import io.rejoindb.consensus.model.GroupFormat;
import io.rejoindb.consensus.model.Lineage;
import io.rejoindb.consensus.model.LogEntry;
import io.rejoindb.consensus.model.RecoveryMark;
import io.rejoindb.consensus.model.Term;
import io.rejoindb.storage.state.AppliedState;
import io.rejoindb.store.RowFamily;
import io.rejoindb.store.RowKey;
import io.rejoindb.store.entry.EntryPayload;
import io.rejoindb.store.entry.RowChange;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Objects;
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

  /** The row with every recovery, which only a batch with a recovery writes. From format 6 on. */
  public static final RowKey LINEAGE_KEY =
      RowKey.of(RowFamily.APPLIED_STATE.allocateKey(1).put((byte) 'r'));

  /** Limits the size of the row at {@link #KEY}. */
  private static final int MAX_RECOVERY_COUNT = 8;

  /** Returns the row after {@code entries}. It depends on neither batch sizes nor restarts. */
  public AppliedStateRow advance(List<LogEntry> entries) {
    GroupFormat nextFormat = format;
    AppliedState nextState = state;
    for (LogEntry entry : entries) {
      nextState = nextState.advance(List.of(entry));
      if (!storesRecoveryTerm(nextFormat)) {
        nextState = nextState.withLineage(Lineage.createUnknown(entry.position()));
      }
      if (!nextFormat.isAtLeast(GroupFormat.ENTRY_MARKS)) {
        nextState = nextState.withLineage(nextState.lineage().keepLast(0));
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

  /** Returns the changes that take the store from {@code previous} to this row. */
  public List<RowChange> createChanges(AppliedStateRow previous) {
    Lineage lineage = state.lineage();
    return format.isAtLeast(GroupFormat.V6)
            && !Objects.equals(
                lineage.findLastRecovery(), previous.state.lineage().findLastRecovery())
        ? List.of(
            RowChange.put(LINEAGE_KEY, Encoder.encode(lineage, ValueCodec::writeLineage)),
            createChange())
        : List.of(createChange());
  }

  private byte[] encodeValue() {
    return Encoder.encode(
        state,
        (out, value) -> {
          out.writeByte(format.number());
          AppliedState.write(out, value);
          if (storesRecoveryTerm(format)) {
            ValueCodec.writeTerm(out, value.lineage().getMaxRecoveryTerm());
          }
          List<RecoveryMark> recoveries = value.lineage().keepLast(MAX_RECOVERY_COUNT).recoveries();
          if (!recoveries.isEmpty()) {
            out.writeList(recoveries, ValueCodec::writeRecovery);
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
    AppliedState state = decodeState(row);
    byte[] lineageRow = database.get(options, LINEAGE_KEY.bytes());
    if (lineageRow != null) {
      Lineage lineage = Decoder.decode(ByteBuffer.wrap(lineageRow), ValueCodec::readLineage);
      // A restore may have given the store another state.
      if (Objects.equals(lineage.findLastRecovery(), state.lineage().findLastRecovery())) {
        state = state.withLineage(lineage);
      }
    }
    return new AppliedStateRow(new GroupFormat(row[0]), state);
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
          if (!bytes.hasRemaining()) {
            return state;
          }
          Term maxRecoveryTerm = ValueCodec.readTerm(in);
          return state.withLineage(
              bytes.hasRemaining()
                  ? Lineage.createWithLast(in.readList(ValueCodec::readRecovery))
                  : new Lineage(maxRecoveryTerm, List.of()));
        });
  }

  /**
   * Returns {@code row} without its recoveries. Their list starts where a replica's build began to
   * store it, so replicas do not compare it.
   */
  public static byte[] removeRecoveries(byte[] row) {
    AppliedState state = decodeState(row);
    return state.lineage().recoveries().isEmpty()
        ? row
        : new AppliedStateRow(decodeFormat(row), state.withLineage(state.lineage().keepLast(0)))
            .encodeValue();
  }

  public static GroupFormat decodeFormat(byte @Nullable [] row) {
    return row == null ? GroupFormat.INITIAL : new GroupFormat(row[0]);
  }
}

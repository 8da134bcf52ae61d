package io.rejoindb.records.keyspace;

import io.rejoindb.config.SlotOwnership;
import io.rejoindb.config.SlotSet;
import io.rejoindb.consensus.codec.Decoder;
import io.rejoindb.consensus.model.LogEntry;
import io.rejoindb.platform.disk.LocalDisk;
import io.rejoindb.records.row.RowKeys;
import io.rejoindb.store.RowReader;
import io.rejoindb.store.entry.EntryPayload;
import io.rejoindb.store.rocks.RocksStoreFactory;
import io.rejoindb.store.state.LegacyDisputeRows;
import io.rejoindb.store.state.OwnershipRows;
import java.io.IOException;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/**
 * Reads the logged clock and the slot ownership from checkpoints and entries, for offline tools.
 */
public final class LoggedState {
  private LoggedState() {}

  /** Returns the logged clock in a value of the row {@link RowKeys#METADATA}. */
  public static long decodeClockMillis(byte @Nullable [] row) {
    return KeyspaceMetadata.decode(row).clockMillis;
  }

  /** Returns the entry's mark in a value of the row {@link RowKeys#METADATA}. */
  public static EntryMark decodeMark(byte @Nullable [] row) {
    return KeyspaceMetadata.decode(row).mark;
  }

  public static long readClockMillis(RowReader rows) {
    return KeyspaceMetadata.read(rows).clockMillis;
  }

  public static long readClockMillis(LocalDisk disk, String directory) throws IOException {
    return KeyspaceMetadata.decode(RocksStoreFactory.readRow(disk, directory, RowKeys.METADATA))
        .clockMillis;
  }

  /** Returns 0 if {@code entry} changes no record. */
  public static long readClockMillis(LogEntry entry) {
    return KeyspaceMetadata.decode(EntryPayload.findValue(entry, RowKeys.METADATA)).clockMillis;
  }

  /** Returns the latest time of {@code entry} if the group's clocks disagreed then, or else 0. */
  public static long readUpperBoundMillis(LogEntry entry) {
    return KeyspaceMetadata.decode(EntryPayload.findValue(entry, RowKeys.METADATA))
        .upperBoundMillis;
  }

  /** Returns {@link EntryMark#NONE} unless {@code entry} is a data entry with a mark. */
  public static EntryMark readMark(LogEntry entry) {
    return KeyspaceMetadata.decode(EntryPayload.findValue(entry, RowKeys.METADATA)).mark;
  }

  /** Returns the mark of the last data entry of the checkpoint in {@code directory}. */
  public static EntryMark readMark(LocalDisk disk, String directory) throws IOException {
    return KeyspaceMetadata.decode(RocksStoreFactory.readRow(disk, directory, RowKeys.METADATA))
        .mark;
  }

  /** Returns the ownership after {@code entry}, or null if it does not change it. */
  public static @Nullable SlotOwnership findOwnership(LogEntry entry) {
    return decodeOwnership(EntryPayload.findValue(entry, OwnershipRows.CONTENT_KEY));
  }

  /** Returns null if the checkpoint in {@code directory} still has its initial slots. */
  public static @Nullable SlotOwnership findOwnership(LocalDisk disk, String directory)
      throws IOException {
    return decodeOwnership(RocksStoreFactory.readRow(disk, directory, OwnershipRows.CONTENT_KEY));
  }

  /**
   * Returns the slots of the {@link LegacyDisputeRows}, of which another group may have newer rows.
   */
  public static SlotSet readDisputedSlots(RowReader rows) {
    return LegacyDisputeRows.readSlots(rows);
  }

  public static SlotSet readDisputedSlots(LocalDisk disk, String directory) throws IOException {
    return LegacyDisputeRows.decodeSlots(
        RocksStoreFactory.readRow(disk, directory, LegacyDisputeRows.STORED_KEY),
        RocksStoreFactory.readRow(disk, directory, LegacyDisputeRows.REPORTED_KEY));
  }

  private static @Nullable SlotOwnership decodeOwnership(byte @Nullable [] row) {
    return row == null
        ? null
        : Decoder.decode(ByteBuffer.wrap(row), OwnershipRows::decodeOwnership);
  }
}

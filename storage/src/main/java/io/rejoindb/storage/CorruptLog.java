package io.rejoindb.storage;

import io.rejoindb.consensus.codec.Decoder;
import io.rejoindb.consensus.codec.Encoder;
import io.rejoindb.consensus.codec.ValueCodec;
import io.rejoindb.consensus.model.DurableState;
import io.rejoindb.consensus.model.History;
import io.rejoindb.consensus.model.HistoryId;
import io.rejoindb.consensus.model.LogIndex;
import io.rejoindb.consensus.model.LogPosition;
import io.rejoindb.storage.disk.ChecksummedFile;
import io.rejoindb.storage.disk.CorruptDataException;
import io.rejoindb.storage.disk.Disk;
import io.rejoindb.storage.disk.DiskFullException;
import io.rejoindb.storage.identity.Identity;
import io.rejoindb.storage.identity.VolumeRoot;
import io.rejoindb.storage.log.IntactSuffix;
import io.rejoindb.storage.log.Log;
import io.rejoindb.storage.log.LogOptions;
import io.rejoindb.storage.log.LogReader;
import java.io.IOException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The log of data that was set aside for corruption, which a forced recovery must not ignore.
 *
 * @param dataNumber the number of the data directory that held the log
 * @param historyId null if the record itself is corrupt
 * @param lastPosition null if the end of the log is unknown
 * @param restorableHistory the log's history if the log may replace the store, or the store the
 *     corrupt part of the log, and otherwise null
 */
public record CorruptLog(
    long dataNumber,
    @Nullable HistoryId historyId,
    @Nullable LogPosition lastPosition,
    @Nullable History restorableHistory) {
  private static final Logger LOGGER = LoggerFactory.getLogger(CorruptLog.class);
  private static final String FILE_NAME = "corrupt-log";
  private static final int FORMAT_VERSION = 1;

  /** Durably records the log of {@code identity}, before its data is set aside. */
  static void saveRecord(
      Disk disk, Identity identity, @Nullable LogPosition lastPosition, boolean isRestorable)
      throws IOException {
    History history = identity.state().history();
    if (history != null) {
      new CorruptLog(
              identity.dataNumber(), history.id(), lastPosition, isRestorable ? history : null)
          .writeRecord(disk);
    }
  }

  private void writeRecord(Disk disk) throws IOException {
    try {
      getFile(disk).writeValue(this, CorruptLog::write);
    } catch (DiskFullException full) {
      // The corrupt data must still stop matching its membership.
      LOGGER.warn("Cannot write {}", FILE_NAME, full);
    }
  }

  /** Returns whether it belongs to the history of {@code state}, and ends after {@code last}. */
  boolean isLaterThan(DurableState state, LogPosition last) {
    History history = state.history();
    return history != null && history.id().equals(historyId) && endsAfter(last);
  }

  private boolean endsAfter(LogPosition position) {
    return lastPosition != null && lastPosition.isAfter(position);
  }

  /**
   * Returns null unless the data directory of {@code identity} has replaced a corrupt one, or its
   * log, which ends at {@code last}, is still behind the corrupt one after a snapshot.
   */
  static @Nullable CorruptLog readRecord(Disk disk, Identity identity, LogPosition last)
      throws IOException {
    long previousNumber = identity.dataNumber() - 1;
    try {
      CorruptLog log = getFile(disk).readValue(CorruptLog::read);
      return log != null
              && (log.dataNumber == previousNumber || log.isLaterThan(identity.state(), last))
          ? log
          : null;
    } catch (CorruptDataException _) {
      return new CorruptLog(previousNumber, null, null, null);
    }
  }

  /**
   * Durably creates {@code target} with a copy of the whole log and an empty store, or else of the
   * store and the later entries. If both are missing or corrupt, it records that the log is not
   * restorable, and returns false.
   */
  boolean copyLog(
      DataDirectory target, StateStore.Factory stores, LogOptions options, long saltSeed)
      throws IOException {
    Disk disk = target.disk();
    DataDirectory source =
        new DataDirectory(disk, VolumeRoot.findSetAsideDirectory(disk, dataNumber));
    disk.createDirectory(target.path());
    disk.createDirectory(target.getStorePath());
    try {
      if (!copyWholeLog(source, target, options, saltSeed)) {
        copyStoreAndSuffix(source, target, stores, options, saltSeed);
      }
    } catch (CorruptDataException corrupt) {
      LOGGER.warn("Cannot restore the set-aside log: {}", corrupt.getMessage());
      new CorruptLog(dataNumber, historyId, lastPosition, null).writeRecord(disk);
      return false;
    }
    disk.syncDirectory(target.path());
    disk.syncDirectory(Disk.ROOT);
    return true;
  }

  private boolean copyWholeLog(
      DataDirectory source, DataDirectory target, LogOptions options, long saltSeed)
      throws IOException {
    try {
      LogReader log = LogReader.openReadOnly(source.disk(), source.getLogPath(), options);
      if (log.getRange().base().equals(LogPosition.ZERO)
          && log.getRange().getLastPosition().equals(lastPosition)) {
        log.copySuffix(LogIndex.ZERO.next(), target.getLogPath(), saltSeed);
        return true;
      }
    } catch (CorruptDataException corrupt) {
      LOGGER.warn("Cannot copy the whole set-aside log: {}", corrupt.getMessage());
      target.disk().deleteRecursively(target.getLogPath());
    }
    return false;
  }

  private void copyStoreAndSuffix(
      DataDirectory source,
      DataDirectory target,
      StateStore.Factory stores,
      LogOptions options,
      long saltSeed)
      throws IOException {
    Disk disk = source.disk();
    LogPosition applied = stores.verify(disk, source.findStorePath()).position();
    try (Log log = Log.create(disk, target.getLogPath(), options, saltSeed, applied)) {
      IntactSuffix suffix = new IntactSuffix(disk, source.getLogPath(), options, applied);
      if (endsAfter(applied) && endsAfter(suffix.copyEntries(log))) {
        throw new CorruptDataException(source.getLogPath() + " ends before " + lastPosition);
      }
    }
    source.copyStoreTo(target);
  }

  private static void write(Encoder out, CorruptLog log) {
    out.writeLong(log.dataNumber);
    out.writeNullable(log.historyId, ValueCodec::writeHistoryId);
    out.writeNullable(log.lastPosition, ValueCodec::writePosition);
    out.writeNullable(log.restorableHistory, ValueCodec::writeHistory);
  }

  private static CorruptLog read(Decoder in) {
    return new CorruptLog(
        in.readLong(),
        in.readNullable(ValueCodec::readHistoryId),
        in.readNullable(ValueCodec::readPosition),
        in.readNullable(ValueCodec::readHistory));
  }

  private static ChecksummedFile getFile(Disk disk) {
    return new ChecksummedFile(disk, Disk.ROOT, FILE_NAME, FORMAT_VERSION);
  }
}

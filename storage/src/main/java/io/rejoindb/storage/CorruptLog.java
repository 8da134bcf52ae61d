package io.rejoindb.storage;

import static java.util.Objects.requireNonNullElse;

import io.rejoindb.consensus.codec.Decoder;
import io.rejoindb.consensus.codec.Encoder;
import io.rejoindb.consensus.codec.ValueCodec;
import io.rejoindb.consensus.model.DurableState;
import io.rejoindb.consensus.model.History;
import io.rejoindb.consensus.model.HistoryId;
import io.rejoindb.consensus.model.LogIndex;
import io.rejoindb.consensus.model.LogPosition;
import io.rejoindb.platform.disk.CorruptDataException;
import io.rejoindb.platform.disk.Disk;
import io.rejoindb.platform.disk.DiskFullException;
import io.rejoindb.storage.file.ChecksummedFile;
import io.rejoindb.storage.identity.Identity;
import io.rejoindb.storage.identity.VolumeRoot;
import io.rejoindb.storage.log.IntactSuffix;
import io.rejoindb.storage.log.Log;
import io.rejoindb.storage.log.LogOptions;
import io.rejoindb.storage.log.LogReader;
import io.rejoindb.storage.state.StateStore;
import java.io.IOException;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The log of data that was set aside for corruption, which a forced recovery must not ignore.
 *
 * @param dataNumber the number of the data directory that held the log
 * @param historyId null if the record itself is corrupt
 * @param lastPosition null if the end of the log is unknown
 * @param restorableHistory the log's history if the log may replace the store, or the store and the
 *     intact entries after it the log, and otherwise null
 * @param previous a log that was set aside before this one and may end later, or null
 */
public record CorruptLog(
    long dataNumber,
    @Nullable HistoryId historyId,
    @Nullable LogPosition lastPosition,
    @Nullable History restorableHistory,
    @Nullable CorruptLog previous) {
  private static final Logger LOGGER = LoggerFactory.getLogger(CorruptLog.class);
  private static final String FILE_NAME = "corrupt-log";
  private static final int FORMAT_VERSION = 1;

  /** Returns the restorable log that ends latest among this and the previous ones, or null. */
  public @Nullable CorruptLog findRestorableLog() {
    CorruptLog later = previous == null ? null : previous.findRestorableLog();
    return later == null && restorableHistory != null ? this : later;
  }

  /**
   * Durably records the log of {@code identity}, before its data is set aside. It keeps the
   * recorded logs that may end after {@code lastPosition}.
   */
  static void saveRecord(
      Disk disk, Identity identity, @Nullable LogPosition lastPosition, boolean isRestorable)
      throws IOException {
    History history = identity.state().history();
    LogPosition knownEnd = requireNonNullElse(lastPosition, LogPosition.ZERO);
    CorruptLog recorded =
        filterLogs(
            readRecord(disk, identity, knownEnd), log -> log.dataNumber != identity.dataNumber());
    if (history != null) {
      CorruptLog previous =
          filterLogs(
              recorded,
              log ->
                  log.isLaterThan(identity.state(), knownEnd)
                      || (log.lastPosition == null
                          && lastPosition != null
                          && history.id().equals(log.historyId)));
      new CorruptLog(
              identity.dataNumber(),
              history.id(),
              lastPosition,
              isRestorable ? history : null,
              previous)
          .writeRecord(disk);
    } else if (recorded != null) {
      // Data without a history has no entries, but its number keeps the record valid.
      CorruptLog previous = filterLogs(recorded, log -> !LogPosition.ZERO.equals(log.lastPosition));
      new CorruptLog(identity.dataNumber(), recorded.historyId, LogPosition.ZERO, null, previous)
          .writeRecord(disk);
    }
  }

  private static @Nullable CorruptLog filterLogs(
      @Nullable CorruptLog log, Predicate<CorruptLog> isKept) {
    if (log == null) {
      return null;
    }
    CorruptLog previous = filterLogs(log.previous, isKept);
    return isKept.test(log)
        ? new CorruptLog(
            log.dataNumber, log.historyId, log.lastPosition, log.restorableHistory, previous)
        : previous;
  }

  /**
   * Durably keeps the logs with an unknown end that were set aside before {@code restored}, and
   * returns the updated record. {@link #readRecord} would drop them once the copy of {@code
   * restored} has replaced the data of {@code identity}, although they may end later.
   */
  CorruptLog keepUnknownEnds(Disk disk, Identity identity, CorruptLog restored) throws IOException {
    if (filterLogs(restored.previous, log -> log.lastPosition == null) == null) {
      return this;
    }
    // A newer log that had reached the end of restored would have made it obsolete.
    CorruptLog kept =
        filterLogs(this, log -> log.lastPosition != null || log.dataNumber < restored.dataNumber);
    CorruptLog updated =
        new CorruptLog(identity.dataNumber(), restored.historyId, LogPosition.ZERO, null, kept);
    getFile(disk).writeValue(updated, CorruptLog::write);
    return updated;
  }

  /** Durably records that {@code log}, which is this or a previous one, is not restorable. */
  void markUnrestorable(Disk disk, CorruptLog log) throws IOException {
    withUnrestorableLog(log.dataNumber).writeRecord(disk);
  }

  /**
   * Durably marks as unrestorable each log that the volume's own, which ends at {@code last}, has
   * reached, and returns the updated record. After another corruption {@code last} may be unknown,
   * and the restore of an obsolete log would then hide the later one.
   */
  CorruptLog markObsoleteLogs(Disk disk, DurableState state, LogPosition last) throws IOException {
    CorruptLog updated = this;
    for (CorruptLog log = this; log != null; log = log.previous) {
      if (log.restorableHistory != null
          && log.isLaterThan(state, LogPosition.ZERO)
          && !log.endsAfter(last)) {
        updated = updated.withUnrestorableLog(log.dataNumber);
      }
    }
    if (!updated.equals(this)) {
      updated.writeRecord(disk);
    }
    return updated;
  }

  private CorruptLog withUnrestorableLog(long unrestorableNumber) {
    return new CorruptLog(
        dataNumber,
        historyId,
        lastPosition,
        dataNumber == unrestorableNumber ? null : restorableHistory,
        previous == null ? null : previous.withUnrestorableLog(unrestorableNumber));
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
      CorruptLog newest = getFile(disk).readValue(CorruptLog::read);
      if (newest == null || newest.dataNumber == previousNumber) {
        return newest;
      }
      // A process can end between saveRecord and the update of the identity.
      boolean isInterrupted = newest.dataNumber == identity.dataNumber();
      return filterLogs(
          newest,
          log ->
              log.isLaterThan(identity.state(), last)
                  || (isInterrupted && log.dataNumber != newest.dataNumber));
    } catch (CorruptDataException _) {
      return new CorruptLog(previousNumber, null, null, null, null);
    }
  }

  /**
   * Durably creates {@code target} with a copy of the whole log and an empty store, or else of the
   * store and the later entries. Returns the end of the copy, which precedes {@code lastPosition}
   * if the log has a gap or has lost its tail, or null if both are missing or corrupt.
   */
  @Nullable LogPosition copyLog(
      DataDirectory target, StateStore.Factory stores, LogOptions options, long saltSeed)
      throws IOException {
    Disk disk = target.disk();
    DataDirectory source =
        new DataDirectory(disk, VolumeRoot.findSetAsideDirectory(disk, dataNumber));
    disk.createDirectory(target.path());
    disk.createDirectory(target.getStorePath());
    LogPosition end = lastPosition;
    try {
      if (!copyWholeLog(source, target, options, saltSeed)) {
        end = copyStoreAndSuffix(source, target, stores, options, saltSeed);
      }
    } catch (CorruptDataException corrupt) {
      LOGGER.warn("Cannot restore the set-aside log: {}", corrupt.getMessage());
      return null;
    }
    disk.syncDirectory(target.path());
    disk.syncDirectory(Disk.ROOT);
    return end;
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

  private LogPosition copyStoreAndSuffix(
      DataDirectory source,
      DataDirectory target,
      StateStore.Factory stores,
      LogOptions options,
      long saltSeed)
      throws IOException {
    Disk disk = source.disk();
    LogPosition applied = stores.verify(disk, source.findStorePath()).position();
    LogPosition end;
    try (Log log = Log.create(disk, target.getLogPath(), options, saltSeed, applied)) {
      IntactSuffix suffix = new IntactSuffix(disk, source.getLogPath(), options, applied);
      end = endsAfter(applied) ? suffix.copyEntries(log) : applied;
    }
    if (end.equals(LogPosition.ZERO) && endsAfter(end)) {
      throw new CorruptDataException(source.getLogPath() + " has no entry up to " + lastPosition);
    }
    source.copyStoreTo(target);
    return end;
  }

  private static void write(Encoder out, CorruptLog log) {
    out.writeLong(log.dataNumber);
    out.writeNullable(log.historyId, ValueCodec::writeHistoryId);
    out.writeNullable(log.lastPosition, ValueCodec::writePosition);
    out.writeNullable(log.restorableHistory, ValueCodec::writeHistory);
    if (log.previous != null) {
      write(out, log.previous);
    }
  }

  private static CorruptLog read(Decoder in) {
    return new CorruptLog(
        in.readLong(),
        in.readNullable(ValueCodec::readHistoryId),
        in.readNullable(ValueCodec::readPosition),
        in.readNullable(ValueCodec::readHistory),
        in.hasRemainingBytes() ? read(in) : null);
  }

  private static ChecksummedFile getFile(Disk disk) {
    return new ChecksummedFile(disk, Disk.ROOT, FILE_NAME, FORMAT_VERSION);
  }
}

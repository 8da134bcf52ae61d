package io.rejoindb.records.moves;

import static java.util.Objects.requireNonNull;

import io.rejoindb.config.SlotMove;
import io.rejoindb.config.SlotOwnership;
import io.rejoindb.consensus.model.GroupFormat;
import io.rejoindb.consensus.model.LogIndex;
import io.rejoindb.records.execution.write.WriterHandle;
import io.rejoindb.records.index.IndexUpdater;
import io.rejoindb.records.keyspace.KeyspaceWriter;
import io.rejoindb.records.keyspace.SlotRows;
import io.rejoindb.records.row.Encoding;
import io.rejoindb.records.row.StoredRecord;
import java.util.List;
import java.util.Objects;
import java.util.UUID;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Gatherers;
import org.jspecify.annotations.Nullable;

/** Writes the batches of one import, and asks the source about the move whenever none arrives. */
final class Importer {
  private static final long CHECK_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(250);
  private static final int ITEMS_PER_TASK = 8;

  private final MoveContext context;
  private final SlotMove move;
  private final WriterHandle.TaskQueue queue;
  private MoveReply.@Nullable FreeSpace leastFreeSpace;
  private boolean hasRecentBatch = true;
  private boolean isStopped;

  /** The source's last version in the snapshot of the last finished batch, or 0. */
  private long lastImportedVersion;

  Importer(MoveContext context, SlotMove move) {
    this.context = context;
    this.move = move;
    queue = context.writer.openQueue();
  }

  /** Returns the import with {@code moveId} in the open entry, or null. */
  static @Nullable SlotMove findImport(KeyspaceWriter keyspace, UUID moveId) {
    SlotMove move = keyspace.getOwnership().findMove(moveId);
    return move != null && move.isImport() ? move : null;
  }

  static MoveReply describeImport(KeyspaceWriter keyspace, UUID moveId) {
    SlotMove move = findImport(keyspace, moveId);
    return move == null
        ? MoveReply.Status.ABSENT
        : new MoveReply.Importing(
            ImportRows.readPosition(keyspace, moveId),
            move.freezeNumber(),
            ImportRows.readKeyCount(keyspace, moveId));
  }

  static void discardImport(KeyspaceWriter keyspace, UUID moveId) {
    SlotMove move = findImport(keyspace, moveId);
    if (move != null) {
      SlotTransfers.putMove(keyspace, move.withStep(SlotMove.Step.DROPPING));
    }
  }

  static MoveReply createSpaceRefusal(MoveReply.FreeSpace space, long neededBytes) {
    return new MoveReply.Refused(
        "%s has %d MiB of free space, and the move needs %d MiB"
            .formatted(space.member(), space.availableBytes() >> 20, neededBytes >> 20));
  }

  void scheduleCheck() {
    context.writer.scheduleTask(CHECK_INTERVAL_NANOS, this::checkImport);
  }

  /** The queued batches must not reach a later import with the same id. */
  void stop() {
    isStopped = true;
  }

  void importBatch(MoveRequest.Copy copy, Consumer<MoveReply> callback) {
    hasRecentBatch = true;
    if (leastFreeSpace != null && leastFreeSpace.availableBytes() < SlotMove.MIN_AVAILABLE_BYTES) {
      callback.accept(createSpaceRefusal(leastFreeSpace, SlotMove.MIN_AVAILABLE_BYTES));
      return;
    }
    AtomicBoolean isAccepted = new AtomicBoolean();
    // The scan may be ahead of the batch's log position, but the previous batch's snapshot is not.
    // A later record may have been renamed, and its fields would then change under another key.
    AtomicLong maxSettledVersion = new AtomicLong();
    queue.addTask(keyspace -> {
      maxSettledVersion.set(lastImportedVersion);
      isAccepted.set(tryBeginBatch(keyspace, copy));
    });
    Predicate<KeyspaceWriter> isActive =
        keyspace -> keyspace.isDryRun() || (isAccepted.get() && findActiveImport(keyspace) != null);
    addTasks(
        copy.batch().changedRows().stream()
            .map(RowBatch.Row::key)
            .filter(SlotRows::isRecord)
            .toList(),
        isActive,
        (keyspace, keys) -> keys.forEach(key -> IndexUpdater.deferImportedRecord(keyspace, key)));
    // Changes and tokens may be repeated, so they need not be in the entry that has the position.
    addTasks(copy.batch().changedRows(), isActive, this::applyChanges);
    addTasks(
        copy.batch().tokens(),
        isActive,
        (keyspace, tokens) -> tokens.forEach(keyspace.getTokens()::importResult));
    context.commitStep(
        queue,
        keyspace ->
            isActive.test(keyspace) ? finishBatch(keyspace, copy) : MoveReply.Status.UNAVAILABLE,
        // The source paces itself by the time that an apply takes, but a freeze must not wait for
        // it.
        reply ->
            context.writer.runAfterApply(
                copy.freezeNumber() > 0 ? LogIndex.ZERO : context.getCommittedIndex(),
                () -> callback.accept(reply)));
    if (copy.freezeNumber() == 0) {
      addTasks(
          listUnpackedHashes(copy.batch().changedRows()),
          isActive,
          (keyspace, records) -> indexRecords(keyspace, records, Long.MAX_VALUE));
      addTasks(
          listUnpackedHashes(copy.batch().newRows()),
          isActive,
          (keyspace, records) ->
              indexRecords(
                  keyspace,
                  records,
                  keyspace.isDryRun() ? Long.MAX_VALUE : maxSettledVersion.get()));
    }
  }

  private static List<StoredRecord> listUnpackedHashes(List<RowBatch.Row> rows) {
    return rows.stream()
        .filter(row -> row.value() != null && SlotRows.isRecord(row.key()))
        .map(row -> new StoredRecord(row.key(), requireNonNull(row.value())))
        .filter(record -> record.getTypeId() == Encoding.HASH_TYPE_ID && !record.isPacked())
        .toList();
  }

  private static void indexRecords(
      KeyspaceWriter keyspace, List<StoredRecord> records, long maxVersion) {
    if (keyspace.getFormat().isAtLeast(GroupFormat.V7)) {
      records.stream()
          .filter(record -> record.getVersion() <= maxVersion)
          .forEach(record -> IndexUpdater.indexImportedRecord(keyspace, record.rowKey()));
    }
  }

  private <T> void addTasks(
      List<T> items,
      Predicate<KeyspaceWriter> isActive,
      BiConsumer<KeyspaceWriter, List<T>> action) {
    queue.addPrefetchedTasks(
        items.stream()
            .gather(Gatherers.windowFixed(ITEMS_PER_TASK))
            .<Consumer<KeyspaceWriter>>map(part ->
                keyspace -> {
                  if (isActive.test(keyspace)) {
                    action.accept(keyspace, part);
                  }
                })
            .toList());
  }

  private @Nullable SlotMove findActiveImport(KeyspaceWriter keyspace) {
    return isStopped || !keyspace.getOwnership().canMoveSlots()
        ? null
        : findImport(keyspace, move.id());
  }

  private boolean tryBeginBatch(KeyspaceWriter keyspace, MoveRequest.Copy copy) {
    SlotMove current = findActiveImport(keyspace);
    if (current == null
        || !Objects.equals(copy.from(), ImportRows.readPosition(keyspace, move.id()))) {
      return false;
    }
    if (current.step() == SlotMove.Step.READY && current.freezeNumber() != copy.freezeNumber()) {
      SlotTransfers.putMove(keyspace, current.withStep(SlotMove.Step.IMPORTING, 0));
      context.runAfterCommit(() -> {});
    }
    return true;
  }

  private void applyChanges(KeyspaceWriter keyspace, List<RowBatch.Row> rows) {
    long addedKeyCount = 0;
    for (RowBatch.Row row : rows) {
      addedKeyCount += SlotRows.replaceRow(keyspace, row.key(), row.value());
    }
    if (addedKeyCount != 0) {
      ImportRows.writeKeyCount(
          keyspace, move.id(), ImportRows.readKeyCount(keyspace, move.id()) + addedKeyCount);
    }
  }

  private MoveReply finishBatch(KeyspaceWriter keyspace, MoveRequest.Copy copy) {
    RowBatch batch = copy.batch();
    long keyCount = ImportRows.readKeyCount(keyspace, move.id());
    batch.unreachableRanges().forEach(range -> SlotRows.dropUnreachableRows(keyspace, range));
    for (RowBatch.Row row : batch.newRows()) {
      keyCount += SlotRows.insertRow(keyspace, row.key(), requireNonNull(row.value()));
    }
    SlotRows.raiseLastVersion(keyspace, batch.lastVersion());
    ImportRows.writeKeyCount(keyspace, move.id(), keyCount);
    ImportRows.writePosition(keyspace, move.id(), batch.end());
    lastImportedVersion = batch.lastVersion();
    if (copy.freezeNumber() > 0) {
      SlotTransfers.putMove(keyspace, move.withStep(SlotMove.Step.READY, copy.freezeNumber()));
    }
    return new MoveReply.Importing(batch.end(), copy.freezeNumber(), keyCount);
  }

  private void checkImport() {
    if (isStopped) {
      return;
    }
    if (hasRecentBatch) {
      hasRecentBatch = false;
      context.findLeastFreeSpace(space -> {
        leastFreeSpace = space;
        scheduleCheck();
      });
      return;
    }
    context.sendRequest(
        move.peer(),
        context.createSurvey(),
        reply -> {
          SlotMove current = context.getCommittedOwnership().findMove(move.id());
          if (!isStopped
              && current != null
              && reply instanceof MoveReply.Report source
              && isAborted(source.ownership(), current)) {
            context.updateMove(current, keyspace -> discardImport(keyspace, move.id()));
          }
          scheduleCheck();
        });
  }

  /**
   * If the source has given the slots to this group, a recovery has undone their acquisition.
   * Complete rows are then the only copy.
   */
  private boolean isAborted(SlotOwnership source, SlotMove current) {
    return source.findMove(move.id()) == null
        && (current.step() != SlotMove.Step.READY
            || !source
                .selectSlots(assignment ->
                    context.group.equals(assignment.recipient())
                        && assignment.epoch().equals(move.epoch()))
                .intersects(current.slots()));
  }
}

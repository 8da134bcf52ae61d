package io.rejoindb.records.index.build;

import static java.util.Objects.requireNonNullElse;

import io.rejoindb.config.SlotOwnership;
import io.rejoindb.consensus.model.LogIndex;
import io.rejoindb.records.execution.write.WriterHandle;
import io.rejoindb.records.index.IndexCommands;
import io.rejoindb.records.index.IndexUpdater;
import io.rejoindb.records.keyspace.KeyspaceWriter;
import io.rejoindb.records.keyspace.SlotRows;
import io.rejoindb.records.row.IndexKeys;
import io.rejoindb.resp.search.IndexCatalog;
import io.rejoindb.resp.search.IndexDefinition;
import io.rejoindb.store.RowKey;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/**
 * Writes the index rows that no request has written: those of the records that precede an index,
 * and of those that a move has deferred. Confined to the writer's loop.
 *
 * <p>A <i>pass</i> visits each index of one catalog. A step lists keys in a snapshot that has that
 * catalog, so any record that it omits was written later, with its rows. The step then reads each
 * record in log order, so it cannot overwrite the rows of a later change.
 */
public final class IndexBuilder {
  private static final long SPACE_CHECK_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1);

  /** The pause after a step, in multiples of its duration. See journal/local-indexes.md. */
  private static final int PAUSE_FACTOR = 3;

  /** A step that a stall has delayed says nothing about the load. */
  private static final long MAX_PAUSE_NANOS = TimeUnit.MILLISECONDS.toNanos(300);

  private final WriterHandle writer;
  private final WriterHandle.TaskQueue queue;
  private IndexCatalog catalog = IndexCatalog.EMPTY;
  private boolean isRunning;
  private boolean isPassRequested;

  private IndexBuilder(WriterHandle writer) {
    this.writer = writer;
    queue = writer.openQueue();
  }

  /** Resumes the builds of earlier leaders, and starts later ones, until the session ends. */
  public static void start(WriterHandle writer) {
    IndexBuilder builder = new IndexBuilder(writer);
    writer.getKeyspace().addIndexObserver(() -> writer.execute(builder::requestPass));
    builder.requestPass();
  }

  private void requestPass() {
    isPassRequested = true;
    if (!isRunning) {
      startRequestedPass();
    }
  }

  private void startRequestedPass() {
    isRunning = isPassRequested && !writer.getKeyspace().getIndexCatalog().definitions().isEmpty();
    isPassRequested = false;
    if (isRunning) {
      queue.addTask(keyspace -> {
        catalog = keyspace.getIndexCatalog();
        writer.addCommitAction(logIndex -> startStep(0, SlotRows.START_KEY, logIndex));
      });
    }
  }

  /**
   * Takes a step for the index at {@code definitionIndex} of the catalog, once {@code logIndex} is
   * applied. Only a complete index uses {@code deferredPosition}.
   */
  private void startStep(int definitionIndex, RowKey deferredPosition, LogIndex logIndex) {
    if (definitionIndex == catalog.definitions().size() || !isCurrent(writer.getKeyspace())) {
      startRequestedPass();
      return;
    }
    if (writer.isShortOfSpace()) {
      writer.scheduleTask(
          SPACE_CHECK_INTERVAL_NANOS, () -> startStep(definitionIndex, deferredPosition, logIndex));
      return;
    }
    IndexDefinition definition = catalog.definitions().get(definitionIndex);
    SlotOwnership ownership = writer.getKeyspace().getOwnership();
    long startNanos = writer.getNanos();
    writer.readSnapshot(
        logIndex,
        snapshot -> {
          RowKey position = IndexCommands.findBuildPosition(snapshot, definition);
          return position != null
              ? BuildStep.scanRecords(snapshot, definition, position)
              : BuildStep.scanDeferredRecords(snapshot, definition, deferredPosition, ownership);
        },
        step -> {
          RowKey nextKey = step.isInitial() ? deferredPosition : step.nextKey();
          Consumer<LogIndex> scheduleNextStep =
              nextLogIndex ->
                  writer.scheduleTask(
                      Math.min(MAX_PAUSE_NANOS, PAUSE_FACTOR * (writer.getNanos() - startNanos)),
                      () ->
                          startStep(
                              definitionIndex + (nextKey == null ? 1 : 0),
                              requireNonNullElse(nextKey, SlotRows.START_KEY),
                              nextLogIndex));
          if (step.isInitial() || !step.recordKeys().isEmpty()) {
            writeStep(definition, step, scheduleNextStep);
          } else {
            scheduleNextStep.accept(logIndex);
          }
        });
  }

  private void writeStep(
      IndexDefinition definition, BuildStep step, Consumer<LogIndex> onCommitted) {
    IndexCatalog passCatalog = catalog;
    queue.addPrefetchedTasks(
        step.recordKeys().stream()
            .<Consumer<KeyspaceWriter>>map(key ->
                keyspace -> {
                  if (keyspace.getIndexCatalog().equals(passCatalog)) {
                    IndexUpdater.indexRecord(keyspace, definition, key);
                  }
                })
            .toList());
    queue.addTask(keyspace -> {
      if (step.isInitial() && isCurrent(keyspace)) {
        RowKey positionKey = new IndexKeys(definition.getId()).forBuildPosition();
        RowKey nextKey = step.nextKey();
        if (nextKey == null) {
          keyspace.deleteRow(positionKey);
        } else {
          keyspace.putRow(positionKey, nextKey.bytes());
        }
      }
      writer.addCommitAction(onCommitted);
    });
  }

  /** A change of the catalog ends the pass, and requests another. */
  private boolean isCurrent(KeyspaceWriter keyspace) {
    return keyspace.getIndexCatalog().equals(catalog);
  }
}

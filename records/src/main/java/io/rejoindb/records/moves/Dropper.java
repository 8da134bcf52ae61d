package io.rejoindb.records.moves;

import io.rejoindb.config.SlotMove;
import io.rejoindb.records.execution.write.WriterHandle;
import io.rejoindb.records.keyspace.KeyspaceWriter;
import io.rejoindb.records.keyspace.SlotRows;
import io.rejoindb.store.RowFamily;
import io.rejoindb.store.RowKey;
import io.rejoindb.store.RowRange;
import io.rejoindb.store.RowReader;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/** Deletes the hidden rows of one move, which no longer change, and then the move. */
final class Dropper {
  private static final long STEP_READ_BYTES = 2 << 20;

  /** Limits a step to two thousand rows. */
  private static final long ROW_OVERHEAD_BYTES = 1 << 10;

  private final MoveContext context;
  private final SlotMove move;

  /** Whether the records go first, because their index rows are found through their field rows. */
  private boolean isDroppingRecords;

  private record Page(List<RowBatch.Row> rows, RowKey nextKey) {}

  Dropper(MoveContext context, SlotMove move) {
    this.context = context;
    this.move = move;
  }

  void start() {
    isDroppingRecords = !context.writer.getKeyspace().getIndexCatalog().definitions().isEmpty();
    dropRows(SlotRows.START_KEY);
  }

  /** Takes one step, and pauses for as long as that took. The next waits until it is applied. */
  private void dropRows(RowKey startKey) {
    List<RowRange> ranges =
        isDroppingRecords
            ? SlotRows.listRanges(RowFamily.RECORD, move.slots())
            : SlotRows.listRanges(move.slots());
    long startNanos = context.writer.getNanos();
    Consumer<RowKey> scheduleNextStep =
        nextKey -> {
          if (!nextKey.equals(SlotRows.END_KEY)) {
            context.writer.scheduleTask(
                context.writer.getNanos() - startNanos, () -> dropRows(nextKey));
          } else if (isDroppingRecords) {
            isDroppingRecords = false;
            dropRows(SlotRows.START_KEY);
          }
        };
    context.writer.readSnapshot(
        context.getCommittedIndex(),
        snapshot -> readPage(snapshot, ranges, startKey),
        page -> {
          if (isDroppingRecords) {
            dropRecords(page, scheduleNextStep);
          } else {
            context.commitStep(keyspace -> dropPage(keyspace, page), scheduleNextStep);
          }
        });
  }

  /** Each record has a task of its own, so that one fetch finds the field rows of many. */
  private void dropRecords(Page page, Consumer<RowKey> onCommitted) {
    WriterHandle.TaskQueue queue = context.writer.openQueue();
    queue.addPrefetchedTasks(
        page.rows.stream()
            .<Consumer<KeyspaceWriter>>map(
                row -> keyspace -> SlotRows.dropRow(keyspace, row.key(), row.value()))
            .toList());
    context.commitStep(queue, _ -> page.nextKey, onCommitted);
  }

  private static Page readPage(RowReader snapshot, List<RowRange> ranges, RowKey startKey) {
    List<RowBatch.Row> rows = new ArrayList<>();
    RowKey nextKey =
        SlotRows.scanRows(
            snapshot,
            ranges,
            startKey,
            STEP_READ_BYTES,
            (key, value) -> {
              rows.add(new RowBatch.Row(key, value));
              return ROW_OVERHEAD_BYTES + rows.getLast().getSizeBytes();
            });
    return new Page(rows, nextKey);
  }

  private RowKey dropPage(KeyspaceWriter keyspace, Page page) {
    page.rows.forEach(row -> SlotRows.dropRow(keyspace, row.key(), row.value()));
    if (page.nextKey.equals(SlotRows.END_KEY)) {
      SlotTransfers.removeMove(keyspace, move);
    }
    return page.nextKey;
  }
}

package io.rejoindb.records.partition;

import io.rejoindb.consensus.model.LogIndex;
import io.rejoindb.records.execution.write.WriterHandle;
import io.rejoindb.records.keyspace.RemoteRowChanges;
import io.rejoindb.records.keyspace.SlotRows;
import io.rejoindb.store.MetadataRow;
import io.rejoindb.store.RowFamily;
import io.rejoindb.store.RowKey;
import io.rejoindb.store.RowReader;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.TimeUnit;

/**
 * Has the group's rows checked by the leaders of their records, page by page and for ever. That
 * removes the stale rows that a leader change, a flush or a dropped index has left.
 */
final class RowSweeper {
  private static final RowKey POSITION_ROW = MetadataRow.LOOKUP_SWEEP.createKey();

  /** About a thousand rows. */
  private static final int PAGE_BYTES = 300 << 10;

  private static final long PAUSE_NANOS = TimeUnit.SECONDS.toNanos(10);

  /** If more than one in this many rows of a page were stale, the next page follows soon. */
  private static final int STALE_SHARE_DIVISOR = 10;

  private final WriterHandle writer;
  private final RowSender sender;

  private record Page(RowKey startKey, List<RowOperation> checks, RowKey nextKey) {}

  RowSweeper(WriterHandle writer, RowSender sender) {
    this.writer = writer;
    this.sender = sender;
  }

  void start() {
    schedulePage(LogIndex.ZERO, PAUSE_NANOS);
  }

  private void schedulePage(LogIndex minIndex, long delayNanos) {
    writer.scheduleTask(
        delayNanos, () -> writer.readSnapshot(minIndex, RowSweeper::readPage, this::checkPage));
  }

  private static Page readPage(RowReader snapshot) {
    byte[] position = snapshot.getValue(POSITION_ROW);
    RowKey startKey = position == null ? SlotRows.START_KEY : new RowKey(position);
    List<RowOperation> checks = new ArrayList<>();
    RowKey nextKey =
        SlotRows.scanRows(
            snapshot,
            List.of(RowFamily.LOOKUP.getRange()),
            startKey,
            PAGE_BYTES,
            (row, _) -> {
              checks.add(RowOperation.createCheck(row));
              return RemoteRowChanges.estimateHeapBytes(row);
            });
    return new Page(
        startKey, checks, nextKey.equals(SlotRows.END_KEY) ? SlotRows.START_KEY : nextKey);
  }

  private void checkPage(Page page) {
    long startNanos = writer.getNanos();
    sender.sendOperations(
        page.checks,
        sender.startCleanupTimeout(),
        results -> {
          if (page.nextKey.equals(page.startKey)) {
            start();
            return;
          }
          int staleCount = Collections.frequency(results, RowOperation.Result.STALE);
          savePosition(
              page.nextKey,
              staleCount > results.size() / STALE_SHARE_DIVISOR
                  ? 4 * (writer.getNanos() - startNanos)
                  : PAUSE_NANOS);
        });
  }

  private void savePosition(RowKey nextKey, long delayNanos) {
    writer
        .openQueue()
        .addTask(keyspace -> {
          if (nextKey.equals(SlotRows.START_KEY)) {
            keyspace.deleteRow(POSITION_ROW);
          } else {
            keyspace.putRow(POSITION_ROW, nextKey.bytes());
          }
          writer.addCommitAction(index -> schedulePage(index, delayNanos));
        });
  }
}

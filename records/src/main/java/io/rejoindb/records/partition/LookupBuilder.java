package io.rejoindb.records.partition;

import io.rejoindb.config.SlotOwnership;
import io.rejoindb.config.SlotRange;
import io.rejoindb.config.SlotSet;
import io.rejoindb.consensus.model.LogIndex;
import io.rejoindb.records.execution.write.WriterHandle;
import io.rejoindb.records.keyspace.KeyspaceReader;
import io.rejoindb.records.keyspace.KeyspaceWriter;
import io.rejoindb.records.keyspace.ReadTime;
import io.rejoindb.records.keyspace.SlotRows;
import io.rejoindb.records.lookup.BuildState;
import io.rejoindb.records.lookup.LookupRows;
import io.rejoindb.records.row.RowKeys;
import io.rejoindb.records.row.StoredRecord;
import io.rejoindb.resp.search.IndexCatalog;
import io.rejoindb.resp.search.IndexDefinition;
import io.rejoindb.store.RowKey;
import io.rejoindb.store.RowRange;
import io.rejoindb.store.RowReader;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Completes one partitioned index in one group: it puts the rows of the group's existing records,
 * and surveys the groups until their built slots cover all slots.
 *
 * <p>Both wait while a ballot has locked the group. A ballot after a loss of writes makes all
 * groups forget their builds before it unlocks any, so no survey sees what preceded that loss.
 */
final class LookupBuilder {
  private static final int PAGE_BYTES = 128 << 10;

  /** Limits a page to 500 records, or half as many with one row each. */
  private static final int ROW_OVERHEAD_BYTES = 256;

  /** A page keeps no value, which costs only the time to read it. */
  private static final int VALUE_DISCOUNT = 8;

  private static final int MAX_PUT_COUNT = 256;

  /** The build takes a quarter of the time, unless a page has waited for another group. */
  private static final int PAUSE_FACTOR = 3;

  private static final long MAX_PAUSE_NANOS = TimeUnit.MILLISECONDS.toNanos(200);
  private static final long POLL_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  private final WriterHandle writer;
  private final PartitionPort port;
  private final RowSender sender;
  private final IndexDefinition index;
  private final IndexCatalog catalog;
  private SlotSet surveyedSlots = SlotSet.EMPTY;
  private boolean isStopped;

  private record Page(PendingRows rows, BuildState nextState) {}

  LookupBuilder(WriterHandle writer, PartitionPort port, RowSender sender, IndexDefinition index) {
    this.writer = writer;
    this.port = port;
    this.sender = sender;
    this.index = index;
    catalog = writer.getKeyspace().getIndexCatalog();
  }

  /** Every write after the entry at {@code startIndex} must require its own rows. */
  void start(LogIndex startIndex) {
    buildPage(startIndex);
    surveyGroups();
  }

  void stop() {
    isStopped = true;
  }

  private void buildPage(LogIndex minIndex) {
    if (isStopped) {
      return;
    }
    long startNanos = writer.getNanos();
    writer.readSnapshot(
        minIndex,
        this::readPage,
        page -> {
          if (page == null) {
            // The group may still acquire slots that are not built.
            writer.scheduleTask(POLL_INTERVAL_NANOS, () -> buildPage(minIndex));
          } else {
            putRows(page, startNanos);
          }
        });
  }

  /** Returns null if there is nothing to build now. Runs on a worker. */
  private @Nullable Page readPage(RowReader snapshot) {
    KeyspaceReader keyspace = new KeyspaceReader(snapshot, new ReadTime(() -> null));
    BuildState state = BuildState.readState(snapshot, index.getId());
    SlotOwnership ownership = keyspace.getOwnership();
    SlotSet remainingSlots = ownership.getOwnedSlots().subtract(state.builtSlots());
    if (remainingSlots.isEmpty() || !ownership.canMoveSlots()) {
      return null;
    }

    SlotRange slots = remainingSlots.ranges().getFirst();
    RowRange range = new RowRange(getFirstKey(slots.first()), getFirstKey(slots.last() + 1));
    boolean resumesSlot = range.endBefore(getFirstKey(slots.first() + 1)).contains(state.nextKey());
    PendingRows rows = new PendingRows(index.getId());
    RowKey nextKey =
        SlotRows.scanRows(
            snapshot,
            List.of(range),
            resumesSlot ? state.nextKey() : range.start(),
            PAGE_BYTES,
            (key, value) -> {
              StoredRecord record = new StoredRecord(key, value);
              long[] terms = LookupRows.listTerms(keyspace, index, record);
              rows.addRecord(record.getKey(), terms);
              return (1L + terms.length) * (ROW_OVERHEAD_BYTES + key.bytes().length)
                  + value.length / VALUE_DISCOUNT;
            });

    int endSlot = nextKey.equals(SlotRows.END_KEY) ? slots.last() + 1 : RowKeys.getSlot(nextKey);
    SlotSet finishedSlots =
        endSlot == slots.first() ? SlotSet.EMPTY : SlotSet.ofRange(slots.first(), endSlot - 1);
    return new Page(
        rows, new BuildState(index.getId(), state.builtSlots().union(finishedSlots), nextKey));
  }

  private static RowKey getFirstKey(int slot) {
    return RowKeys.forRecord(slot, new byte[0]);
  }

  private void putRows(Page page, long startNanos) {
    if (isStopped) {
      return;
    }
    List<RowKey> rows = page.rows.takeRows(MAX_PUT_COUNT);
    if (rows.isEmpty()) {
      runStep(keyspace -> {
        page.nextState.writeState(keyspace);
        writer.addCommitAction(committedIndex ->
            writer.scheduleTask(
                Math.min(PAUSE_FACTOR * (writer.getNanos() - startNanos), MAX_PAUSE_NANOS),
                () -> buildPage(committedIndex)));
      });
      return;
    }

    long stamp = Stamps.getPutStamp(writer.getKeyspace());
    sender.sendOperations(
        rows.stream().map(row -> new RowOperation(RowOperation.Kind.PUT, row, stamp)).toList(),
        () -> isStopped,
        _ -> putRows(page, startNanos));
  }

  /** Asks the other groups first, since one that is complete answers for all slots. */
  private void surveyGroups() {
    if (isStopped) {
      return;
    }
    SlotOwnership ownership = writer.getKeyspace().getOwnership();
    SlotSet missingSlots = SlotSet.ALL.subtract(surveyedSlots);
    if (missingSlots.isEmpty()) {
      runStep(keyspace -> {
        BuildState.createComplete(index.getId()).writeState(keyspace);
        stop();
      });
      return;
    }
    if (!ownership.canMoveSlots()) {
      writer.scheduleTask(POLL_INTERVAL_NANOS, this::surveyGroups);
      return;
    }

    SlotSet foreignSlots = missingSlots.subtract(ownership.getOwnedSlots());
    int slot = (foreignSlots.isEmpty() ? missingSlots : foreignSlots).ranges().getFirst().first();
    port.sendRequest(
        port.findOwner(slot),
        new PartitionRequest.Survey(index.getId(), catalog),
        reply -> {
          if (reply instanceof PartitionReply.Built(SlotSet slots)) {
            surveyedSlots = surveyedSlots.union(slots);
          }
          writer.scheduleTask(
              surveyedSlots.contains(slot) ? 0 : POLL_INTERVAL_NANOS, this::surveyGroups);
        });
  }

  private void runStep(Consumer<KeyspaceWriter> step) {
    writer
        .openQueue()
        .addTask(keyspace -> {
          if (!isStopped) {
            step.accept(keyspace);
          }
        });
  }
}

package io.rejoindb.records.reply;

import io.rejoindb.config.SlotSet;
import io.rejoindb.records.keyspace.KeyspaceReader;
import io.rejoindb.records.keyspace.RecordCursor;
import io.rejoindb.records.row.StoredRecord;
import io.rejoindb.resp.Reply;
import io.rejoindb.store.RowRange;
import io.rejoindb.store.ScanOrder;
import java.util.List;
import java.util.function.BiPredicate;

/** Lists the keys of a range. A first scan counts them, because a reply starts with its length. */
public final class KeyListReader extends RowScanReader {
  private final RowRange range;
  private final BiPredicate<KeyspaceReader, byte[]> keyFilter;

  private final SlotSet hiddenSlots;

  private KeyListReader(
      RowRange range, BiPredicate<KeyspaceReader, byte[]> keyFilter, SlotSet hiddenSlots) {
    super(range);
    this.hiddenSlots = hiddenSlots;
    this.range = range;
    this.keyFilter = keyFilter;
  }

  /** Returns an array of the keys of the records in {@code range} that pass {@code keyFilter}. */
  public static Reply listKeys(
      KeyspaceReader keyspace, RowRange range, BiPredicate<KeyspaceReader, byte[]> keyFilter) {
    long keyCount = 0;
    RowRange matchRange = range;
    try (RecordCursor records = keyspace.openCursor(range, ScanOrder.ASCENDING)) {
      for (StoredRecord record; (record = records.readNextHeader()) != null; ) {
        if (keyFilter.test(keyspace, record.getKey()) && keyCount++ == 0) {
          matchRange = range.startAt(record.rowKey());
        }
      }
    }
    SlotSet hiddenSlots = keyspace.getOwnership().getHiddenSlots();
    return new KeyListReader(matchRange, keyFilter, hiddenSlots)
        .readAggregate(keyspace, keyCount, Reply.AggregateKind.ARRAY);
  }

  @Override
  protected Reply readElement(KeyspaceReader keyspace) {
    while (true) {
      byte[] header = seekRow(keyspace).getValuePrefix(StoredRecord.HEADER_SIZE);
      StoredRecord record = new StoredRecord(getRowKey(), header);
      consumeRow();
      if (!hiddenSlots.contains(record.getSlot())
          && !keyspace.isExpired(record)
          && keyFilter.test(keyspace, record.getKey())) {
        return ValueReplies.holdBytes(keyspace, record.getKey());
      }
    }
  }

  @Override
  protected List<RowRange> listRanges() {
    return List.of(range);
  }
}

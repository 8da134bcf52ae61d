package io.rejoindb.records.keyspace;

import io.rejoindb.records.row.StoredRecord;
import io.rejoindb.store.RowFamily;
import io.rejoindb.store.RowRange;
import io.rejoindb.store.RowReader;
import io.rejoindb.store.ScanOrder;
import io.rejoindb.store.overlay.RowOverlay;
import java.util.List;

/**
 * The writer of a {@link KeyspaceFork}. It records until when the records that it saw stay live.
 */
final class ForkWriter extends KeyspaceWriter {
  private final boolean isDryRun;
  long earliestLiveExpiryTime = Long.MAX_VALUE;

  ForkWriter(
      RowReader snapshot,
      TokenPolicy tokenPolicy,
      OwnershipCache ownershipCache,
      boolean isDryRun) {
    super(new RowOverlay(snapshot), tokenPolicy, ownershipCache);
    this.isDryRun = isDryRun;
    expiryIndex.ignoreStoredRows();
  }

  @Override
  public boolean isDryRun() {
    return isDryRun;
  }

  /** Other requests may create keys between the snapshot and the merge. */
  @Override
  boolean needsFlush() {
    return true;
  }

  @Override
  void recordLiveExpiry(long expiryTime) {
    earliestLiveExpiryTime = Math.min(earliestLiveExpiryTime, expiryTime);
  }

  /** A streamed reply looks its records up after the merge, so their expiry times are read now. */
  @Override
  public RowReader pinRows(List<RowRange> ranges, long estimatedBytes) {
    for (RowRange range : ranges) {
      if (range.start().bytes()[0] == RowFamily.RECORD.getPrefix()) {
        readExpiryTimes(range);
      }
    }
    return super.pinRows(ranges, estimatedBytes);
  }

  private void readExpiryTimes(RowRange range) {
    if (range.equals(RowRange.ofRow(range.start()))) {
      byte[] row = overlay.getValue(range.start());
      var _ = row != null && isExpired(new StoredRecord(range.start(), row));
      return;
    }
    try (RecordCursor records = openCursor(range, ScanOrder.ASCENDING)) {
      while (records.readNextHeader() != null) {}
    }
  }
}

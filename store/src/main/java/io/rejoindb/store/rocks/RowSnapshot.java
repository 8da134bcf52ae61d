package io.rejoindb.store.rocks;

import io.rejoindb.store.RowCursor;
import io.rejoindb.store.RowKey;
import io.rejoindb.store.RowRange;
import io.rejoindb.store.RowReader;
import io.rejoindb.store.ScanOrder;
import io.rejoindb.store.SnapshotPin;
import io.rejoindb.store.StoreLease;
import io.rejoindb.store.cache.CachedScans;
import io.rejoindb.store.state.RowView;
import java.util.List;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;

/** The applied state at one moment. Reads may block on the disk. It keeps the store open. */
public final class RowSnapshot implements RowView {
  private final RowSource source;
  private final StoreLease lease;

  private final SharedSnapshot shared;
  private final long sequence;

  RowSnapshot(RowSource source, SharedSnapshot shared, StoreLease lease) {

    this.source = source;
    this.shared = shared;
    this.lease = lease;
    sequence = shared.snapshot.getSequenceNumber();
  }

  long getSequence() {
    return sequence;
  }

  @Override
  public byte @Nullable [] getValue(RowKey key) {
    return source.readValue(shared.options, key, sequence);
  }

  @Override
  public byte @Nullable [] getValue(RowKey key, IntConsumer lengthCheck) {
    return source.readValue(shared.options, key, sequence, lengthCheck);
  }

  @Override
  public void admitRow(RowKey key, byte[] value) {
    if (!source.cache().containsKey(key)) {
      source.cache().offerValue(key, value, sequence, true);
    }
  }

  @Override
  public RowCursor openCursor(RowRange range, ScanOrder order) {
    return new CachedScans(
            source.cache(),
            sequence,
            this,
            (stored, direction) -> source.openCursor(shared.snapshot, stored, direction))
        .openCursor(range, order);
  }

  @Override
  public RowReader pinRows(List<RowRange> ranges, SnapshotPin pin) {
    return pin.pinSnapshot(shared::retain);
  }

  @Override
  public void close() {
    shared.release();
    lease.close();
  }
}

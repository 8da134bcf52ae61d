package io.rejoindb.records.store;

import org.jspecify.annotations.Nullable;
import org.rocksdb.ReadOptions;
import org.rocksdb.Snapshot;

/** The applied state at one moment. Reads may block on the disk. It keeps the store open. */
public final class RowSnapshot implements RowReader, AutoCloseable {
  private final RowSource source;
  private final StoreLease lease;
  private final Snapshot snapshot;
  private final ReadOptions options;
  private final long sequence;

  RowSnapshot(RowSource source, StoreLease lease) {
    this.source = source;
    this.lease = lease;
    snapshot = source.database().getSnapshot();
    sequence = snapshot.getSequenceNumber();
    options = new ReadOptions().setSnapshot(snapshot);
  }

  long getSequence() {
    return sequence;
  }

  @Override
  public byte @Nullable [] getValue(RowKey key) {
    return source.readValue(options, key, sequence, false);
  }

  @Override
  public RowCursor openCursor(RowRange range, ScanOrder order) {
    return source.openCursor(snapshot, range, order);
  }

  @Override
  public void close() {
    options.close();
    source.database().releaseSnapshot(snapshot);
    lease.close();
  }
}

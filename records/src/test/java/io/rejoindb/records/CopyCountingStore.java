package io.rejoindb.records;

import io.rejoindb.consensus.model.LogIndex;
import io.rejoindb.store.ForwardingCursor;
import io.rejoindb.store.RowCursor;
import io.rejoindb.store.RowKey;
import io.rejoindb.store.RowRange;
import io.rejoindb.store.RowReader;
import io.rejoindb.store.ScanOrder;
import io.rejoindb.store.SnapshotPin;
import io.rejoindb.store.state.RowStore;
import io.rejoindb.store.state.RowView;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;

/** Counts the bytes of values that the snapshots of a store on disk would copy to the heap. */
final class CopyCountingStore implements RowStore {
  long copiedBytes;

  /** Includes the values that a lookup loads into native memory only to tell their length. */
  long loadedBytes;

  /** The first byte of each range that a snapshot has scanned. */
  final Set<Byte> scannedFamilies = new HashSet<>();

  /** Runs when a snapshot has been opened, and so keeps the store open. */
  Runnable onSnapshotOpened = () -> {};

  private final RowStore store;

  CopyCountingStore(RowStore store) {
    this.store = store;
  }

  @Override
  public LogIndex getAppliedIndex() {
    return store.getAppliedIndex();
  }

  @Override
  public boolean isClosing() {
    return store.isClosing();
  }

  @Override
  public void retainCache() {
    store.retainCache();
  }

  @Override
  public void releaseCache() {
    store.releaseCache();
  }

  @Override
  public RowReader getCachedRows() {
    return store.getCachedRows();
  }

  @Override
  public @Nullable RowView tryOpenResidentRows() {
    return store.tryOpenResidentRows();
  }

  @Override
  public @Nullable RowView tryOpenSnapshot() {
    RowView snapshot = store.tryOpenSnapshot();
    onSnapshotOpened.run();
    return snapshot == null ? null : new CountingView(snapshot);
  }

  private final class CountingView implements RowView {
    private final RowView snapshot;

    CountingView(RowView snapshot) {
      this.snapshot = snapshot;
    }

    @Override
    public byte @Nullable [] getValue(RowKey key) {
      return getValue(key, _ -> {});
    }

    @Override
    public byte @Nullable [] getValue(RowKey key, IntConsumer lengthCheck) {
      byte[] value = snapshot.getValue(key);
      if (value != null) {
        loadedBytes += value.length;
        lengthCheck.accept(value.length);
        copiedBytes += value.length;
      }
      return value;
    }

    @Override
    public RowCursor openCursor(RowRange range, ScanOrder order) {
      scannedFamilies.add(range.start().bytes()[0]);
      return new ForwardingCursor(snapshot.openCursor(range, order)) {
        @Override
        public byte[] getValue() {
          byte[] value = super.getValue();
          copiedBytes += value.length;
          return value;
        }
      };
    }

    @Override
    public RowReader pinRows(List<RowRange> ranges, SnapshotPin pin) {
      return snapshot.pinRows(ranges, pin);
    }

    @Override
    public LogIndex getAppliedIndex() {
      return snapshot.getAppliedIndex();
    }

    @Override
    public void close() {
      snapshot.close();
    }
  }
}

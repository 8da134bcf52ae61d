package io.rejoindb.store.overlay;

import static java.util.Objects.requireNonNull;

import io.rejoindb.store.RowCursor;
import io.rejoindb.store.RowKey;
import io.rejoindb.store.ScanOrder;
import io.rejoindb.store.entry.RowChange;
import java.util.Iterator;
import org.jspecify.annotations.Nullable;

/** Scans stored rows together with pending changes, which take precedence. */
public final class MergingCursor implements RowCursor {
  private final Iterator<RowChange> changes;
  private final @Nullable RowCursor stored;
  private final ScanOrder order;
  private @Nullable RowChange nextChange;
  private @Nullable RowKey nextStoredKey;
  private boolean isStoredRowConsumed = true;

  /** The current row if it is a pending one; null if the current row is that of {@code stored}. */
  private @Nullable RowChange currentChange;

  public MergingCursor(Iterator<RowChange> changes, @Nullable RowCursor stored, ScanOrder order) {
    this.changes = changes;
    this.stored = stored;
    this.order = order;
  }

  @Override
  public boolean advance() {
    while (true) {
      if (isStoredRowConsumed) {
        nextStoredKey = stored != null && stored.advance() ? stored.getKey() : null;
        isStoredRowConsumed = false;
      }
      if (nextChange == null && changes.hasNext()) {
        nextChange = changes.next();
      }
      RowChange change = nextChange;
      int comparison = change == null ? 1 : compareWithStoredKey(change.key());
      isStoredRowConsumed = comparison >= 0 && nextStoredKey != null;
      if (change == null || comparison > 0) {
        currentChange = null;
        return nextStoredKey != null;
      }
      currentChange = change;
      nextChange = null;
      if (change.operand() != null) {
        return true;
      }
    }
  }

  private int compareWithStoredKey(RowKey key) {
    if (nextStoredKey == null) {
      return -1;
    }
    return order == ScanOrder.ASCENDING
        ? key.compareTo(nextStoredKey)
        : nextStoredKey.compareTo(key);
  }

  @Override
  public RowKey getKey() {
    return currentChange != null ? currentChange.key() : requireNonNull(nextStoredKey);
  }

  @Override
  public byte[] getValue() {
    return currentChange != null
        ? requireNonNull(currentChange.operand())
        : requireNonNull(stored).getValue();
  }

  @Override
  public int getValueLength() {
    return currentChange != null ? getValue().length : requireNonNull(stored).getValueLength();
  }

  @Override
  public byte[] getValuePrefix(int length) {
    return currentChange != null ? getValue() : requireNonNull(stored).getValuePrefix(length);
  }

  @Override
  public void close() {
    if (stored != null) {
      stored.close();
    }
  }
}

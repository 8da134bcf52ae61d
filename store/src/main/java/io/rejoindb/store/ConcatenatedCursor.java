package io.rejoindb.store;

import static java.util.Objects.requireNonNull;

import java.util.Iterator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Scans several ranges as one. It opens each only when it reaches it. */
public final class ConcatenatedCursor implements RowCursor {
  private final RowReader rows;
  private final Iterator<RowRange> remainingRanges;
  private final ScanOrder order;
  private @Nullable RowCursor current;

  /** The {@code ranges} are disjoint and ascending, and may be empty. */
  public ConcatenatedCursor(RowReader rows, List<RowRange> ranges, ScanOrder order) {
    this.rows = rows;
    this.order = order;
    remainingRanges = (order == ScanOrder.ASCENDING ? ranges : ranges.reversed()).iterator();
  }

  @Override
  public boolean advance() {
    while (current == null || !current.advance()) {
      close();
      if (!remainingRanges.hasNext()) {
        return false;
      }
      RowRange range = remainingRanges.next();
      current = range.isEmpty() ? null : rows.openCursor(range, order);
    }
    return true;
  }

  @Override
  public RowKey getKey() {
    return requireNonNull(current).getKey();
  }

  @Override
  public byte[] getValue() {
    return requireNonNull(current).getValue();
  }

  @Override
  public int getValueLength() {
    return requireNonNull(current).getValueLength();
  }

  @Override
  public byte[] getValuePrefix(int length) {
    return requireNonNull(current).getValuePrefix(length);
  }

  @Override
  public void close() {
    if (current != null) {
      current.close();
      current = null;
    }
  }
}

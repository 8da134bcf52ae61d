package io.rejoindb.records.serving;

import io.rejoindb.records.store.CacheMissException;
import io.rejoindb.records.store.ForwardingCursor;
import io.rejoindb.records.store.RowCursor;
import io.rejoindb.records.store.RowKey;
import io.rejoindb.records.store.RowRange;
import io.rejoindb.records.store.RowReader;
import io.rejoindb.records.store.ScanOrder;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** The results of reads that a worker made, with which the writer repeats them without the disk. */
final class FetchedRows {
  private final Map<RowKey, Optional<byte[]>> values = new HashMap<>();
  private final Map<Scan, ScanResult> scans = new HashMap<>();

  private record Scan(RowRange range, ScanOrder order) {}

  /** The first rows of a scan. */
  private static final class ScanResult {
    final List<Map.Entry<RowKey, byte[]>> rows = new ArrayList<>();
    boolean isComplete;

    ScanResult chooseLonger(ScanResult other) {
      return isComplete || (!other.isComplete && rows.size() > other.rows.size()) ? this : other;
    }
  }

  /** Returns a reader of {@code snapshot} that adds whatever it reads to these rows. */
  RowReader createRecorder(RowReader snapshot) {
    return new RowReader() {
      @Override
      public byte @Nullable [] getValue(RowKey key) {
        byte[] value = snapshot.getValue(key);
        values.put(key, Optional.ofNullable(value));
        if (value != null) {
          snapshot.admitRow(key, value);
        }
        return value;
      }

      @Override
      public RowCursor openCursor(RowRange range, ScanOrder order) {
        return new RecordingCursor(snapshot.openCursor(range, order), new Scan(range, order));
      }
    };
  }

  void addAll(FetchedRows other) {
    values.putAll(other.values);
    other.scans.forEach((scan, result) -> scans.merge(scan, result, ScanResult::chooseLonger));
  }

  byte @Nullable [] getValue(RowKey key, RowReader fallback) {
    Optional<byte[]> value = values.get(key);
    return value == null ? fallback.getValue(key) : value.orElse(null);
  }

  RowCursor openCursor(RowRange range, ScanOrder order, RowReader fallback) {
    ScanResult result = scans.get(new Scan(range, order));
    return result == null ? fallback.openCursor(range, order) : new ReplayCursor(result);
  }

  private final class RecordingCursor extends ForwardingCursor {
    private final Scan scan;
    private final ScanResult result = new ScanResult();

    RecordingCursor(RowCursor rows, Scan scan) {
      super(rows);
      this.scan = scan;
    }

    @Override
    public boolean advance() {
      result.isComplete = !super.advance();
      return !result.isComplete && result.rows.add(Map.entry(getKey(), super.getValue()));
    }

    @Override
    public byte[] getValue() {
      return result.rows.getLast().getValue();
    }

    @Override
    public void close() {
      super.close();
      scans.merge(scan, result, ScanResult::chooseLonger);
    }
  }

  private static final class ReplayCursor implements RowCursor {
    private final ScanResult result;
    private int index = -1;

    ReplayCursor(ScanResult result) {
      this.result = result;
    }

    @Override
    public boolean advance() {
      boolean hasRow = ++index < result.rows.size();
      if (!hasRow && !result.isComplete) {
        throw new CacheMissException();
      }
      return hasRow;
    }

    @Override
    public RowKey getKey() {
      return result.rows.get(index).getKey();
    }

    @Override
    public byte[] getValue() {
      return result.rows.get(index).getValue();
    }

    @Override
    public byte[] getValuePrefix(int length) {
      return getValue();
    }

    @Override
    public void close() {}
  }
}

package io.rejoindb.records.execution.write;

import io.rejoindb.store.CacheMissException;
import io.rejoindb.store.RowCursor;
import io.rejoindb.store.RowKey;
import io.rejoindb.store.RowRange;
import io.rejoindb.store.RowReader;
import io.rejoindb.store.ScanOrder;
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

  /** A row of a scan. {@code valuePrefix} is the whole value if it has {@code valueLength}. */
  @SuppressWarnings("ArrayRecordComponent") // Records of this type are never compared.
  record ScannedRow(RowKey key, int valueLength, byte[] valuePrefix) {}

  /** The first rows of a scan. */
  private record ScanResult(List<ScannedRow> rows, boolean isComplete) {
    ScanResult chooseLonger(ScanResult other) {
      return isComplete || (!other.isComplete && rows.size() > other.rows.size()) ? this : other;
    }
  }

  boolean hasValue(RowKey key) {
    return values.containsKey(key);
  }

  void putValue(RowKey key, byte @Nullable [] value) {
    values.put(key, Optional.ofNullable(value));
  }

  void putScan(RowRange range, ScanOrder order, List<ScannedRow> rows, boolean isComplete) {
    scans.merge(new Scan(range, order), new ScanResult(rows, isComplete), ScanResult::chooseLonger);
  }

  /** Returns the value of {@code row}, or null if only its prefix has been fetched. */
  byte @Nullable [] findValue(ScannedRow row) {
    return row.valuePrefix.length == row.valueLength
        ? row.valuePrefix
        : values.getOrDefault(row.key, Optional.empty()).orElse(null);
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

  private final class ReplayCursor implements RowCursor {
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
      return result.rows.get(index).key;
    }

    @Override
    public byte[] getValue() {
      byte[] value = findValue(result.rows.get(index));
      if (value == null) {
        throw new CacheMissException();
      }
      return value;
    }

    @Override
    public int getValueLength() {
      return result.rows.get(index).valueLength;
    }

    @Override
    public byte[] getValuePrefix(int length) {
      byte[] prefix = result.rows.get(index).valuePrefix;
      return length <= prefix.length ? prefix : getValue();
    }

    @Override
    public void close() {}
  }
}

package io.rejoindb.store.rocks;

import io.rejoindb.store.RowKey;
import io.rejoindb.store.RowRange;
import io.rejoindb.store.ScanOrder;
import io.rejoindb.store.entry.ChangeReader;
import io.rejoindb.store.entry.EntryPayload;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentSkipListMap;
import org.jspecify.annotations.Nullable;
import org.rocksdb.RocksDB;
import org.rocksdb.Snapshot;

/**
 * Ranges that scans have found to hold only tombstones. RocksDB steps over each tombstone until it
 * is compacted away, so a queue whose head is consumed would get slower with every deleted row.
 *
 * <p>A gap is cut <em>before</em> a row is written into it. A gap that is still here is therefore
 * empty in every state from its own sequence number on. The apply thread holds this object's
 * monitor from {@link #cutGaps} until the write is done; lookups do not take it.
 */
final class GapIndex {
  private static final int MAX_GAP_COUNT = 1024;

  private final RocksDB database;

  /** By start. They do not overlap. */
  private final ConcurrentSkipListMap<RowKey, Gap> gaps = new ConcurrentSkipListMap<>();

  /** The ranges that are being measured. Writes cut them like gaps. */
  private final List<Probe> probes = new ArrayList<>();

  /** An empty range, and the direction of the scan that found it. */
  private record Gap(RowRange range, ScanOrder order, long sequence) {}

  GapIndex(RocksDB database) {
    this.database = database;
  }

  /** Returns {@code range} without the gaps at which it begins in the state {@code sequence}. */
  RowRange skipGaps(RowRange range, ScanOrder order, long sequence) {
    RowRange rest = range;
    for (Gap gap; (gap = findLeadingGap(rest, order)) != null && gap.sequence <= sequence; ) {
      rest = rest.skipPast(gap.range, order);
    }
    return rest;
  }

  /** Returns {@code range} up to the next gap that begins inside it. */
  RowRange limitToNextGap(RowRange range, ScanOrder order) {
    if (order == ScanOrder.ASCENDING) {
      RowKey nextStart = gaps.higherKey(range.start());
      return nextStart == null ? range : range.endBefore(nextStart);
    }
    for (Gap gap : gaps.headMap(range.end()).descendingMap().values()) {
      if (gap.range.end().compareTo(range.end()) < 0) {
        return range.startAt(gap.range.end());
      }
    }
    return range;
  }

  /** Scans the latest state to the first row of {@code range}, and records the gap before it. */
  void measureGap(RowRange range, ScanOrder order) {
    if (findLeadingGap(range, order) != null) {
      return;
    }
    RowRange scanned = limitToNextGap(range, order);
    Probe probe = new Probe(scanned, order);
    Snapshot snapshot;
    synchronized (this) {
      probes.add(probe);
      snapshot = database.getSnapshot();
    }
    try (RocksCursor rows = RocksCursor.open(database, snapshot, scanned, order, 0)) {
      RowRange empty = rows.advance() ? scanned.stopBefore(rows.getKey(), order) : scanned;
      synchronized (this) {
        RowRange uncut = empty.startAt(probe.range.start()).endBefore(probe.range.end());
        addGap(new Gap(uncut, order, snapshot.getSequenceNumber()));
      }
    } finally {
      database.releaseSnapshot(snapshot);
      synchronized (this) {
        probes.remove(probe);
      }
    }
  }

  /** Shortens the gaps into which {@code changes} put rows, to the part that scans reach first. */
  synchronized void cutGaps(ChangeReader changes) {
    while (!(gaps.isEmpty() && probes.isEmpty()) && changes.advance()) {
      if (changes.getHeader().tag() != EntryPayload.TAG_PUT) {
        continue;
      }
      RowKey key = changes.getHeader().key();
      Map.Entry<RowKey, Gap> entry = gaps.floorEntry(key);
      if (entry != null && entry.getValue().range.contains(key)) {
        Gap gap = entry.getValue();
        gaps.remove(entry.getKey());
        putGap(new Gap(gap.range.stopBefore(key, gap.order), gap.order, gap.sequence));
      }
      for (Probe probe : probes) {
        if (probe.range.contains(key)) {
          probe.range = probe.range.stopBefore(key, probe.order);
        }
      }
    }
  }

  /** Forgets all gaps, which spares a follower the work of maintaining them. */
  void clear() {
    gaps.clear();
  }

  private void addGap(Gap gap) {
    Map.Entry<RowKey, Gap> last = gaps.lowerEntry(gap.range.end());
    if (last != null && last.getValue().range.end().compareTo(gap.range.start()) > 0) {
      return;
    }
    // The new gap stays apart from its predecessor, which readers of older snapshots can still use.
    Gap previous = findAdjacentGap(gap);
    Gap earlier = previous == null ? null : findAdjacentGap(previous);
    if (previous != null && earlier != null) {
      Gap lower = gap.order == ScanOrder.ASCENDING ? earlier : previous;
      Gap upper = gap.order == ScanOrder.ASCENDING ? previous : earlier;
      RowRange merged = new RowRange(lower.range.start(), upper.range.end());
      putGap(new Gap(merged, gap.order, Math.max(lower.sequence, upper.sequence)));
      gaps.remove(upper.range.start());
    }
    if (gaps.size() >= MAX_GAP_COUNT) {
      gaps.remove(
          Collections.min(gaps.values(), Comparator.comparingLong(Gap::sequence)).range.start());
    }
    putGap(gap);
  }

  private void putGap(Gap gap) {
    if (!gap.range.isEmpty()) {
      gaps.put(gap.range.start(), gap);
    }
  }

  /** Returns the gap that the scan which found {@code gap} passes just before it. */
  private @Nullable Gap findAdjacentGap(Gap gap) {
    if (gap.order == ScanOrder.DESCENDING) {
      Gap upper = gaps.get(gap.range.end());
      return upper != null && upper.order == gap.order ? upper : null;
    }
    Map.Entry<RowKey, Gap> entry = gaps.lowerEntry(gap.range.start());
    Gap lower = entry == null ? null : entry.getValue();
    return lower != null && lower.order == gap.order && lower.range.end().equals(gap.range.start())
        ? lower
        : null;
  }

  /** Returns the gap that a scan of {@code range} begins in. */
  private @Nullable Gap findLeadingGap(RowRange range, ScanOrder order) {
    boolean isAscending = order == ScanOrder.ASCENDING;
    Map.Entry<RowKey, Gap> entry =
        isAscending ? gaps.floorEntry(range.start()) : gaps.lowerEntry(range.end());
    if (entry == null || range.isEmpty()) {
      return null;
    }
    RowKey gapEnd = entry.getValue().range.end();
    boolean isInside =
        isAscending ? gapEnd.compareTo(range.start()) > 0 : gapEnd.compareTo(range.end()) >= 0;
    return isInside ? entry.getValue() : null;
  }

  private static final class Probe {
    final ScanOrder order;
    RowRange range;

    Probe(RowRange range, ScanOrder order) {
      this.range = range;
      this.order = order;
    }
  }
}

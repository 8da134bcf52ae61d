package io.rejoindb.store.rocks;

import io.rejoindb.consensus.model.LogIndex;
import io.rejoindb.store.ForwardingCursor;
import io.rejoindb.store.RowCursor;
import io.rejoindb.store.RowKey;
import io.rejoindb.store.RowRange;
import io.rejoindb.store.RowReader;
import io.rejoindb.store.ScanOrder;
import io.rejoindb.store.StoreException;
import io.rejoindb.store.StoreLease;
import io.rejoindb.store.state.AppliedStateRow;
import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.rocksdb.ReadOptions;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.Snapshot;

/**
 * Keeps the state at the latest digest markers. A digest is computed only on request, so that
 * replaying an old marker after a restart costs nothing.
 */
final class DigestRegistry {
  private static final int MAX_MARKER_COUNT = 4;
  private static final long RETENTION_NANOS = TimeUnit.MINUTES.toNanos(2);

  private final RocksDB database;
  private final RocksStateStore store;
  private final StoreListener listener;
  private final LinkedHashMap<LogIndex, Marker> markers = new LinkedHashMap<>();

  DigestRegistry(RocksDB database, RocksStateStore store, StoreListener listener) {
    this.database = database;
    this.store = store;
    this.listener = listener;
  }

  /** Keeps the present state, which is that at {@code index}. */
  synchronized void addMarker(LogIndex index) {
    markers.put(index, new Marker(database.getSnapshot()));
    if (markers.size() > MAX_MARKER_COUNT) {
      releaseSnapshot(markers.pollFirstEntry().getValue());
    }
  }

  /** Returns the status of a marker that has been applied. */
  synchronized DigestStatus findDigest(LogIndex index) {
    Marker marker = markers.get(index);
    if (marker == null) {
      return new DigestStatus.Unavailable();
    }
    Snapshot snapshot = marker.unusedSnapshot;
    StoreLease lease = snapshot == null ? null : store.tryLease();
    if (snapshot != null && lease != null) {
      marker.unusedSnapshot = null;
      Thread.ofPlatform().name("digest").daemon().start(() -> runDigest(marker, snapshot, lease));
    }
    return marker.status;
  }

  /** Releases the snapshots that nobody asked for in time, or all of them. */
  synchronized void releaseUnusedSnapshots(boolean isClosing) {
    for (Marker marker : markers.values()) {
      if (isClosing || System.nanoTime() - marker.createdNanos > RETENTION_NANOS) {
        releaseSnapshot(marker);
      }
    }
  }

  private void releaseSnapshot(Marker marker) {
    if (marker.unusedSnapshot != null) {
      database.releaseSnapshot(marker.unusedSnapshot);
      marker.unusedSnapshot = null;
      marker.status = new DigestStatus.Unavailable();
    }
  }

  private void runDigest(Marker marker, Snapshot snapshot, StoreLease lease) {
    try (lease) {
      try {
        marker.status = computeDigest(snapshot);
      } finally {
        database.releaseSnapshot(snapshot);
      }
    } catch (StoreException failure) {
      marker.status = new DigestStatus.Unavailable();
      listener.onFailure(failure);
    }
  }

  private DigestStatus computeDigest(Snapshot snapshot) {
    MessageDigest digest = createDigest();
    long rowCount = 0;
    try (RowCursor rows = RocksCursor.openFullScan(database, snapshot)) {
      while (rows.advance()) {
        if (store.isClosing()) {
          return new DigestStatus.Unavailable();
        }
        if (rows.getKey().equals(AppliedStateRow.LINEAGE_KEY)) {
          continue; // Its start differs between replicas, like that of the removed recoveries.
        }
        rowCount++;
        byte[] key = rows.getKey().bytes();
        byte[] value =
            rows.getKey().equals(AppliedStateRow.KEY)
                ? AppliedStateRow.removeRecoveries(rows.getValue())
                : rows.getValue();
        digest.update(
            ByteBuffer.allocate(2 * Integer.BYTES).putInt(key.length).putInt(value.length).array());
        digest.update(key);
        digest.update(value);
      }
    }
    String inconsistency;
    try (ReadOptions options = new ReadOptions().setSnapshot(snapshot)) {
      inconsistency = listener.findInconsistency(new MarkerRows(snapshot, options));
    }
    if (store.isClosing()) {
      return new DigestStatus.Unavailable();
    }
    return inconsistency != null
        ? new DigestStatus.Inconsistent(inconsistency)
        : new DigestStatus.Computed(HexFormat.of().formatHex(digest.digest()), rowCount);
  }

  /** The rows at a marker, without the row cache. Its scans end early once the store is closing. */
  private final class MarkerRows implements RowReader {
    private final Snapshot snapshot;
    private final ReadOptions options;

    MarkerRows(Snapshot snapshot, ReadOptions options) {
      this.snapshot = snapshot;
      this.options = options;
    }

    @Override
    public byte @Nullable [] getValue(RowKey key) {
      try {
        return database.get(options, key.bytes());
      } catch (RocksDBException failure) {
        throw RocksFailures.translateUnchecked(failure);
      }
    }

    @Override
    public RowCursor openCursor(RowRange range, ScanOrder order) {
      ReadOptions scanOptions = new ReadOptions().setSnapshot(snapshot).setFillCache(false);
      return new ForwardingCursor(new RocksCursor(database, scanOptions, range, order)) {
        @Override
        public boolean advance() {
          return !store.isClosing() && super.advance();
        }
      };
    }
  }

  private static MessageDigest createDigest() {
    try {
      return MessageDigest.getInstance("SHA-256");
    } catch (NoSuchAlgorithmException missing) {
      throw new IllegalStateException("every Java platform has SHA-256", missing);
    }
  }

  private static final class Marker {
    final long createdNanos = System.nanoTime();
    @Nullable Snapshot unusedSnapshot;
    volatile DigestStatus status = new DigestStatus.Pending();

    Marker(Snapshot snapshot) {
      unusedSnapshot = snapshot;
    }
  }
}

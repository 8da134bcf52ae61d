package io.rejoindb.storage;

import io.rejoindb.consensus.model.LogIndex;
import io.rejoindb.storage.log.Log;
import io.rejoindb.storage.state.StateStore;
import java.io.IOException;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Decides how far the log is compacted. Thread-safe. */
final class LogRetention {
  private static final String CORE_PIN = "core";
  private static final String ARCHIVE_PIN = "archive";

  private static final int SHRINK_DIVISOR = 100;

  private final AtomicLong lastRetainedBytes = new AtomicLong();
  private final StorageOptions options;
  private final Map<String, LogIndex> pinnedIndexes = new ConcurrentHashMap<>();

  private volatile Supplier<@Nullable LogIndex> archivePin = () -> null;

  LogRetention(StorageOptions options) {
    this.options = options;
  }

  /** Sets or, with null, lifts the core's pin. */
  void setRequestedIndex(@Nullable LogIndex firstIndex) {
    setPin(CORE_PIN, firstIndex);
  }

  private void setPin(String holder, @Nullable LogIndex firstIndex) {
    if (firstIndex == null) {
      unpin(holder);
    } else {
      pin(holder, firstIndex);
    }
  }

  /** Keeps the entries from {@code firstIndex} on, up to the pinned bound. */
  void pin(String holder, LogIndex firstIndex) {
    pinnedIndexes.put(holder, firstIndex);
  }

  /** Keeps the entries from the index that {@code pin} returns at each compaction, if any. */
  void setArchivePin(Supplier<@Nullable LogIndex> pin) {
    archivePin = pin;
  }

  void unpin(String holder) {
    pinnedIndexes.remove(holder);
  }

  /** Compacts {@code log}, never beyond what {@code store} has flushed. */
  void compact(Log log, StateStore store, long availableBytes) throws IOException {
    LogIndex flushedIndex = store.getFlushedIndex();
    long retainedBytes = updateRetainedBytes(store.getSizeBytes());
    setPin(ARCHIVE_PIN, archivePin.get());
    LogIndex unpinnedIndex = flushedIndex;
    for (LogIndex pinned : pinnedIndexes.values()) {
      unpinnedIndex = unpinnedIndex.min(pinned.equals(LogIndex.ZERO) ? pinned : pinned.previous());
    }
    LogIndex firstIndex = log.computeFirstRetainedIndex(unpinnedIndex, retainedBytes);
    log.compact(unpinnedIndex.min(store.extendRetention(firstIndex).previous()), retainedBytes);
    // A slow peer must not fill this disk: the log kept for it leaves as much space free.
    log.compact(
        flushedIndex, Math.min(options.maxPinnedBytes(), Math.max(retainedBytes, availableBytes)));
    // The flush that this starts is what lets a later call go further.
    if (log.getSizeBytesFrom(flushedIndex.next())
        > Math.min(2 * retainedBytes, options.maxUnflushedBytes())) {
      store.requestFlush();
    }
  }

  /** Returns whether the retention was a quarter above its target, to which it then drops. */
  boolean shrinkToTarget(long storeBytes) {
    long targetBytes = computeTargetBytes(storeBytes);
    long lastBytes = lastRetainedBytes.get();
    return lastBytes > targetBytes + targetBytes / 4
        && lastRetainedBytes.compareAndSet(lastBytes, targetBytes);
  }

  private long computeTargetBytes(long storeBytes) {
    return Math.clamp(storeBytes, options.minRetainedBytes(), options.maxRetainedBytes());
  }

  /**
   * Follows the store's size, but shrinks by at most 1% per call. That size swings with every
   * compaction, and each segment that is deleted in between has to be filled with zeros again.
   */
  private long updateRetainedBytes(long storeBytes) {
    long targetBytes = computeTargetBytes(storeBytes);
    return lastRetainedBytes.updateAndGet(
        lastBytes -> Math.max(targetBytes, lastBytes - Math.ceilDiv(lastBytes, SHRINK_DIVISOR)));
  }
}

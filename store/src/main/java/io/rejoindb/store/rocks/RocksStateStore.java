package io.rejoindb.store.rocks;

import static java.util.Objects.requireNonNull;

import io.rejoindb.consensus.model.DataEntry;
import io.rejoindb.consensus.model.GroupFormat;
import io.rejoindb.consensus.model.LogEntry;
import io.rejoindb.consensus.model.LogIndex;
import io.rejoindb.storage.state.AppliedState;
import io.rejoindb.storage.state.StateStore;
import io.rejoindb.store.RowCursor;
import io.rejoindb.store.RowKey;
import io.rejoindb.store.RowRange;
import io.rejoindb.store.RowReader;
import io.rejoindb.store.ScanOrder;
import io.rejoindb.store.SnapshotPin;
import io.rejoindb.store.StoreException;
import io.rejoindb.store.StoreLease;
import io.rejoindb.store.cache.CachedRows;
import io.rejoindb.store.cache.RowCache;
import io.rejoindb.store.entry.ChangeReader;
import io.rejoindb.store.entry.EntryPayload;
import io.rejoindb.store.entry.RowChange;
import io.rejoindb.store.entry.StagingSpans;
import io.rejoindb.store.files.BlobSampler;
import io.rejoindb.store.files.CurrentFileVerifier;
import io.rejoindb.store.files.OptionsUpdater;
import io.rejoindb.store.state.AppliedStateRow;
import io.rejoindb.store.state.RowStore;
import io.rejoindb.store.state.RowView;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.StampedLock;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.rocksdb.Checkpoint;
import org.rocksdb.FlushOptions;
import org.rocksdb.Range;
import org.rocksdb.ReadOptions;
import org.rocksdb.ReadTier;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.SizeApproximationFlag;
import org.rocksdb.Slice;
import org.rocksdb.Status;
import org.rocksdb.WriteBatch;

/** The applied state, in RocksDB. Its write-ahead log is off: the consensus log takes that role. */
public final class RocksStateStore implements StateStore, RowStore {
  /** A write batch starts with a sequence number, which RocksDB fills in, and a count. */
  private static final int BATCH_HEADER_SIZE = Long.BYTES + Integer.BYTES;

  /** Entries are combined into one write until it has this size. */
  private static final int TARGET_BATCH_BYTES = 256 << 10;

  /**
   * RocksDB limits a memtable's range deletions only between writes, and each entry may add some.
   */
  private static final int MAX_BATCH_ENTRY_COUNT = 64;

  /** A value of at least this length is stored in a blob file. */
  public static final int MIN_BLOB_BYTES = 16 << 10;

  private static final int BLOB_SAMPLE_COUNT = 512;

  private final Function<String, Path> pathResolver;
  private final RocksDB database;
  private final RocksOptions options;
  private final RowSource source;
  private final StoreListener listener;
  private final DigestRegistry digests;
  private final OptionsUpdater optionsUpdater;
  private final WriteRateTuner tuner;
  private final StoreCompactor compactor;
  private final BatchWriter writer;
  private final StagingSpans stagingSpans = new StagingSpans();
  private final ReadOptions latestOptions = new ReadOptions();
  private final ReadOptions residentOptions = ResidentRows.createOptions();
  private final ReadOptions flushedOptions = new ReadOptions().setReadTier(ReadTier.PERSISTED_TIER);
  private final StampedLock leases = new StampedLock();
  private final Set<SharedSnapshot> openSnapshots = ConcurrentHashMap.newKeySet();

  /** The highest RocksDB sequence number that any reader may have seen. */
  private final AtomicLong visibleSequence;

  private volatile AppliedStateRow appliedRow;
  private volatile boolean isClosing;
  private int cacheUserCount;

  RocksStateStore(
      Function<String, Path> pathResolver,
      RocksDB database,
      RocksOptions options,
      AppliedStateRow appliedRow,
      RowCache cache,
      StoreListener listener) {
    this.pathResolver = pathResolver;
    this.database = database;
    this.options = options;
    this.appliedRow = appliedRow;
    source = new RowSource(database, cache, new GapIndex(database), new ReadWatchdog());
    writer = new BatchWriter(database);
    this.listener = listener;
    digests = new DigestRegistry(database, this, listener);
    optionsUpdater = new OptionsUpdater(database, writer::checkWritable);
    tuner = new WriteRateTuner(database, options.getPacer(), optionsUpdater, options.getMemory());
    visibleSequence = new AtomicLong(database.getLatestSequenceNumber());
    compactor = new StoreCompactor(database, this, tuner.getBlobCollection(), digests, listener);
  }

  StoreCompactor getCompactor() {
    return compactor;
  }

  /** From here on, only {@link #close} may close the database. */
  void startCompactor() throws RocksDBException {
    compactor.start();
  }

  @Override
  public AppliedState getAppliedState() {
    return appliedRow.state();
  }

  @Override
  public LogIndex getAppliedIndex() {
    return getAppliedState().position().index();
  }

  @Override
  public void apply(List<LogEntry> entries) throws IOException {
    List<LogEntry> batch = new ArrayList<>();
    int batchBytes = 0;
    for (LogEntry entry : entries) {
      // A call that failed for lack of space may have applied its first entries.
      if (!entry.index().isAfter(getAppliedIndex())) {
        continue;
      }
      batch.add(entry);
      batchBytes += entry.estimateByteCount();
      boolean isMarker = hasKind(entry, EntryPayload.KIND_DIGEST_MARKER);
      if (isMarker || batchBytes >= TARGET_BATCH_BYTES || batch.size() >= MAX_BATCH_ENTRY_COUNT) {
        applyBatch(batch, isMarker);
        batch.clear();
        batchBytes = 0;
      }
    }
    if (!batch.isEmpty()) {
      applyBatch(batch, false);
    }
  }

  private void applyBatch(List<LogEntry> entries, boolean endsWithMarker) throws IOException {
    AppliedStateRow nextRow = appliedRow.advance(entries);
    byte[] encoded = encodeBatch(entries, nextRow.createChanges(appliedRow));
    // Precedes the write, after which a flush may let the log be compacted.
    stagingSpans.recordChanges(
        new ChangeReader(encoded, BATCH_HEADER_SIZE),
        entries.getFirst().index(),
        entries.getLast().index());
    try {
      compactor.recordWrite(encoded.length);
      source.writeBatch(writer, encoded, BATCH_HEADER_SIZE);
      publishSequence(database.getLatestSequenceNumber());
      compactor.recordRangeDeletions(new ChangeReader(encoded, BATCH_HEADER_SIZE));
    } catch (RocksDBException failure) {
      throw RocksFailures.translateWriteFailure(failure);
    }
    if (endsWithMarker) {
      digests.addMarker(nextRow.state().position().index());
    }
    boolean isGroupUpdated = false;
    for (LogEntry entry : entries) {
      isGroupUpdated |= hasKind(entry, EntryPayload.KIND_GROUP_UPDATE);
    }
    if (isGroupUpdated && !nextRow.format().equals(appliedRow.format())) {
      // The next start then validates its configuration before it joins the group.
      requestFlush();
    }
    validateRows(isGroupUpdated);
    if (isGroupUpdated && listener.needsFlushAfterGroupUpdate()) {
      requestFlush();
    }
    listener.onEntriesWritten(entries);
    appliedRow = nextRow;
    listener.onApplied();
    try {
      tuner.recordWrite(encoded.length);
    } catch (RocksDBException failure) {
      throw RocksFailures.translate(failure);
    }
  }

  void validateRows(boolean isGroupStateNew) throws IOException {
    try {
      listener.validateRows(getLatestRows(), isGroupStateNew);
    } catch (StoreException failure) {
      throw (IOException) requireNonNull(failure.getCause());
    }
  }

  /** Sets the format of an empty store that no group replicates. */
  void initializeFormat(GroupFormat format) throws RocksDBException {
    appliedRow = new AppliedStateRow(format, AppliedState.EMPTY);
    RowChange change = appliedRow.createChange();
    try (WriteBatch batch = new WriteBatch()) {
      batch.put(change.key().bytes(), change.operand());
      writer.writeBatch(batch);
    }
    publishSequence(database.getLatestSequenceNumber());
  }

  public GroupFormat getFormat() {
    return appliedRow.format();
  }

  private static byte[] encodeBatch(List<LogEntry> entries, List<RowChange> lastChanges)
      throws IOException {
    List<byte[]> payloads = new ArrayList<>(entries.size());
    int length = BATCH_HEADER_SIZE;
    for (RowChange change : lastChanges) {
      length += change.getEncodedSize();
    }
    int changeCount = lastChanges.size();
    for (LogEntry entry : entries) {
      if (entry instanceof DataEntry data
          && (hasKind(data, EntryPayload.KIND_CHANGES)
              || hasKind(data, EntryPayload.KIND_GROUP_UPDATE))) {
        payloads.add(data.payload());
        length += data.payload().length - EntryPayload.CHANGES_OFFSET;
        changeCount += EntryPayload.readChangeCount(data.payload());
      }
    }
    ByteBuffer batch = ByteBuffer.allocate(length).order(ByteOrder.LITTLE_ENDIAN);
    batch.putLong(0).putInt(changeCount);
    for (byte[] payload : payloads) {
      batch.put(payload, EntryPayload.CHANGES_OFFSET, payload.length - EntryPayload.CHANGES_OFFSET);
    }
    lastChanges.forEach(change -> change.encode(batch));
    return batch.array();
  }

  private static boolean hasKind(LogEntry entry, byte kind) throws IOException {
    return entry instanceof DataEntry data
        && data.payload().length > 0
        && EntryPayload.readKind(data.payload()) == kind;
  }

  private void publishSequence(long sequence) {
    if (sequence > visibleSequence.get()) {
      visibleSequence.accumulateAndGet(sequence, Math::max);
    }
  }

  @Override
  public synchronized void retainCache() {
    if (cacheUserCount++ == 0) {
      resetCache(true);
    }
  }

  @Override
  public synchronized void releaseCache() {
    if (--cacheUserCount == 0) {
      resetCache(false);
    }
  }

  private void resetCache(boolean isEnabled) {
    source.cache().reset(isEnabled);
    source.gaps().clear();
  }

  @Override
  public RowReader getCachedRows() {
    return new CachedRows(source.cache(), visibleSequence.get());
  }

  /** Returns a reader each of whose reads sees the latest state. The caller holds a lease. */
  public RowReader getLatestRows() {
    return new RowReader() {
      @Override
      public byte @Nullable [] getValue(RowKey key) {
        return source.readValue(latestOptions, key, visibleSequence.get());
      }

      @Override
      public RowCursor openCursor(RowRange range, ScanOrder order) {
        return source.openCursor(null, range, order);
      }

      @Override
      public RowReader pinRows(List<RowRange> ranges, SnapshotPin pin) {
        return pin.pinSnapshot(RocksStateStore.this::takeSnapshot);
      }
    };
  }

  @Override
  public @Nullable RowView tryOpenResidentRows() {
    StoreLease lease = tryLease();
    return lease == null
        ? null
        : new ResidentRows(
            source, residentOptions, visibleSequence::get, this::takeSnapshot, lease);
  }

  @Override
  public @Nullable RowSnapshot tryOpenSnapshot() {
    StoreLease lease = tryLease();
    if (lease == null) {
      return null;
    }
    RowSnapshot snapshot = new RowSnapshot(source, takeSnapshot(), lease);
    // The snapshot may include a write that the apply thread has yet to publish. A later read from
    // the cache must not see an older state.
    publishSequence(snapshot.getSequence());
    return snapshot;
  }

  private SharedSnapshot takeSnapshot() {
    return new SharedSnapshot(this, database, openSnapshots);
  }

  /** Returns a lease, or null if the store is closed. */
  public @Nullable StoreLease tryLease() {
    long stamp = isClosing ? 0 : leases.tryReadLock();
    return stamp == 0 ? null : () -> leases.unlockRead(stamp);
  }

  /** Returns the digest at a marker, and starts to compute it at the first call. */
  public DigestStatus findDigest(LogIndex markerIndex) {
    return !isClosing && markerIndex.isAfter(getAppliedIndex())
        ? new DigestStatus.Pending()
        : digests.findDigest(markerIndex);
  }

  @Override
  public boolean isClosing() {
    return isClosing;
  }

  @Override
  public long measureBlockedReadNanos() {
    return source.watchdog().measureBlockedNanos(System.nanoTime());
  }

  @Override
  public LogIndex getFlushedIndex() throws IOException {
    try {
      return AppliedStateRow.read(database, flushedOptions).state().position().index();
    } catch (RocksDBException failure) {
      throw RocksFailures.translate(failure);
    }
  }

  @Override
  public LogIndex extendRetention(LogIndex firstIndex) {
    return stagingSpans.advanceTo(firstIndex);
  }

  @Override
  public long getSizeBytes() throws IOException {
    return getFileBytes() + readProperty("rocksdb.cur-size-all-mem-tables");
  }

  @Override
  public long getFileBytes() throws IOException {
    return readProperty("rocksdb.live-sst-files-size")
        + readProperty("rocksdb.live-blob-file-size");
  }

  /** Returns the most that flushing and compacting every table writes. The caller holds a lease. */
  public long estimateCompactionBytes() throws IOException {
    // The rows of a memtable are written by its flush, and again by the compaction.
    return readProperty("rocksdb.live-sst-files-size")
        + 2 * readProperty("rocksdb.cur-size-all-mem-tables");
  }

  /** Returns about how many bytes {@code range} takes, without blobs. The caller holds a lease. */
  public long estimateRangeBytes(RowRange range) {
    try (Slice start = new Slice(range.start().bytes());
        Slice end = new Slice(range.end().bytes())) {
      return database
          .getApproximateSizes(
              List.of(new Range(start, end)),
              SizeApproximationFlag.INCLUDE_FILES,
              SizeApproximationFlag.INCLUDE_MEMTABLES)[0];
    }
  }

  /**
   * Returns about how many bytes the rows that {@code filter} accepts have in blob files. It reads
   * a sample of those files. The caller holds a lease.
   */
  public long estimateBlobBytes(Predicate<RowKey> filter) {
    try {
      return new BlobSampler(database).estimateLiveBytes(BLOB_SAMPLE_COUNT, filter);
    } catch (RocksDBException failure) {
      throw RocksFailures.translateUnchecked(failure);
    }
  }

  private long readProperty(String name) throws IOException {
    try {
      return database.getLongProperty(name);
    } catch (RocksDBException failure) {
      throw RocksFailures.translate(failure);
    }
  }

  /** See {@link OptionsUpdater#resumeDeletions}. */
  void resumeDeletions() throws RocksDBException {
    optionsUpdater.resumeDeletions();
  }

  @Override
  public void requestFlush() throws IOException {
    try (FlushOptions flushOptions =
        new FlushOptions().setWaitForFlush(false).setAllowWriteStall(true)) {
      // Requests repeat until the flush ends. Each would seal a memtable, until writes stop.
      if (database.getLongProperty("rocksdb.num-immutable-mem-table") == 0) {
        writer.checkWritable();
        database.flush(flushOptions);
      }
    } catch (RocksDBException failure) {
      // RocksDB rejects the request while it has stopped writes for a compaction backlog.
      if (failure.getStatus() == null || failure.getStatus().getCode() != Status.Code.TryAgain) {
        throw RocksFailures.translate(failure);
      }
    }
  }

  @Override
  public void checkpoint(String directory) throws IOException {
    CurrentFileVerifier.verifyFile(Path.of(database.getName()));
    try (Checkpoint checkpoint = Checkpoint.create(database)) {
      writer.checkWritable();
      checkpoint.createCheckpoint(pathResolver.apply(directory).toString());
    } catch (RocksDBException failure) {
      throw RocksFailures.translate(failure);
    }
  }

  /** Waits for all leases, and closes. RocksDB flushes first, if it can, to shorten the replay. */
  @Override
  public void close() {
    if (isClosing) {
      return;
    }
    isClosing = true;
    compactor.cancel();
    listener.onClosing();
    options.getPacer().suspendPacing();
    // Flushes, and then aborts a compaction of single files, which has no other cancellation.
    database.cancelAllBackgroundWork(false);
    // Never unlocked, so that no further lease is granted.
    var _ = leases.writeLock();
    digests.releaseUnusedSnapshots(true);
    openSnapshots.forEach(SharedSnapshot::free);
    database.close();
    writer.close();
    latestOptions.close();
    residentOptions.close();
    flushedOptions.close();
    compactor.close();
    options.close();
  }
}

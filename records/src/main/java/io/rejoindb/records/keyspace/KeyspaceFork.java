package io.rejoindb.records.keyspace;

import static java.util.Objects.requireNonNull;

import io.rejoindb.consensus.model.AgreedTime;
import io.rejoindb.records.row.LargeValue;
import io.rejoindb.resp.search.IndexCatalog;
import io.rejoindb.store.RowReader;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A private copy of the keyspace, in which a worker executes requests against a snapshot. The
 * writer's thread creates it, hands it to the worker, and may merge it once it has got it back.
 */
public final class KeyspaceFork {
  /** The slots whose records the fork may read or change. */
  final BitSet slots;

  /** Those of {@link #slots} whose values matter. The fork only lists or flushes the others. */
  BitSet valueSlots;

  /** Whether the fork depends on which keys exist, and on their types and expiry times. */
  boolean listsKeys;

  /** Whether something on which the fork depends has changed. Only the writer's thread sets it. */
  private volatile boolean hasConflict;

  /** Whether a change of ownership is a conflict for any slot. */
  boolean requiresUnchangedOwnership;

  private final long baseVersion;
  private final long maxVersion;
  private final long clockMillis;
  private final AgreedTime time;
  private final TokenPolicy tokenPolicy;
  private final RetainedGenerations retainedGenerations;
  private final OwnershipCache ownershipCache;
  private final CreationLog.@Nullable Copy creationCounts;
  private final List<ChunkWriter.StagedValue> stagedValues;
  private final List<RecordListener> listeners;
  private final IndexCatalog indexCatalog;
  private @Nullable ForkWriter writer;
  private long baseKeyCount;
  private long missedKeyCount;
  private long leadMillis;

  /** A fork without {@code creationCounts} is a dry run. */
  KeyspaceFork(
      KeyspaceWriter parent,
      BitSet slots,
      long versionCount,
      CreationLog.@Nullable Copy creationCounts,
      List<ChunkWriter.StagedValue> stagedValues) {
    this.slots = slots;
    valueSlots = slots;
    this.creationCounts = creationCounts;
    this.stagedValues = stagedValues;
    baseVersion = parent.getMetadata().lastVersion;
    maxVersion = baseVersion + versionCount;
    clockMillis = parent.getMetadata().clockMillis;
    time = parent.getTime();
    ownershipCache = parent.ownershipCache;
    listeners = parent.getRecords().listeners;
    indexCatalog = parent.indexCatalog;
    tokenPolicy = parent.getTokens().getPolicy();
    retainedGenerations = parent.getTokens().getRetainedGenerations();
  }

  /** Makes the fork run {@code millis} after the logged clock, and unusable before that time. */
  public void advanceClock(long millis) {
    leadMillis = millis;
  }

  /** Returns the time at which the fork runs, unless its snapshot has a later one. */
  public long getClockMillis() {
    return clockMillis + leadMillis;
  }

  /** Ignores changes of records outside {@code valueSlots}, unless they affect a listing. */
  public void limitConflicts(BitSet valueSlots, boolean listsKeys) {
    this.valueSlots = valueSlots;
    this.listsKeys = listsKeys;
  }

  void recordConflictIf(boolean isConflict) {
    if (isConflict) {
      hasConflict = true;
    }
  }

  public boolean hasConflict() {
    return hasConflict;
  }

  /** Returns whether the running fork has effects so far. Only for its worker. */
  public boolean hasEffects() {
    return writer != null && writer.overlay.getOpenBytes() > 0;
  }

  public void requireUnchangedOwnership() {
    requiresUnchangedOwnership = true;
  }

  /** Returns by how much other requests had changed the key count when the fork was merged. */
  public long getMissedKeyCount() {
    return missedKeyCount;
  }

  /** Returns how many versions the finished fork has used. */
  public long getUsedVersionCount() {
    return requireNonNull(writer).getMetadata().countReservationUse(baseVersion);
  }

  /** Returns twice the fork's duration if a key that it saw has expired by then, and else 0. */
  long computeLeadMillis(long loggedClockMillis) {
    return requireNonNull(writer).earliestLiveExpiryTime <= loggedClockMillis
        ? 2 * (loggedClockMillis - clockMillis)
        : 0;
  }

  /** Returns the fork's writer. It may block on the disk. */
  public KeyspaceWriter openWriter(RowReader snapshot) {
    ForkWriter opened =
        new ForkWriter(snapshot, tokenPolicy, ownershipCache, creationCounts == null);
    opened.getTokens().setRetainedGenerations(retainedGenerations);
    KeyspaceMetadata metadata = opened.getMetadata();
    baseKeyCount = metadata.keyCount;
    if (opened.isDryRun()) {
      // The snapshot may be older or newer than the writer was, and a new id must be unused in it.
      metadata.lastVersion = Math.max(metadata.lastVersion, baseVersion);
      metadata.clockMillis = Math.max(metadata.clockMillis, clockMillis);
      opened.getTokens().skipStoredRuns();
    } else {
      // Past its reservation a fork cannot be merged, but its ids must be unused in the snapshot.
      metadata.enterReservation(baseVersion, maxVersion);
      if (leadMillis > 0) {
        metadata.clockMillis = Math.max(metadata.clockMillis, getClockMillis());
      }
    }
    AgreedTime forkTime =
        new AgreedTime(metadata.clockMillis, Math.max(time.currentMillis(), metadata.clockMillis));
    // The lower bound is the logged clock, so only the writer's time shows whether clocks agree.
    boolean isExact = opened.isDryRun() || time.isExact();
    opened.time = new ReadTime(() -> forkTime, _ -> isExact);
    opened.getTokens().withholdResults();
    opened.getRecords().listeners = listeners;
    opened.indexCatalog = indexCatalog;
    opened.getChunks().adoptStagedValues(stagedValues);
    if (creationCounts != null) {
      opened.getCreationLog().adoptCopy(creationCounts);
    }
    writer = opened;
    return opened;
  }

  /**
   * Returns whether the fork must be merged. If not, it was a read of the snapshot, whose result
   * holds whatever has changed since.
   */
  public boolean needsMerge() {
    ForkWriter result = requireNonNull(writer);
    return leadMillis > 0
        || result.overlay.getOpenBytes() > 0
        || result.getTokens().hasWithheldResults()
        || result.getCreationLog().wasQueried();
  }

  /** Returns the large values that the fork stored, or none if all of them were staged. */
  public List<LargeValue> listValuesToStage() {
    ForkWriter result = requireNonNull(writer);
    return needsMerge()
        ? result.getChunks().listValuesToStage(result.getRemainingWriteBytes())
        : List.of();
  }

  /**
   * Adds the fork's effects to the current request of {@code parent}, unless executing the request
   * there could give another result.
   */
  boolean tryMergeInto(KeyspaceWriter parent) {
    ForkWriter result = requireNonNull(writer);
    KeyspaceMetadata metadata = parent.getMetadata();
    boolean changesCatalog = result.indexCatalog.isLaterThan(indexCatalog);
    if (hasConflict
        || (changesCatalog && result.getOwnership().revision() != parent.getOwnership().revision())
        || (result.getMetadata().lastVersion > maxVersion && result.overlay.getOpenBytes() > 0)
        || Math.max(clockMillis, result.getMetadata().clockMillis) > metadata.clockMillis
        || result.earliestLiveExpiryTime <= metadata.clockMillis
        || !parent.getTokens().tryAddWithheldResults(result.getTokens())) {
      return false;
    }
    parent.overlay.addOpenChanges(result.overlay);
    if (changesCatalog) {
      parent.adoptIndexCatalog(result.indexCatalog);
    }
    parent.expiryIndex.includeRowsOf(result.expiryIndex);
    parent.getChunks().mergeStagingState(result.getChunks());
    parent.getCreationLog().addCreations(result.getCreationLog());
    parent.getRemoteRows().addChangesOf(result.getRemoteRows());
    missedKeyCount = metadata.keyCount - baseKeyCount;
    metadata.keyCount =
        result.getKeyCount() + (result.getRecords().hasFlushed ? 0 : missedKeyCount);
    return true;
  }
}

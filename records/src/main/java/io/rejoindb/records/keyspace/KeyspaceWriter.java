package io.rejoindb.records.keyspace;

import io.rejoindb.commands.syntax.CommandException;
import io.rejoindb.config.GroupSettings;
import io.rejoindb.config.SlotOwnership;
import io.rejoindb.config.SlotRange;
import io.rejoindb.config.SlotSet;
import io.rejoindb.consensus.model.AgreedTime;
import io.rejoindb.consensus.model.GroupFormat;
import io.rejoindb.consensus.model.History;
import io.rejoindb.consensus.model.Term;
import io.rejoindb.records.row.CollectionHeader;
import io.rejoindb.records.row.ElementKeys;
import io.rejoindb.records.row.Encoding;
import io.rejoindb.records.row.RecordLimits;
import io.rejoindb.records.row.RowKeys;
import io.rejoindb.records.row.StoredRecord;
import io.rejoindb.resp.Reply;
import io.rejoindb.store.RowFamily;
import io.rejoindb.store.RowKey;
import io.rejoindb.store.entry.EntryAnnotation;
import io.rejoindb.store.overlay.RowOverlay;
import io.rejoindb.store.state.GroupState;
import io.rejoindb.store.state.OwnershipRows;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Objects;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The leader's view of the keyspace during one serving session: it reads what earlier commands
 * wrote, and collects the effects of commands for the next log entry. Confined to one thread.
 */
public sealed class KeyspaceWriter extends KeyspaceReader permits ForkWriter {

  /** The agreed time may step forward, so no wait for an expiry is longer than this. */
  private static final long MAX_EXPIRY_WAIT_MILLIS = 1000;

  final RowOverlay overlay;
  final ExpiryIndex expiryIndex;

  private final KeyspaceMetadata metadata;
  private final KeyspaceForks forks = new KeyspaceForks(this);
  private final TokenTable tokens;
  private final TokenClock tokenClock = new TokenClock();
  private final ChunkWriter chunks;

  private GroupState groupState;
  private boolean isMigrating;

  /** In a fork, whether its request has deleted all records. */
  boolean hasFlushed;

  private boolean startsHistory;
  private SlotOwnership ownership;
  private @Nullable Term unloggedTerm;
  private Timeline timeline = new Timeline(List.of(), EntryMark.NONE);
  private long writerId;

  /** Undoes what the current request has changed outside the overlay, latest first. */
  private final Deque<Runnable> undoActions = new ArrayDeque<>();

  private final CreationLog creationLog = new CreationLog(undoActions::push);
  private boolean hasWriteLimit = true;
  private long requestStartBytes;
  private long requestSavepoint;
  private long innermostSavepoint;
  private long requestStartKeyCount;
  private long requestStartTokenBytes;

  /** Creates the writer of a session in {@code history}. */
  public KeyspaceWriter(RowOverlay overlay, History history, TokenPolicy tokenPolicy) {
    this(overlay, tokenPolicy, new OwnershipCache());
    startsHistory = VersionEpochs.enterHistory(history, overlay, metadata);
    isMigrating = LegacyFormat.isMigrating(overlay);
    timeline = Timeline.read(overlay);

    tokens.startSession();
  }

  KeyspaceWriter(RowOverlay overlay, TokenPolicy tokenPolicy, OwnershipCache ownershipCache) {
    super(overlay, new ReadTime(() -> null), ownershipCache);
    this.ownership = ownershipCache.readOwnership(overlay);
    this.overlay = overlay;
    this.metadata = KeyspaceMetadata.read(overlay);
    this.expiryIndex = new ExpiryIndex(overlay);
    this.tokens = new TokenTable(overlay, metadata, tokenPolicy, undoActions::push);
    this.chunks = new ChunkWriter(overlay, metadata, this::countWrittenBytes);
    this.groupState = GroupState.read(overlay);
    tokens.applySettings(groupState.settings());
  }

  /** Starts the versions of {@code term}. That alone needs no entry. */
  public void enterTerm(Term term) {
    VersionEpochs.enterTerm(term, overlay, metadata);
    unloggedTerm = term;
  }

  /** Sets the {@link EntryMark#writerId} of the session's entries. */
  public void setWriterId(long writerId) {
    this.writerId = writerId;
  }

  /** Returns the timeline up to the last sealed entry. */
  public Timeline getTimeline() {
    return timeline;
  }

  /**
   * Starts a log entry, whose commands all run at one time.
   *
   * @param elapsedMillis the monotonic time since this session's previous entry
   * @return false if no command may run in this entry, because the logged clock is ahead of {@code
   *     entryTime}. It goes back once such entries have deleted the keys that it declared expired.
   */
  public boolean beginEntry(AgreedTime entryTime, long elapsedMillis) {
    time = new ReadTime(() -> entryTime);
    metadata.upperBoundMillis = entryTime.isExact() ? 0 : entryTime.currentMillis();
    long tokenGeneration = metadata.tokenGeneration;
    tokens.advanceTime(tokenClock.advanceTime(entryTime, elapsedMillis));
    if (metadata.tokenGeneration != tokenGeneration) {
      tokenClock.restartAt(entryTime);
    }
    if (metadata.clockMillis <= entryTime.currentMillis()) {
      metadata.clockMillis = Math.max(metadata.clockMillis, entryTime.reachedMillis());
    } else if (expiryIndex.getEarliestTime() > metadata.clockMillis) {
      metadata.clockMillis = entryTime.reachedMillis();
    } else {
      return false;
    }
    return true;
  }

  /** Ends the log entry and returns its payload. */
  public byte[] sealEntry() {
    tokens.writePendingRows();
    if (unloggedTerm != null) {
      VersionEpochs.writeTerm(unloggedTerm, overlay);
      unloggedTerm = null;
    }
    timeline = timeline.addEntry(writerId, overlay);
    metadata.mark = timeline.last();
    overlay.putRow(RowKeys.METADATA, metadata.encode());
    return overlay.sealEntry(getFormat());
  }

  /** Returns the format of the open entry, which follows every entry sealed so far. */
  public GroupFormat getFormat() {
    return groupState.format();
  }

  /**
   * Raises a new group, or one that a release before 0.2.0 has written, to the earliest format that
   * this build writes. It must precede the session's first command.
   *
   * @param configuredSettings become the group's settings if it has none
   */
  public void raiseEarlierFormat(GroupSettings configuredSettings) {
    if (!getFormat().isAtLeast(GroupFormat.EARLIEST_WRITTEN)) {
      updateGroupState(
          new GroupState(
              GroupFormat.EARLIEST_WRITTEN,
              Objects.requireNonNullElse(groupState.settings(), configuredSettings)));
    }
  }

  /** Changes the group's format and settings. The open entry must have no command yet. */
  public void updateGroupState(GroupState requested) {
    forks.recordChangeOfAllSlots();
    if (!getFormat().isAtLeast(GroupFormat.SLOT_TAGS) && LegacyFormat.hasUntaggedChunk(overlay)) {
      LegacyFormat.startMigration(overlay);
      isMigrating = true;
    }
    groupState = groupState.writeUpdate(requested, overlay);

    tokens.applySettings(groupState.settings());
  }

  /** Returns whether the session's first entry is the first of a recovered or restored history. */
  public boolean startsHistory() {
    return startsHistory;
  }

  /** Returns the ownership in the open entry. */
  @Override
  public SlotOwnership getOwnership() {
    return ownership;
  }

  /** Changes the ownership of {@code changedSlots}, or their move. No rollback may follow. */
  public void setOwnership(SlotOwnership updated, SlotSet changedSlots) {
    OwnershipRows.writeOwnership(overlay, updated);
    ownership = updated;
    forks.recordChangeOfSlots(changedSlots.toBits());
    expiryIndex.includeSkippedRows();
  }

  /**
   * Sets the slots that the group owns before its first move. Without settings, no row has them.
   */
  public void setInitialSlots(List<SlotRange> slots) {
    if (ownership.revision() == 0) {
      ownership = SlotOwnership.createInitial(slots);
    }
  }

  /** Returns whether rows of an earlier format may be left for {@link #advanceMigration}. */
  public boolean isMigrating() {
    return isMigrating;
  }

  /** Takes a bounded step of the migration, as a request. It may be repeated after a rollback. */
  public void advanceMigration() {
    isMigrating = LegacyFormat.advanceMigration(overlay);
  }

  @Override
  public void beginRequest(@Nullable ReplyResources replyResources) {
    super.beginRequest(replyResources);
    overlay.beginTransaction();
    hasWriteLimit = true;
    requestStartBytes = overlay.getOpenBytes();
    requestSavepoint = overlay.createSavepoint();
    innermostSavepoint = requestSavepoint;
    requestStartKeyCount = metadata.keyCount;
    requestStartTokenBytes = metadata.tokenGenerationBytes;
    undoActions.clear();
  }

  /** Discards all effects of the current request, its tokens too, so that it can run again. */
  public void rollBackRequest() {
    overlay.rollBack(requestSavepoint);
    metadata.keyCount = requestStartKeyCount;
    metadata.tokenGenerationBytes = requestStartTokenBytes;
    undoChangesAfter(0);
  }

  private void undoChangesAfter(int undoActionCount) {
    while (undoActions.size() > undoActionCount) {
      undoActions.pop().run();
    }
  }

  /** Makes the request's further changes a transaction of their own in the change feed. */
  public void beginTransaction() {
    overlay.beginTransaction();
  }

  /** Returns how much of the limit on written bytes the current request has used. */
  public long getWrittenBytes() {
    return overlay.getOpenBytes() - requestStartBytes;
  }

  /** Runs {@code action}, and discards its effects if it throws a {@link CommandException}. */
  public Reply runAtomically(Supplier<Reply> action) {
    long enclosingSavepoint = innermostSavepoint;
    long savepoint = overlay.createSavepoint();
    long keyCount = metadata.keyCount;
    long startBytes = requestStartBytes;
    long tokenBytes = metadata.tokenGenerationBytes;
    int undoActionCount = undoActions.size();
    innermostSavepoint = savepoint;
    try {
      Reply reply = action.get();
      overlay.releaseSavepoint(savepoint, enclosingSavepoint);
      return reply;
    } catch (CommandException failure) {
      overlay.rollBack(savepoint);
      metadata.keyCount = keyCount;
      metadata.tokenGenerationBytes = tokenBytes;
      requestStartBytes = startBytes;
      undoChangesAfter(undoActionCount);
      throw failure;
    } finally {
      innermostSavepoint = enclosingSavepoint;
    }
  }

  /**
   * Deletes the record of {@code key} if it has expired, as a request of its own. The limit on
   * written bytes does not apply: no smaller request could delete the record.
   */
  public void deleteIfExpired(byte[] key) {
    hasWriteLimit = false;
    runCommand(true, () -> Reply.integer(getVersion(key)));
  }

  /** Counts data that the request is about to store, and throws if it would write too much. */
  public void countWrittenBytes(int length) {
    requestStartBytes -= length;
    checkRoomFor(0);
  }

  /** Returns whether requests run only to find the rows that they read. */
  public boolean isDryRun() {
    return false;
  }

  public KeyspaceForks getForks() {
    return forks;
  }

  public TokenTable getTokens() {
    return tokens;
  }

  public ChunkWriter getChunks() {
    return chunks;
  }

  public CreationLog getCreationLog() {
    return creationLog;
  }

  /** Moves {@code source} to {@code key}, which is in the same slot and has no record. */
  public void renameRecord(StoredRecord source, byte[] key) {
    if (source.hasValueId()) {
      overlay.addAnnotation(
          new EntryAnnotation(EntryAnnotation.Kind.RENAMED, source.getValueId(), source.getKey()));
    }
    deleteRecordRow(source);
    putRecordRow(
        RowKeys.forRecord(key),
        null,
        source.getEncoding(),
        source.getExpiryTime(),
        source.copyBody());
  }

  /** Deletes the rows of a collection whose record is about to be replaced. */
  public void deleteElementRows(CollectionHeader header, ElementKeys keys) {
    DependentRows.deleteElements(this, header, keys);
  }

  /** Deletes the rows of the value of {@code record}, if any, which is about to be replaced. */
  public void deleteDependentRows(@Nullable StoredRecord record) {
    if (record != null) {
      DependentRows.deleteRows(this, record);
    }
  }

  /** Sets or removes the expiry time. A time in the past deletes the record. */
  public void setExpiryTime(StoredRecord record, long expiryTime) {
    if (isInPast(expiryTime)) {
      deleteRecord(record);
    } else {
      putRecordRow(record.rowKey(), record, record.getEncoding(), expiryTime, record.copyBody());
    }
  }

  /** Deletes {@code record} unless it is null, and returns whether it did. */
  public boolean deleteRecord(@Nullable StoredRecord record) {
    if (record == null) {
      return false;
    }
    DependentRows.deleteRows(this, record);
    deleteRecordRow(record);
    return true;
  }

  /** Is refused during a move, because the moving keys could escape a flush of both groups. */
  public void deleteAllRecords() {
    if (!ownership.moves().isEmpty()) {
      throw new CommandException(
          "NOTAPPLIED this group is moving slots; flush it once the moves have finished");
    }
    if (needsFlush()) {
      overlay.deleteFamily(RowFamily.RECORD);
      overlay.deleteFamily(RowFamily.FIELD);
      overlay.deleteFamily(RowFamily.CHUNKED_FIELD);
      overlay.deleteFamily(RowFamily.RANK_NODE);
      overlay.deleteFamily(RowFamily.EXPIRY);
      chunks.deleteAllValues();
      WatchStamps.recordFlush(overlay, metadata.allocateVersion());
      metadata.keyCount = 0;
      hasFlushed = true;
      undoActions.push(() -> hasFlushed = false);
      forks.recordChangeOfAllSlots();
    }
  }

  /** Returns for how long, at least, {@link #findExpiredKeys} finds nothing. */
  public long getMillisUntilNextExpiry(AgreedTime now) {
    long earliestTime = expiryIndex.getEarliestTime();
    return earliestTime <= metadata.clockMillis && now.reachedMillis() < metadata.clockMillis
        ? Integer.MIN_VALUE
        : Math.min(earliestTime - now.reachedMillis(), MAX_EXPIRY_WAIT_MILLIS);
  }

  /** Returns the first keys that expire by {@code timeMillis}, for {@link #deleteIfExpired}. */
  public List<byte[]> findExpiredKeys(long timeMillis) {
    return expiryIndex.findExpiredKeys(timeMillis, ownership);
  }

  @Override
  KeyspaceMetadata getMetadata() {
    return metadata;
  }

  @Override
  void discardExpired(StoredRecord record) {
    deleteRecord(record);
  }

  @Override
  public boolean tryCountCopy(RowKey key, int length) {
    return overlay.tryCountCopy(key, length);
  }

  /** The entry's own clock decides what has expired. */
  @Override
  void checkExpiriesAreLogged() {}

  boolean needsFlush() {
    return metadata.keyCount > 0;
  }

  /** Returns the id of a collection that the current request creates. */
  public long allocateValueId() {
    long id = metadata.allocateVersion();
    overlay.addAnnotation(new EntryAnnotation(EntryAnnotation.Kind.CREATED, id));
    return id;
  }

  public void putRecordRow(
      RowKey rowKey, @Nullable StoredRecord current, byte encoding, long expiryTime, byte[] body) {
    forks.recordChange(
        rowKey,
        current == null
            || current.getExpiryTime() != expiryTime
            || current.getTypeId() != Encoding.decode(encoding).typeId());
    long version = metadata.allocateVersion();
    if (current == null) {
      metadata.keyCount++;
      creationLog.recordCreation(rowKey);
    }
    expiryIndex.updateRow(
        rowKey, current == null ? StoredRecord.NO_EXPIRY : current.getExpiryTime(), expiryTime);
    putRow(rowKey, StoredRecord.encodeRow(encoding, version, expiryTime, body));
  }

  public void deleteRecordRow(StoredRecord record) {
    forks.recordChange(record.rowKey(), true);
    metadata.keyCount--;
    expiryIndex.updateRow(record.rowKey(), record.getExpiryTime(), StoredRecord.NO_EXPIRY);
    EntryAnnotation.Kind cause =
        isInPast(record.getExpiryTime())
            ? EntryAnnotation.Kind.EXPIRED
            : EntryAnnotation.Kind.DELETED;
    // That row does not count against the request's limit.
    requestStartBytes -= overlay.getOpenBytes();
    WatchStamps.recordDeletion(overlay, record);
    requestStartBytes += overlay.getOpenBytes();
    overlay.addAnnotation(new EntryAnnotation(cause, record.getVersion()));
    deleteRow(record.rowKey());
  }

  public void putRow(RowKey key, byte[] value) {
    overlay.putRow(key, value);
    checkRoomFor(0);
  }

  public void deleteRow(RowKey key) {
    overlay.deleteRow(key);
    checkRoomFor(0);
  }

  /** Returns how many more bytes the current request may write. */
  long getRemainingWriteBytes() {
    return hasWriteLimit ? RecordLimits.MAX_WRITTEN_BYTES - getWrittenBytes() : Long.MAX_VALUE;
  }

  /** Throws if the current request may not write {@code byteCount} more bytes. */
  public void checkRoomFor(long byteCount) {
    if (getRemainingWriteBytes() < byteCount) {
      throw RecordLimits.createWriteLimitError();
    }
  }

  public boolean isInPast(long expiryTime) {
    return expiryTime != StoredRecord.NO_EXPIRY && expiryTime <= metadata.clockMillis;
  }
}

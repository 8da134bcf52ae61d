package io.rejoindb.records.keyspace;

import io.rejoindb.commands.syntax.CommandException;
import io.rejoindb.config.SlotOwnership;
import io.rejoindb.config.SlotRange;
import io.rejoindb.config.SlotSet;
import io.rejoindb.consensus.model.GroupFormat;
import io.rejoindb.consensus.model.History;
import io.rejoindb.records.row.RecordLimits;
import io.rejoindb.records.row.StoredRecord;
import io.rejoindb.resp.Reply;
import io.rejoindb.resp.search.IndexCatalog;
import io.rejoindb.store.RowCursor;
import io.rejoindb.store.RowFamily;
import io.rejoindb.store.RowKey;
import io.rejoindb.store.ScanOrder;
import io.rejoindb.store.entry.EntryAnnotation;
import io.rejoindb.store.overlay.RowOverlay;
import io.rejoindb.store.state.OwnershipRows;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The leader's view of the keyspace during one serving session: it reads what earlier commands
 * wrote, and collects the effects of commands for the next log entry. It makes each request atomic
 * and bounds what it writes; its components do the rest. Confined to one thread.
 */
public sealed class KeyspaceWriter extends KeyspaceReader permits ForkWriter {

  final RowOverlay overlay;
  private Reply.@Nullable SimpleError tokenError;
  final ExpiryIndex expiryIndex;

  private final KeyspaceMetadata metadata;
  private final KeyspaceForks forks = new KeyspaceForks(this);
  private final TokenTable tokens;
  private final ChunkWriter chunks;

  private final GroupStateWriter groupState;
  private final EntrySequence entries;
  private final RecordRows records;

  private boolean startsHistory;
  private SlotOwnership ownership;
  private final List<Runnable> indexObservers = new ArrayList<>();

  /** A fork has that of its parent. */
  IndexCatalog indexCatalog = IndexCatalog.EMPTY;

  /** Undoes what the current request has changed outside the overlay, latest first. */
  private final Deque<Runnable> undoActions = new ArrayDeque<>();

  private final CreationLog creationLog = new CreationLog(undoActions::push);
  private final RemoteRowChanges remoteRows = new RemoteRowChanges(undoActions::push);
  private boolean hasWriteLimit = true;
  private long requestStartBytes;
  private long requestStartVersion;
  private long exemptBytes;
  private long requestSavepoint;
  private long innermostSavepoint;
  private long requestStartKeyCount;
  private long requestStartTokenBytes;

  /** Creates the writer of a session in {@code history}. */
  public KeyspaceWriter(RowOverlay overlay, History history, TokenPolicy tokenPolicy) {
    this(overlay, tokenPolicy, new OwnershipCache());
    startsHistory = VersionEpochs.enterHistory(history, overlay, metadata);
    indexCatalog = CatalogRows.readCatalog(overlay);
    groupState.startSession();
    entries.startSession();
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
    this.groupState = new GroupStateWriter(this);
    this.entries = new EntrySequence(this);
    this.records = new RecordRows(this);
  }

  /** Returns the format of the open entry, which follows every entry sealed so far. */
  public GroupFormat getFormat() {
    return groupState.getFormat();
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
    if (!indexCatalog.definitions().isEmpty()) {
      indexObservers.forEach(Runnable::run);
    }
  }

  /** Returns the index definitions in the open entry. */
  @Override
  public IndexCatalog getIndexCatalog() {
    return indexCatalog;
  }

  /** Replaces the group's catalog if {@code catalog} is later. */
  public void mergeIndexCatalog(IndexCatalog catalog) {
    if (catalog.isLaterThan(indexCatalog)) {
      // A build in a new group would trail its first import, and refuse queries after the move.
      CatalogRows.replaceCatalog(overlay, indexCatalog, catalog, mayStoreRecords());
      adoptIndexCatalog(catalog);
    }
  }

  /** The key count omits the records that a move hides. */
  private boolean mayStoreRecords() {
    if (needsFlush()) {
      return true;
    }
    try (RowCursor rows = overlay.openCursor(RowFamily.RECORD.getRange(), ScanOrder.ASCENDING)) {
      return rows.advance();
    }
  }

  /** Takes {@code catalog}, whose rows the open entry has. Open forks are repeated. */
  void adoptIndexCatalog(IndexCatalog catalog) {
    IndexCatalog previous = indexCatalog;
    indexCatalog = catalog;
    undoActions.push(() -> indexCatalog = previous);
    forks.recordChangeOfAllSlots();
    indexObservers.forEach(Runnable::run);
  }

  /**
   * Runs {@code observer} after each change of the catalog, and of the ownership of a group with
   * indexes. It runs within the request, which may still be rolled back.
   */
  public void addIndexObserver(Runnable observer) {
    indexObservers.add(observer);
  }

  /**
   * Sets the slots that the group owns before its first move. Without settings, no row has them.
   */
  public void setInitialSlots(List<SlotRange> slots) {
    if (ownership.revision() == 0) {
      ownership = SlotOwnership.createInitial(slots);
    }
  }

  @Override
  public void beginRequest(@Nullable ReplyResources replyResources) {
    super.beginRequest(replyResources);
    overlay.beginTransaction();
    hasWriteLimit = true;
    requestStartBytes = overlay.getOpenBytes();
    requestStartVersion = metadata.lastVersion;
    exemptBytes = 0;
    requestSavepoint = overlay.createSavepoint();
    innermostSavepoint = requestSavepoint;
    requestStartKeyCount = metadata.keyCount;
    requestStartTokenBytes = metadata.tokenGenerationBytes;
    undoActions.clear();
    remoteRows.beginRequest();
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
    long startExemptBytes = exemptBytes;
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
      exemptBytes = startExemptBytes;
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
    disableWriteLimit();
    runCommand(true, () -> Reply.integer(getVersion(key)));
  }

  /** Is for a request of the leader's own, which must not fail. */
  void disableWriteLimit() {
    hasWriteLimit = false;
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

  public EntrySequence getEntries() {
    return entries;
  }

  public GroupStateWriter getGroupState() {
    return groupState;
  }

  public RecordRows getRecords() {
    return records;
  }

  public KeyspaceForks getForks() {
    return forks;
  }

  /** Records the stored reply of the token that has run last. */
  public void setTokenResult(Reply result) {
    tokenError = result instanceof Reply.SimpleError error ? error : null;
  }

  /**
   * Returns whether {@code reply} is the error of the last {@link #setTokenResult}, and forgets
   * that.
   */
  @SuppressWarnings("ReferenceEquality") // A refusal may have the same text.
  public boolean takeTokenError(Reply reply) {
    boolean isTokenError = reply == tokenError;
    tokenError = null;
    return isTokenError;
  }

  public TokenTable getTokens() {
    return tokens;
  }

  public ChunkWriter getChunks() {
    return chunks;
  }

  public RemoteRowChanges getRemoteRows() {
    return remoteRows;
  }

  public CreationLog getCreationLog() {
    return creationLog;
  }

  @Override
  KeyspaceMetadata getMetadata() {
    return metadata;
  }

  @Override
  void discardExpired(StoredRecord record) {
    records.deleteRecord(record);
  }

  @Override
  public boolean tryCountCopy(RowKey key, int length) {
    return overlay.tryCountCopy(key, length);
  }

  /** The entry's own clock decides what has expired. */
  @Override
  void checkExpiriesAreLogged() {}

  void addUndoAction(Runnable action) {
    undoActions.push(action);
  }

  /**
   * Lets the current request write {@code byteCount} more bytes for the deletion of {@code record},
   * unless it has written that itself, and up to {@link RecordLimits#MAX_EXEMPT_BYTES} in total.
   */
  void exemptFromWriteLimit(StoredRecord record, long byteCount) {
    if (record.getVersion() <= requestStartVersion) {
      long addedBytes = Math.min(byteCount, RecordLimits.MAX_EXEMPT_BYTES - exemptBytes);
      exemptBytes += addedBytes;
      requestStartBytes += addedBytes;
    }
  }

  long getInnermostSavepoint() {
    return innermostSavepoint;
  }

  boolean needsFlush() {
    return metadata.keyCount > 0;
  }

  public void putRow(RowKey key, byte[] value) {
    overlay.putRow(key, value);
    checkRoomFor(0);
  }

  public void addAnnotation(EntryAnnotation annotation) {
    overlay.addAnnotation(annotation);
    checkRoomFor(0);
  }

  public void deleteRow(RowKey key) {
    overlay.deleteRow(key);
    checkRoomFor(0);
  }

  public void deleteFamily(RowFamily family) {
    overlay.deleteFamily(family);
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

package io.rejoindb.records.keyspace;

import static java.util.Objects.requireNonNull;

import io.rejoindb.commands.reply.ReplySizes;
import io.rejoindb.commands.syntax.CommandException;
import io.rejoindb.config.SlotOwnership;
import io.rejoindb.config.SlotSet;
import io.rejoindb.consensus.model.AgreedTime;
import io.rejoindb.records.row.RecordLimits;
import io.rejoindb.records.row.RowKeys;
import io.rejoindb.records.row.StoredRecord;
import io.rejoindb.resp.Reply;
import io.rejoindb.resp.search.IndexCatalog;
import io.rejoindb.store.ConcatenatedCursor;
import io.rejoindb.store.RowCursor;
import io.rejoindb.store.RowFamily;
import io.rejoindb.store.RowKey;
import io.rejoindb.store.RowRange;
import io.rejoindb.store.RowReader;
import io.rejoindb.store.ScanOrder;
import io.rejoindb.store.SnapshotPin;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Reads records from one consistent state of the rows, and hides those that have expired. */
public class KeyspaceReader {
  /** Roughly the heap that a streamed part of a reply takes, without its keys. */
  private static final int STREAMED_PART_BYTES = 512;

  /** Once a reply has this size, its further values and elements are streamed. */
  private static final int MAX_INLINE_BYTES = 384 << 10;

  /** Stays reserved beyond each inlined part, so that the next one can at least be streamed. */
  private static final int HEADROOM_BYTES = 3 * STREAMED_PART_BYTES;

  /** The reservation of a command's arguments covers a reply of this size. */
  private static final int MAX_UNCOUNTED_BYTES = 128;

  final OwnershipCache ownershipCache;
  private final RowReader rows;
  private @Nullable SlotOwnership storedOwnership;
  private @Nullable KeyspaceMetadata storedMetadata;
  private long readBytes;
  private long streamedBytes;

  /** The part of the held bytes that the streamed parts of the reply need. */
  private long pinnedBytes;

  private boolean isInWriteCommand;
  private @Nullable ReplyResources resources;
  private boolean isStreamingDisabled;
  private boolean isInNestedCommand;
  private @Nullable RowKey expectedRecordKey;
  private final Map<Class<?>, Object> requestCaches = new HashMap<>();

  private boolean isSpaceShort;

  ReadTime time;

  public KeyspaceReader(RowReader rows, ReadTime time) {
    this(rows, time, new OwnershipCache());
  }

  public KeyspaceReader(RowReader rows, ReadTime time, OwnershipCache ownershipCache) {
    this.ownershipCache = ownershipCache;
    this.rows = rows;
    this.time = time;
  }

  /**
   * Starts counting against the size limits of one request.
   *
   * @param replyResources takes what the reply holds; if null, nothing is reserved or streamed
   */
  public void beginRequest(@Nullable ReplyResources replyResources) {
    readBytes = 0;
    streamedBytes = 0;
    pinnedBytes = 0;
    resources = replyResources;
    requestCaches.clear();
  }

  /** Returns whether the current request may only remove data. */
  public final boolean isSpaceShort() {
    return isSpaceShort;
  }

  public final void setSpaceShort(boolean isShort) {
    isSpaceShort = isShort;
  }

  /** Returns the instance of {@code type} that the commands of the current request share. */
  public final <T> T getRequestCache(Class<T> type, Supplier<T> factory) {
    return type.cast(requestCaches.computeIfAbsent(type, _ -> factory.get()));
  }

  /** Lets lookups of the key in {@code recordKey} reuse it, instead of computing the slot again. */
  public final void setExpectedRecordKey(@Nullable RowKey recordKey) {
    expectedRecordKey = recordKey;
  }

  /** Returns the size of the data that the current request has read, or roughly will stream. */
  public final long getReadBytes() {
    return readBytes + streamedBytes;
  }

  /**
   * Reserves memory for one element of {@code length} bytes that the reply is about to hold.
   *
   * @throws CommandException if the request has read too much
   * @throws MemoryShortageException if the memory is not available now
   */
  public final void countReadBytes(long length) {
    countDiscardedBytes(length + ReplySizes.ELEMENT_OVERHEAD_BYTES);
    if (resources != null) {
      resources.holdBytes(length + ReplySizes.ELEMENT_OVERHEAD_BYTES);
    }
  }

  /**
   * Returns the reply that {@code result} stores. Its command has run, so the read limits, whose
   * error denies any effect, do not apply. Only a transaction that already holds too much is
   * refused a further large reply.
   */
  public final Reply loadStoredReply(TokenResult result) {
    if (resources == null) {
      return result.decodeReply();
    }
    int encodedBytes = result.encodedReply().length;
    if (encodedBytes > MAX_UNCOUNTED_BYTES
        && resources.getHeldBytes() > RecordLimits.MAX_HELD_BYTES) {
      throw new CommandException(
          "UNKNOWNOUTCOME the token's command has run, but the transaction's replies exceed %d bytes; send the RJ.ONCE alone"
              .formatted(RecordLimits.MAX_HELD_BYTES));
    }
    resources.reserveBytes(encodedBytes);
    Reply reply = result.decodeReply(resources::reserveBytes);
    resources.holdBytesWithoutLimit(ReplySizes.estimateHeapBytes(reply));
    return reply;
  }

  /**
   * Counts computation that is not in proportion to the rows read; see {@link RowReader#countWork}.
   */
  public final void countWork(long byteCount) {
    rows.countWork(byteCount);
  }

  /**
   * Runs one command of the request. Afterwards only its reply, which a transaction keeps, counts
   * as held.
   *
   * @param isWrite whether a lookup deletes an expired record, so that the command can replace it
   */
  public final Reply runCommand(boolean isWrite, Supplier<Reply> command) {
    long startReplyBytes = getReplyBytes();
    boolean wasInWriteCommand = isInWriteCommand;
    isInWriteCommand = isWrite;
    try {
      Reply reply = command.get();
      if (resources != null) {
        countReplyBytes(startReplyBytes + ReplySizes.estimateHeapBytes(reply));
      }
      return reply;
    } catch (CommandException failure) {
      countReplyBytes(startReplyBytes);
      throw failure;
    } finally {
      isInWriteCommand = wasInWriteCommand;
    }
  }

  /** Returns a part of a reply, and counts what {@code builder} has not counted of it. */
  public final Reply buildReplyPart(Supplier<Reply> builder) {
    long startReplyBytes = getReplyBytes();
    Reply part = builder.get();
    long uncountedBytes = startReplyBytes + ReplySizes.estimateHeapBytes(part) - getReplyBytes();
    if (uncountedBytes > 0) {
      countReadBytes(Math.max(0, uncountedBytes - ReplySizes.ELEMENT_OVERHEAD_BYTES));
    }
    return part;
  }

  /** Returns the memory that the current request holds, without that of streamed parts. */
  private long getReplyBytes() {
    return resources == null ? 0 : resources.getHeldBytes() - pinnedBytes;
  }

  /** Makes {@code replyBytes} the result of {@link #getReplyBytes}, or nearly. */
  private void countReplyBytes(long replyBytes) {
    long uncountedBytes = replyBytes - getReplyBytes();
    if (uncountedBytes > MAX_UNCOUNTED_BYTES) {
      countReadBytes(uncountedBytes);
    } else if (uncountedBytes < 0) {
      requireNonNull(resources).releaseBytes(-uncountedBytes);
    }
  }

  /** Runs {@code commands}, which share the request's limits with others. */
  public final Reply runNested(Supplier<Reply> commands) {
    boolean wasNested = isInNestedCommand;
    isInNestedCommand = true;
    try {
      return commands.get();
    } finally {
      isInNestedCommand = wasNested;
    }
  }

  /** Returns whether the caller runs within {@link #runNested}. */
  public final boolean isInNestedCommand() {
    return isInNestedCommand;
  }

  /** Returns the reply of {@code command}, with no streamed part. */
  public final Reply runWithoutStreaming(Supplier<Reply> command) {
    boolean wasDisabled = isStreamingDisabled;
    isStreamingDisabled = true;
    try {
      return command.get();
    } finally {
      isStreamingDisabled = wasDisabled;
    }
  }

  /** Like {@link #runWithoutStreaming}, for a reply that the caller converts and then drops. */
  public final Reply runForTemporaryReply(Supplier<Reply> command) {
    long startReplyBytes = getReplyBytes();
    Reply reply = runWithoutStreaming(command);
    countReplyBytes(startReplyBytes);
    return reply;
  }

  /**
   * Reserves {@code byteCount} beyond what the request holds, until its reply is finished.
   *
   * @throws MemoryShortageException if the memory is not available now
   */
  public final void reserveMemory(long byteCount) {
    if (resources != null) {
      resources.reserveBytes(byteCount);
    }
  }

  public final AgreedTime getTime() {
    return time.getTime();
  }

  /** Like {@link #getTime}, but throws an {@link UncertainTimeException} if the clocks disagree. */
  public final AgreedTime getExactTime() {
    return time.getExactTime();
  }

  public final long getLoggedClockMillis() {
    return getMetadata().clockMillis;
  }

  /** Returns the ownership in the state that this reader sees. */
  public SlotOwnership getOwnership() {
    if (storedOwnership == null) {
      storedOwnership = ownershipCache.readOwnership(rows);
    }
    return storedOwnership;
  }

  /** Returns the index definitions in the state that this reader sees. */
  public IndexCatalog getIndexCatalog() {
    return CatalogRows.readCatalog(rows);
  }

  public final long getKeyCount() {
    return getMetadata().keyCount;
  }

  /** Returns the record of {@code key}, or null if there is none. Its size is not counted. */
  public final @Nullable StoredRecord findRecord(byte[] key) {
    return findRecordToReplace(getRecordKey(key));
  }

  /** Returns the version of {@code key}, or 0 if it does not exist. */
  public final long getVersion(byte[] key) {
    StoredRecord record = findRecord(key);
    return record == null ? 0 : record.getVersion();
  }

  /** Starts a scan of the records in {@code range}, without those that a move hides. */
  public final RecordCursor openCursor(RowRange range, ScanOrder order) {
    SlotSet hiddenSlots =
        getOwnership().moves().isEmpty()
                || (RowKeys.isWithinOneSlot(range)
                    && getOwnership().ownsSlot(RowKeys.getSlot(range.start())))
            ? SlotSet.EMPTY
            : getOwnership().getHiddenSlots();
    if (hiddenSlots.isEmpty()) {
      return new RecordCursor(this, rows.openCursor(range, order));
    }
    List<RowRange> parts =
        SlotRows.listRanges(RowFamily.RECORD, SlotSet.ALL.subtract(hiddenSlots)).stream()
            .map(part -> part.startAt(range.start()).endBefore(range.end()))
            .toList();
    return new RecordCursor(this, new ConcatenatedCursor(rows, parts, order));
  }

  public final RowReader getRows() {
    return rows;
  }

  /** Counts data that was read but is not kept, and throws if the request has read too much. */
  final void countDiscardedBytes(long length) {
    // A read that the limit refuses does not happen, and leaves room for smaller ones.
    RecordLimits.checkReadBytes(readBytes + length, RecordLimits.MAX_READ_BYTES);
    readBytes += length;
  }

  /** Returns whether the reply may hold {@code bytes} more, instead of streaming them. */
  public boolean canInline(long bytes) {
    return resources == null
        || isStreamingDisabled
        || (resources.getHeldBytes() + bytes <= MAX_INLINE_BYTES
            && resources.tryReserve(bytes + HEADROOM_BYTES));
  }

  /** See {@link io.rejoindb.store.overlay.RowOverlay#tryCountCopy}. */
  public boolean tryCountCopy(RowKey key, int length) {
    return false;
  }

  /** Returns whether an aggregate whose elements have {@code aggregateBytes} may hold another. */
  public final boolean canInlineElement(long aggregateBytes) {
    // Streaming the rest of a small aggregate would take more memory than its elements do.
    return canInline(0)
        || (aggregateBytes < STREAMED_PART_BYTES
            && resources != null
            && resources.getHeldBytes() > MAX_INLINE_BYTES
            && resources.tryReserve(HEADROOM_BYTES));
  }

  /** Returns the present rows of {@code ranges}, to stream about {@code estimatedBytes} from. */
  public RowReader pinRows(List<RowRange> ranges, long estimatedBytes) {
    SnapshotPin pin = requireNonNull(resources).getOrCreatePin();
    pin.beginPart();
    RowReader pinnedRows = rows.pinRows(ranges, pin);
    long keyBytes = ranges.isEmpty() ? 0 : ranges.getFirst().start().bytes().length;
    long partBytes = STREAMED_PART_BYTES + keyBytes + pin.getRetainedBytes();
    resources.holdBytes(partBytes);
    pin.completePart();
    pinnedBytes += partBytes;
    streamedBytes += estimatedBytes;
    return pinnedRows;
  }

  /**
   * Returns a source of the elements that {@code reader}, which retains {@code retainedBytes},
   * reads from the present {@code ranges}.
   */
  public final Reply.ElementSource pinElements(
      List<RowRange> ranges,
      long retainedBytes,
      Function<KeyspaceReader, Reply> reader,
      Runnable onSuspend) {
    if (resources != null) {
      resources.holdBytes(retainedBytes);
      pinnedBytes += retainedBytes;
    }
    return new PinnedKeyspace(pinRows(ranges, 0), getMetadata().clockMillis)
        .createSource(reader, onSuspend);
  }

  /**
   * Throws if a lookup of one of {@code keys} would, since a reply that is being streamed cannot.
   */
  public final void checkStreamedKeys(List<byte[]> keys) {
    checkExpiriesAreLogged();
    if (time.isUncertain()) {
      keys.forEach(this::findRecord);
    }
  }

  /** Throws an {@link UnloggedExpiryException} if the lookup of any key would. */
  void checkExpiriesAreLogged() {
    RowKey start = RowKeys.forExpiry(getMetadata().clockMillis + 1, new byte[0]);
    try (RowCursor expiries =
        rows.openCursor(RowFamily.EXPIRY.getRange().startAt(start), ScanOrder.ASCENDING)) {
      if (expiries.advance()) {
        var _ = hasPassed(RowKeys.getExpiryTime(expiries.getKey()));
      }
    }
  }

  KeyspaceMetadata getMetadata() {
    if (storedMetadata == null) {
      storedMetadata = KeyspaceMetadata.read(rows);
    }
    return storedMetadata;
  }

  /** Called for an expired record that a write command has looked up by key. */
  void discardExpired(StoredRecord record) {}

  /** Called with the expiry time of each record that was found live. */
  void recordLiveExpiry(long expiryTime) {}

  private @Nullable StoredRecord findRecordToReplace(RowKey rowKey) {
    byte[] row = rows.getValue(rowKey);
    if (row == null) {
      return null;
    }
    StoredRecord record = new StoredRecord(rowKey, row);
    if (isExpired(record)) {
      if (isInWriteCommand) {
        discardExpired(record);
      }
      return null;
    }
    return record;
  }

  public final boolean isExpired(StoredRecord record) {
    return isExpired(record.getExpiryTime());
  }

  /** Returns whether a record with {@code expiryTime} has expired. */
  public final boolean isExpired(long expiryTime) {
    if (expiryTime == StoredRecord.NO_EXPIRY) {
      return false;
    }
    boolean hasPassed = hasPassed(expiryTime);
    if (!hasPassed && time.isUncertain(expiryTime)) {
      throw new UncertainTimeException();
    }
    return hasPassed;
  }

  /** Returns the row of {@code key}. Consecutive calls tend to have the same key. */
  public final RowKey getRecordKey(byte[] key) {
    if (expectedRecordKey == null || !RowKeys.isRecordOf(expectedRecordKey, key)) {
      expectedRecordKey = RowKeys.forRecord(key);
    }
    return expectedRecordKey;
  }

  private boolean hasPassed(long expiryTime) {
    if (expiryTime <= getMetadata().clockMillis) {
      return true;
    }
    if (time.hasReached(expiryTime)) {
      throw new UnloggedExpiryException();
    }
    recordLiveExpiry(expiryTime);
    return false;
  }
}

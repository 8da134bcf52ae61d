package io.rejoindb.records.feed;

import static java.util.Objects.requireNonNull;

import io.rejoindb.config.SlotOwnership;
import io.rejoindb.config.SlotSet;
import io.rejoindb.consensus.codec.Decoder;
import io.rejoindb.consensus.model.DataEntry;
import io.rejoindb.records.keyspace.EntryMark;
import io.rejoindb.records.keyspace.LoggedState;
import io.rejoindb.records.row.ChunkedValue;
import io.rejoindb.records.row.ElementKeys;
import io.rejoindb.records.row.LongNames;
import io.rejoindb.records.row.RowKeys;
import io.rejoindb.records.row.StoredRecord;
import io.rejoindb.records.type.ValueType;
import io.rejoindb.records.type.registry.ValueTypes;
import io.rejoindb.resp.HashSlots;
import io.rejoindb.resp.feed.Change;
import io.rejoindb.resp.feed.CommittedTransaction;
import io.rejoindb.resp.feed.HashField;
import io.rejoindb.store.RowFamily;
import io.rejoindb.store.RowKey;
import io.rejoindb.store.RowRange;
import io.rejoindb.store.entry.EntryAnnotation;
import io.rejoindb.store.entry.EntryPayload;
import io.rejoindb.store.entry.EntryVisitor;
import io.rejoindb.store.state.OwnershipRows;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Turns consecutive committed entries into logical changes, without reading the store. Between two
 * entries it holds only the chunks of staged values.
 */
public final class ChangeDecoder {
  /** Roughly the heap of a change and its reply, without keys and values. */
  public static final int CHANGE_OVERHEAD_BYTES = 512;

  /** The same for an element of a large collection. */
  private static final int FIELD_OVERHEAD_BYTES = 256;

  private Map<RowKey, byte[]> chunks = new HashMap<>();
  private List<ChunkedValue> stagedValues = List.of();

  /**
   * The content of one entry.
   *
   * @param changesStaging whether a decoder that starts at this entry misses no chunk of a later
   *     one
   * @param ownership null unless the entry writes it
   * @param streamStartRow the value of the row with which the entry starts a stream, or null
   */
  public record DecodedEntry(
      long timeMillis,
      EntryMark mark,
      List<CommittedTransaction> transactions,
      boolean changesStaging,
      @Nullable SlotOwnership ownership,
      byte @Nullable [] streamStartRow) {}

  /** An entry stores a value that was staged before the decoder's first entry. */
  public static final class MissingChunkException extends RuntimeException {
    private static final long serialVersionUID = 1L;

    MissingChunkException(ChunkedValue value, int index) {
      super("chunk %d of %s was staged before the first decoded entry".formatted(index, value));
    }
  }

  /**
   * Returns roughly the heap that the changes of {@code data} take beyond its payload, without
   * decoding them.
   *
   * @throws IOException as {@link #decodeEntry} does
   */
  public static long estimateOverheadBytes(DataEntry data) throws IOException {
    OverheadCounter counter = new OverheadCounter();
    EntryPayload.visitContent(data.payload(), counter);
    return counter.overheadBytes;
  }

  /** Returns roughly the size of the chunks that the decoder holds. */
  public long getHeldBytes() {
    return (long) chunks.size() * ChunkedValue.CHUNK_BYTES;
  }

  /**
   * Decodes the next data entry.
   *
   * @throws IOException if the entry's format is below 4 or unknown
   * @throws MissingChunkException after which the decoder is unusable
   */
  public DecodedEntry decodeEntry(DataEntry data) throws IOException {
    EntryDecoder entry = visitEntry(data, new EntryDecoder());
    List<CommittedTransaction> transactions =
        entry.transactions.stream()
            .map(changes ->
                new CommittedTransaction(data.index().value(), entry.timeMillis, false, changes))
            .toList();
    return new DecodedEntry(
        entry.timeMillis,
        entry.mark,
        transactions,
        entry.changesStaging,
        entry.ownership,
        entry.streamStartRow);
  }

  /** Like {@link #decodeEntry}, but only takes the entry's staged chunks. */
  public void skipEntry(DataEntry data) throws IOException {
    visitEntry(data, new ChunkCollector());
  }

  private <V extends EntryVisitor> V visitEntry(DataEntry data, V visitor) throws IOException {
    EntryPayload.visitContent(data.payload(), visitor);
    chunks = collectStagedChunks();
    return visitor;
  }

  private Map<RowKey, byte[]> collectStagedChunks() {
    Map<RowKey, byte[]> stagedChunks = new HashMap<>();
    for (ChunkedValue value : stagedValues) {
      for (int index = 0; index < value.getChunkCount(); index++) {
        byte[] chunk = value.findChunk(chunks::get, index);
        if (chunk != null) {
          stagedChunks.put(value.getChunkKey(index), chunk);
        }
      }
    }
    return stagedChunks;
  }

  /** The id of a large collection or a chunked value, which is unique only within its slot. */
  private record ValueId(int slot, long id) {}

  /** What the annotations and field rows of a transaction say about its records. */
  private static final class OpenTransaction {
    final List<Change> changes = new ArrayList<>();
    final Set<Long> createdIds = new HashSet<>();
    final Map<ValueId, byte[]> originalKeys = new HashMap<>();
    final NavigableMap<RowKey, Optional<byte[]>> fieldRows = new TreeMap<>();

    /** The removed {@link LongNames}, by their stored names. */
    final Map<ByteBuffer, byte[]> removedNames = new HashMap<>();

    long remainingRecordCount = 1;

    byte @Nullable [] findBaseKey(StoredRecord record) {
      long id = record.getValueId();
      return createdIds.contains(id)
          ? null
          : originalKeys.getOrDefault(new ValueId(record.getSlot(), id), record.getKey());
    }
  }

  private static final class OverheadCounter implements EntryVisitor {
    long overheadBytes;
    private boolean isTransferred;

    @Override
    public void visitAnnotation(EntryAnnotation annotation) {
      isTransferred = annotation.kind() == EntryAnnotation.Kind.TRANSFERRED;
    }

    @Override
    public void visitRow(RowKey key, byte @Nullable [] value) {
      byte family = key.bytes()[0];
      if (family == RowFamily.RECORD.getPrefix()) {
        if (!isTransferred) {
          // The offsets of a packed collection take at most as much as its row.
          boolean isPacked = value != null && new StoredRecord(key, value).isPacked();
          overheadBytes += CHANGE_OVERHEAD_BYTES + (isPacked ? requireNonNull(value).length : 0);
        }
        isTransferred = false;
      } else if (isFieldRow(key)) {
        overheadBytes += FIELD_OVERHEAD_BYTES;
      }
    }

    @Override
    public void visitDeletedRange(RowRange range) {}
  }

  private static boolean isFieldRow(RowKey key) {
    byte family = key.bytes()[0];
    return family == RowFamily.FIELD.getPrefix() || family == RowFamily.CHUNKED_FIELD.getPrefix();
  }

  private class ChunkCollector implements EntryVisitor {
    boolean changesStaging;

    @Override
    public void visitAnnotation(EntryAnnotation annotation) {}

    @Override
    public void visitRow(RowKey key, byte @Nullable [] value) {
      if (key.equals(RowKeys.STAGED_VALUES)) {
        stagedValues = ChunkedValue.decodeList(value);
        changesStaging = true;
      } else if (key.bytes()[0] == RowFamily.CHUNK.getPrefix()) {
        chunks.compute(key, (_, _) -> value);
      }
    }

    @Override
    public void visitDeletedRange(RowRange range) {
      if (range.equals(RowFamily.CHUNK.getRange())) {
        stagedValues = List.of();
      }
    }
  }

  private final class EntryDecoder extends ChunkCollector implements ValueType.WrittenRows {
    final List<List<Change>> transactions = new ArrayList<>();
    long timeMillis;
    EntryMark mark = EntryMark.NONE;
    @Nullable SlotOwnership ownership;
    byte @Nullable [] streamStartRow;

    private OpenTransaction transaction = new OpenTransaction();
    private @Nullable EntryAnnotation recordAnnotation;

    @Override
    public void visitAnnotation(EntryAnnotation annotation) {
      long number = annotation.number();
      switch (annotation.kind()) {
        case TRANSACTION -> transaction.remainingRecordCount = number;
        case CREATED -> transaction.createdIds.add(number);
        case RENAMED ->
            transaction.originalKeys.putIfAbsent(
                new ValueId(HashSlots.computeSlot(annotation.key()), number), annotation.key());
        case REMOVED_NAME ->
            transaction.removedNames.put(
                ByteBuffer.wrap(LongNames.toStoredName(annotation.key())), annotation.key());
        case MESSAGE -> {}
        default -> recordAnnotation = annotation;
      }
    }

    @Override
    public void visitRow(RowKey key, byte @Nullable [] value) {
      byte family = key.bytes()[0];
      if (family == RowFamily.RECORD.getPrefix()) {
        addChange(decodeRecordRow(key, value));
      } else if (isFieldRow(key)) {
        transaction.fieldRows.put(key, Optional.ofNullable(value));
      } else if (key.equals(RowKeys.METADATA)) {
        timeMillis = LoggedState.decodeClockMillis(value);
        mark = LoggedState.decodeMark(value);
      } else if (value != null && key.equals(OwnershipRows.CONTENT_KEY)) {
        ownership = Decoder.decode(ByteBuffer.wrap(value), OwnershipRows::decodeOwnership);
      } else if (OwnershipRows.STREAM_STARTS.contains(key)) {
        streamStartRow = value;
      } else {
        super.visitRow(key, value);
      }
    }

    @Override
    public void visitDeletedRange(RowRange range) {
      if (range.equals(RowFamily.RECORD.getRange())) {
        addChange(new Change.Flush(SlotSet.ALL.toBits()));
      } else {
        super.visitDeletedRange(range);
      }
    }

    private void addChange(@Nullable Change change) {
      recordAnnotation = null;
      if (change != null) {
        transaction.changes.add(change);
      }
      if (--transaction.remainingRecordCount == 0) {
        if (!transaction.changes.isEmpty()) {
          transactions.add(transaction.changes);
        }
        transaction = new OpenTransaction();
      }
    }

    private @Nullable Change decodeRecordRow(RowKey key, byte @Nullable [] row) {
      if (recordAnnotation != null && recordAnnotation.kind() == EntryAnnotation.Kind.TRANSFERRED) {
        return null;
      }
      if (row == null) {
        EntryAnnotation cause = requireNonNull(recordAnnotation);
        return new Change.Deletion(
            key.getSuffix(RowKeys.RECORD_KEY_OFFSET),
            cause.number(),
            cause.kind() == EntryAnnotation.Kind.EXPIRED);
      }
      StoredRecord record = new StoredRecord(key, row);
      byte[] baseKey = record.hasValueId() ? transaction.findBaseKey(record) : null;
      return ValueTypes.getType(record).decodeWrite(record, baseKey, this);
    }

    /**
     * Removes and returns the chunks of {@code value} that have been written since its last use.
     */
    @Override
    public List<Change.Segment> takeSegments(ChunkedValue value, boolean isWhole) {
      List<Change.Segment> segments = new ArrayList<>();
      for (int index = 0; index < value.getChunkCount(); index++) {
        byte[] chunk = value.findChunk(chunks::remove, index);
        if (chunk != null) {
          segments.add(new Change.Segment(index * ChunkedValue.CHUNK_BYTES, chunk));
        } else if (isWhole) {
          throw new MissingChunkException(value, index);
        }
      }
      return segments;
    }

    @Override
    public void visitElements(ElementKeys keys, BiConsumer<byte[], byte @Nullable []> visitor) {
      RowRange range = keys.getRange(RowFamily.FIELD);
      transaction
          .fieldRows
          .subMap(range.start(), range.end())
          .forEach((key, row) -> {
            byte[] storedName = keys.getName(key);
            if (row.isPresent()) {
              HashField element =
                  LongNames.decodeElement(storedName, decodeFieldValue(key, row.get()));
              visitor.accept(element.name(), element.value());
            } else if (!LongNames.isLong(storedName)) {
              visitor.accept(storedName, null);
            } else {
              // A deletion without a name is no logical removal, but part of a move.
              Optional.ofNullable(transaction.removedNames.get(ByteBuffer.wrap(storedName)))
                  .ifPresent(name -> visitor.accept(name, null));
            }
          });
    }

    private byte[] decodeFieldValue(RowKey key, byte[] row) {
      Optional<byte[]> reference =
          transaction.fieldRows.getOrDefault(ElementKeys.forChunkReference(key), Optional.empty());
      if (reference.isEmpty()) {
        return row;
      }
      ChunkedValue value =
          ChunkedValue.decode(RowKeys.getSlot(key), ByteBuffer.wrap(reference.get()));
      ByteBuffer content = ByteBuffer.allocate(value.length());
      takeSegments(value, true).forEach(segment -> content.put(segment.content()));
      return content.array();
    }
  }
}

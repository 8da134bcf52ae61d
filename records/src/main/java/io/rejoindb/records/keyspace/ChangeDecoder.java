package io.rejoindb.records.keyspace;

import static java.util.Objects.requireNonNull;

import io.rejoindb.records.store.EntryAnnotation;
import io.rejoindb.records.store.EntryPayload;
import io.rejoindb.records.store.EntryVisitor;
import io.rejoindb.records.store.RowFamily;
import io.rejoindb.records.store.RowKey;
import io.rejoindb.records.store.RowRange;
import io.rejoindb.records.store.RowReader;
import io.rejoindb.resp.HashSlots;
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
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Turns consecutive committed entries into logical changes, without reading the store. Between two
 * entries it holds only the chunks of staged values.
 */
public final class ChangeDecoder {
  private Map<RowKey, byte[]> chunks = new HashMap<>();
  private List<ChunkedValue> stagedValues = List.of();

  /** Creates a decoder that starts where {@link #hasStagedValues} was false for an earlier one. */
  public ChangeDecoder() {}

  /** Creates a decoder that starts after the last entry of {@code snapshot}. */
  public ChangeDecoder(RowReader snapshot) {
    stagedValues = ChunkedValue.decodeList(snapshot.getValue(RowKeys.STAGED_VALUES));
    chunks = collectStagedChunks(snapshot::getValue);
  }

  /** Returns whether later entries depend on the entries decoded so far. */
  public boolean hasStagedValues() {
    return !stagedValues.isEmpty();
  }

  /**
   * Returns the transactions of the next data entry.
   *
   * @throws IOException if the entry's format is below 4 or unknown
   * @throws IllegalStateException if it stores a value that was staged before the decoder's start
   */
  public List<CommittedTransaction> decodeEntry(byte[] payload) throws IOException {
    EntryDecoder entry = new EntryDecoder();
    EntryPayload.visitContent(payload, entry);
    chunks = collectStagedChunks(chunks::get);
    return entry.transactions.stream()
        .map(changes -> new CommittedTransaction(entry.timeMillis, changes))
        .toList();
  }

  private Map<RowKey, byte[]> collectStagedChunks(Function<RowKey, byte @Nullable []> lookup) {
    Map<RowKey, byte[]> stagedChunks = new HashMap<>();
    for (ChunkedValue value : stagedValues) {
      for (int index = 0; index < value.getChunkCount(); index++) {
        byte[] chunk = value.findChunk(lookup, index);
        if (chunk != null) {
          stagedChunks.put(value.getChunkKey(index), chunk);
        }
      }
    }
    return stagedChunks;
  }

  /** Removes and returns the chunks of {@code value} that have been written since its last use. */
  private List<KeyChange.Segment> takeSegments(ChunkedValue value, boolean isWhole) {
    List<KeyChange.Segment> segments = new ArrayList<>();
    for (int index = 0; index < value.getChunkCount(); index++) {
      byte[] chunk = value.findChunk(chunks::remove, index);
      if (chunk != null) {
        segments.add(new KeyChange.Segment(index * ChunkedValue.CHUNK_BYTES, chunk));
      } else if (isWhole) {
        throw new IllegalStateException(
            "chunk %d of %s was staged before the first decoded entry".formatted(index, value));
      }
    }
    return segments;
  }

  /** The id of a large hash or a chunked value, which is unique only within its slot. */
  private record ValueId(int slot, long id) {}

  /** What the annotations and field rows of a transaction say about its records. */
  private static final class OpenTransaction {
    final List<KeyChange> changes = new ArrayList<>();
    final Set<Long> createdIds = new HashSet<>();
    final Map<ValueId, byte[]> originalKeys = new HashMap<>();
    final NavigableMap<RowKey, Optional<byte[]>> fieldRows = new TreeMap<>();
    long remainingRecordCount = 1;

    byte @Nullable [] findBaseKey(StoredRecord record) {
      long id = record.getValueId();
      return createdIds.contains(id)
          ? null
          : originalKeys.getOrDefault(new ValueId(record.getSlot(), id), record.getKey());
    }
  }

  private final class EntryDecoder implements EntryVisitor {
    final List<List<KeyChange>> transactions = new ArrayList<>();
    long timeMillis;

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
        default -> recordAnnotation = annotation;
      }
    }

    @Override
    public void visitRow(RowKey key, byte @Nullable [] value) {
      byte family = key.bytes()[0];
      if (family == RowFamily.RECORD.getPrefix()) {
        addChange(decodeRecordRow(key, value));
      } else if (family == RowFamily.FIELD.getPrefix()
          || family == RowFamily.CHUNKED_FIELD.getPrefix()) {
        transaction.fieldRows.put(key, Optional.ofNullable(value));
      } else if (key.equals(RowKeys.METADATA)) {
        timeMillis = KeyspaceMetadata.decode(value).clockMillis;
      } else if (key.equals(RowKeys.STAGED_VALUES)) {
        stagedValues = ChunkedValue.decodeList(value);
      } else if (family == RowFamily.CHUNK.getPrefix()) {
        chunks.compute(key, (_, _) -> value);
      }
    }

    @Override
    public void visitDeletedRange(RowRange range) {
      if (range.equals(RowFamily.RECORD.getRange())) {
        addChange(new KeyChange.Flush());
      } else if (range.equals(RowFamily.CHUNK.getRange())) {
        stagedValues = List.of();
      }
    }

    private void addChange(@Nullable KeyChange change) {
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

    private @Nullable KeyChange decodeRecordRow(RowKey key, byte @Nullable [] row) {
      if (recordAnnotation != null && recordAnnotation.kind() == EntryAnnotation.Kind.TRANSFERRED) {
        return null;
      }
      if (row == null) {
        EntryAnnotation cause = requireNonNull(recordAnnotation);
        return new KeyChange.Deletion(
            key.getSuffix(RowKeys.RECORD_KEY_OFFSET),
            cause.number(),
            cause.kind() == EntryAnnotation.Kind.EXPIRED);
      }
      StoredRecord record = new StoredRecord(key, row);
      byte[] baseKey = record.hasValueId() ? transaction.findBaseKey(record) : null;
      return record.isString() ? decodeString(record, baseKey) : decodeHash(record, baseKey);
    }

    private KeyChange decodeString(StoredRecord record, byte @Nullable [] baseKey) {
      return new KeyChange.StringWrite(
          record.getKey(),
          record.getVersion(),
          record.getExpiryTime(),
          baseKey,
          record.getLength(),
          record.isChunked()
              ? takeSegments(record.getChunkedValue(), baseKey == null)
              : List.of(new KeyChange.Segment(0, record.copyBody())));
    }

    private KeyChange decodeHash(StoredRecord record, byte @Nullable [] baseKey) {
      List<HashField> fields = new ArrayList<>();
      List<byte[]> removedNames = new ArrayList<>();
      if (record.isSmallHash()) {
        fields.addAll(SmallHashCodec.decodeFields(record.wrapBody()));
      } else {
        RowRange range = RowRange.ofPrefix(record.getFieldPrefix());
        transaction
            .fieldRows
            .subMap(range.start(), range.end())
            .forEach((key, row) -> {
              byte[] name = key.getSuffix(RowKeys.FIELD_NAME_OFFSET);
              if (row.isPresent()) {
                fields.add(new HashField(name, decodeFieldValue(key, row.get())));
              } else if (baseKey != null) {
                removedNames.add(name);
              }
            });
      }
      return new KeyChange.HashWrite(
          record.getKey(),
          record.getVersion(),
          record.getExpiryTime(),
          baseKey,
          fields,
          removedNames);
    }

    private byte[] decodeFieldValue(RowKey key, byte[] row) {
      Optional<byte[]> reference =
          transaction.fieldRows.getOrDefault(
              RowKeys.forChunkedField(key.bytes()), Optional.empty());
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

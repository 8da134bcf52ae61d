package io.rejoindb.records.keyspace;

import static io.rejoindb.records.row.ChunkedValue.CHUNK_BYTES;
import static java.util.Objects.requireNonNull;

import io.rejoindb.config.SlotSet;
import io.rejoindb.records.row.ChunkedValue;
import io.rejoindb.records.row.LargeValue;
import io.rejoindb.records.row.RecordLimits;
import io.rejoindb.records.row.RowKeys;
import io.rejoindb.store.RowFamily;
import io.rejoindb.store.entry.EntryAnnotation;
import io.rejoindb.store.overlay.RowOverlay;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Writes and deletes the chunks of large values.
 *
 * <p>The large arguments of one request can be <em>staged</em>: their chunks go into earlier log
 * entries than the request, whose own entry then holds only references. No read can reach a staged
 * value. The row {@link RowKeys#STAGED_VALUES} lists those that nothing refers to, so that they are
 * deleted after the request, or else by the next leader.
 */
public final class ChunkWriter {
  private final RowOverlay overlay;
  private final KeyspaceMetadata metadata;
  private final IntConsumer writtenBytesCounter;
  private final List<StagedValue> stagedValues = new ArrayList<>();
  private final ArrayDeque<PendingChunk> pendingChunks = new ArrayDeque<>();

  /** What a fork has done with large values. Null in any other writer. */
  private @Nullable ForkState forkState;

  private static final class ForkState {
    final List<LargeValue> writtenValues = new ArrayList<>();
    final Set<Long> writtenIds = new HashSet<>();
    long writtenBytes;

    /** The size of the values that the fork has written and deleted again. */
    long replacedBytes;

    boolean hasUnstagedValue;
    boolean hasDeletedAllValues;

    /** The limit matters because values of commands that were rolled back stay in the list. */
    void addValue(LargeValue value, boolean isStaged) {
      writtenBytes += value.content().length;
      if (writtenBytes <= RecordLimits.MAX_WRITTEN_BYTES) {
        writtenValues.add(value);
        hasUnstagedValue |= !isStaged;
      }
    }
  }

  @SuppressWarnings("ArrayRecordComponent") // Records of this type are never compared.
  record StagedValue(byte[] content, ChunkedValue value) {}

  @SuppressWarnings("ArrayRecordComponent") // The array is only read, and never compared.
  private record PendingChunk(ChunkedValue value, int index, byte[] argument) {}

  /** {@code writtenBytesCounter} counts a staged value against the limit of its request. */
  ChunkWriter(RowOverlay overlay, KeyspaceMetadata metadata, IntConsumer writtenBytesCounter) {
    this.overlay = overlay;
    this.metadata = metadata;
    this.writtenBytesCounter = writtenBytesCounter;
  }

  /** Starts to stage {@code arguments}. No other value may be staged. */
  public void beginStaging(List<LargeValue> arguments) {
    List<ChunkedValue> values = new ArrayList<>();
    for (LargeValue argument : arguments) {
      ChunkedValue value = allocateValue(argument.slot(), argument.content().length);
      values.add(value);
      stagedValues.add(new StagedValue(argument.content(), value));
      for (int index = 0; index < value.getChunkCount(); index++) {
        pendingChunks.add(new PendingChunk(value, index, argument.content()));
      }
    }
    writeUnreferencedValues(values);
  }

  /** Adds the next chunk, if there is one, to the open entry. Returns whether all are staged. */
  public boolean stageNextChunk() {
    PendingChunk chunk = pendingChunks.poll();
    if (chunk != null) {
      int start = chunk.index * CHUNK_BYTES;
      int end = Math.min(start + CHUNK_BYTES, chunk.argument.length);
      overlay.putRow(
          chunk.value.getChunkKey(chunk.index), Arrays.copyOfRange(chunk.argument, start, end));
    }
    return pendingChunks.isEmpty();
  }

  /** Deletes the staged values that nothing refers to, those of an earlier leader too. */
  public void endStaging() {
    List<ChunkedValue> unreferencedValues = readUnreferencedValues();
    if (!unreferencedValues.isEmpty()) {
      unreferencedValues.forEach(this::deleteValue);
      writeUnreferencedValues(List.of());
    }
    forgetStagedValues();
  }

  /**
   * Ends a staging that writes to {@code slots}. Its request then writes the values in its own
   * entry.
   */
  public void endStagingIn(SlotSet slots) {
    if (stagedValues.stream().anyMatch(staged -> slots.contains(staged.value.slot()))) {
      endStaging();
    }
  }

  /** Stores {@code content}, without writing a chunk if it has been staged. */
  public ChunkedValue writeValue(int slot, byte[] content) {
    ChunkedValue staged = takeStagedValue(slot, content);
    ChunkedValue value = staged != null ? staged : writeRange(allocateValue(slot, 0), 0, content);
    if (forkState != null) {
      forkState.addValue(new LargeValue(slot, content), staged != null);
      forkState.writtenIds.add(value.id());
    }
    overlay.addAnnotation(new EntryAnnotation(EntryAnnotation.Kind.CREATED, value.id()));
    return value;
  }

  private ChunkedValue allocateValue(int slot, int length) {
    return new ChunkedValue(slot, metadata.allocateVersion(), length);
  }

  /**
   * A fork has only its own request's values, and computes them anew, so it compares their bytes.
   */
  @SuppressWarnings("ReferenceEquality") // Elsewhere, equal bytes may be those of another request.
  private @Nullable ChunkedValue takeStagedValue(int slot, byte[] content) {
    for (StagedValue staged : listStagedValues()) {
      if (staged.value.slot() == slot
          && (forkState == null
              ? staged.content == content
              : Arrays.equals(staged.content, content))) {
        // Only the row records the use, so a rollback undoes it.
        List<ChunkedValue> unreferencedValues = readUnreferencedValues();
        if (unreferencedValues.remove(staged.value)) {
          writeUnreferencedValues(unreferencedValues);
          writtenBytesCounter.accept(content.length);
          return staged.value;
        }
      }
    }
    return null;
  }

  /** Returns the staged values once all their chunks are in the log, and until then none. */
  List<StagedValue> listStagedValues() {
    return pendingChunks.isEmpty() ? List.copyOf(stagedValues) : List.of();
  }

  /** Makes this the writer of a fork, whose request owns {@code values}. */
  void adoptStagedValues(List<StagedValue> values) {
    forkState = new ForkState();
    stagedValues.addAll(values);
  }

  /**
   * A staged value counts as written even if the request replaces it. So nothing is staged if the
   * replaced values exceed the {@code remainingBytes} of the request's limit.
   */
  List<LargeValue> listValuesToStage(long remainingBytes) {
    return requireNonNull(forkState).hasUnstagedValue && forkState.replacedBytes <= remainingBytes
        ? forkState.writtenValues
        : List.of();
  }

  void mergeStagingState(ChunkWriter forkWriter) {
    if (requireNonNull(forkWriter.forkState).hasDeletedAllValues) {
      forgetStagedValues();
    }
  }

  /** Overwrites or extends {@code value}, fills a gap with zeros, and returns the new reference. */
  public ChunkedValue writeRange(ChunkedValue value, int offset, byte[] part) {
    int endOffset = offset + part.length;
    ChunkedValue result =
        new ChunkedValue(value.slot(), value.id(), Math.max(value.length(), endOffset));
    int firstIndex = Math.min(offset, value.length()) / CHUNK_BYTES;
    for (int index = firstIndex; index < ChunkedValue.countChunks(endOffset); index++) {
      int length = Math.min(CHUNK_BYTES, result.length() - index * CHUNK_BYTES);
      byte[] chunk =
          index < value.getChunkCount()
              ? Arrays.copyOf(value.readChunk(overlay, index), length)
              : new byte[length];
      ChunkedValue.copyOverlap(part, offset, chunk, index * CHUNK_BYTES);
      overlay.putRow(result.getChunkKey(index), chunk);
      if (index < value.getChunkCount()) {
        LegacyFormat.deleteUnmigratedChunk(overlay, value, index);
      }
    }
    return result;
  }

  public void deleteValue(ChunkedValue value) {
    if (forkState != null && forkState.writtenIds.remove(value.id())) {
      forkState.replacedBytes += value.length();
    }
    for (int index = 0; index < value.getChunkCount(); index++) {
      overlay.deleteRow(value.getChunkKey(index));
      LegacyFormat.deleteUnmigratedChunk(overlay, value, index);
    }
  }

  /** Deletes staged values too. Their request then writes them in its own entry. */
  void deleteAllValues() {
    overlay.deleteFamily(RowFamily.CHUNK);
    if (forkState != null) {
      forkState.hasDeletedAllValues = true;
    }
    forgetStagedValues();
  }

  private void forgetStagedValues() {
    stagedValues.clear();
    pendingChunks.clear();
  }

  private List<ChunkedValue> readUnreferencedValues() {
    return ChunkedValue.decodeList(overlay.getValue(RowKeys.STAGED_VALUES));
  }

  private void writeUnreferencedValues(List<ChunkedValue> values) {
    if (values.isEmpty()) {
      overlay.deleteRow(RowKeys.STAGED_VALUES);
    } else {
      overlay.putRow(RowKeys.STAGED_VALUES, ChunkedValue.encodeList(values));
    }
  }
}

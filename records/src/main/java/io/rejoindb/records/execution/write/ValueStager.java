package io.rejoindb.records.execution.write;

import static java.util.Objects.requireNonNull;

import io.rejoindb.records.keyspace.ChunkWriter;
import io.rejoindb.records.keyspace.KeyspaceWriter;
import io.rejoindb.records.row.LargeValue;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import org.jspecify.annotations.Nullable;

/**
 * Puts the large values of one request at a time into the log, one chunk per entry, while the
 * requests of other connections pass. The request owns the staged values until it has been
 * executed.
 */
final class ValueStager {
  // journal/large-values.md has the measurements behind these.
  private static final int MIN_CHUNK_WINDOW = 4;
  private static final int MAX_CHUNK_WINDOW = 12;
  private static final long BACKLOG_BYTES_PER_CHUNK = 1 << 20;

  private final KeyspaceWriter keyspace;
  private final ChunkWriter chunks;
  private final SequencedMap<WriteQueue, List<LargeValue>> waitingValues = new LinkedHashMap<>();
  private long waitingBytes;
  private @Nullable WriteQueue owner;
  private boolean isComplete;
  private int unappliedChunkCount;

  ValueStager(KeyspaceWriter keyspace) {
    this.keyspace = keyspace;
    chunks = keyspace.getChunks();
  }

  boolean isOwner(WriteQueue queue) {
    return queue.equals(owner);
  }

  /** Adds the {@code values} of the first request of {@code queue}, in place of those it owns. */
  void addValues(WriteQueue queue, List<LargeValue> values) {
    endStaging(queue);
    waitingValues.put(queue, values);
    waitingBytes += sumLengths(values);
  }

  /** Forgets the values of {@code queue} if their staging has not begun. */
  void cancelWait(WriteQueue queue) {
    List<LargeValue> values = waitingValues.remove(queue);
    waitingBytes -= values == null ? 0 : sumLengths(values);
  }

  /** Returns whether some chunk waits to be staged. */
  boolean hasChunk() {
    return owner == null ? !waitingValues.isEmpty() : !isComplete;
  }

  /**
   * The window is the most chunks that a small request finds ahead of it. A backlog widens it, or
   * the backlog would grow until writes are refused.
   */
  boolean isWindowOpen() {
    return unappliedChunkCount
        < Math.min(MAX_CHUNK_WINDOW, MIN_CHUNK_WINDOW + waitingBytes / BACKLOG_BYTES_PER_CHUNK);
  }

  /** Adds the next chunk to the open entry. After a request's last chunk, returns its queue. */
  @Nullable WriteQueue stageChunk(Proposal proposal) {
    if (owner == null) {
      var next = requireNonNull(waitingValues.firstEntry());
      owner = next.getKey();
      cancelWait(owner);
      chunks.beginStaging(
          next.getValue().stream()
              .filter(value -> keyspace.getOwnership().servesSlot(value.slot()))
              .toList());
    }
    unappliedChunkCount++;
    proposal.addApplyAction(() -> unappliedChunkCount--);
    isComplete = chunks.stageNextChunk();
    return isComplete ? owner : null;
  }

  /**
   * Deletes the staged values of {@code queue} that its request did not store. It may miss the
   * cache.
   */
  void endStaging(WriteQueue queue) {
    if (isOwner(queue)) {
      chunks.endStaging();
      owner = null;
    }
  }

  private static long sumLengths(List<LargeValue> values) {
    return values.stream().mapToLong(value -> value.content().length).sum();
  }
}

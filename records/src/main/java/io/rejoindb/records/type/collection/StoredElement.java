package io.rejoindb.records.type.collection;

import static java.util.Objects.requireNonNull;

import io.rejoindb.records.keyspace.KeyspaceReader;
import io.rejoindb.records.reply.ValueReplies;
import io.rejoindb.records.row.ChunkedValue;
import io.rejoindb.records.row.ElementKeys;
import io.rejoindb.records.row.LongNames;
import io.rejoindb.resp.Reply;
import io.rejoindb.store.RowKey;
import io.rejoindb.store.RowRange;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * An element with a row of its own. It reads parts of its name and value, and meanwhile holds at
 * most one <i>block</i>: its row, or one chunk.
 */
public final class StoredElement {
  private final ElementKeys keys;
  private final RowKey key;
  private final @Nullable ChunkedValue chunked;
  private final int storedLength;

  /** Follows the name, if that is one of the {@link LongNames}. */
  private final int valueOffset;

  private byte @Nullable [] block;
  private int blockOffset;

  StoredElement(
      KeyspaceReader keyspace,
      ElementKeys keys,
      RowKey key,
      byte[] row,
      @Nullable ChunkedValue chunked) {
    this.keys = keys;
    this.key = key;
    this.chunked = chunked;
    storedLength = chunked == null ? row.length : chunked.length();
    block = chunked == null ? row : null;
    valueOffset = keys.hasLongName(key) ? LongNames.getValueOffset(loadBlock(keyspace, 0)) : 0;
  }

  int getNameLength() {
    return valueOffset == 0 ? keys.getName(key).length : valueOffset - LongNames.NAME_OFFSET;
  }

  public int getValueLength() {
    return storedLength - valueOffset;
  }

  /** The caller counts the memory. */
  byte[] readName(KeyspaceReader keyspace) {
    return valueOffset == 0
        ? keys.getName(key)
        : readRange(keyspace, LongNames.NAME_OFFSET, getNameLength());
  }

  /** The caller counts the memory. */
  public byte[] readValue(KeyspaceReader keyspace) {
    return readRange(keyspace, valueOffset, getValueLength());
  }

  public byte readValueByte(KeyspaceReader keyspace, int index) {
    return loadBlock(keyspace, valueOffset + index)[valueOffset + index - blockOffset];
  }

  /** Returns a long name as a bulk string, which may be streamed. */
  Reply createLongNameReply(KeyspaceReader keyspace) {
    return createReply(keyspace, LongNames.NAME_OFFSET, getNameLength());
  }

  /** Returns a part of the value as a bulk string, which may be streamed. */
  public Reply createValueReply(KeyspaceReader keyspace, int start, int length) {
    return createReply(keyspace, valueOffset + start, length);
  }

  /** Returns the rows that the other methods read. */
  public List<RowRange> listRanges() {
    return chunked == null
        ? List.of(RowRange.ofRow(key))
        : chunked.listChunkRanges(0, storedLength);
  }

  public void releaseBlock() {
    block = null;
  }

  private Reply createReply(KeyspaceReader keyspace, int offset, int length) {
    if (chunked == null) {
      return ValueReplies.readRow(keyspace, key, loadBlock(keyspace, offset), offset, length);
    }
    return length <= ValueReplies.MAX_UNSTREAMED_BYTES
        ? ValueReplies.holdBytes(keyspace, readRange(keyspace, offset, length))
        : ValueReplies.readChunks(keyspace, chunked, offset, length);
  }

  private byte[] readRange(KeyspaceReader keyspace, int offset, int length) {
    if (length == 0) {
      return CollectionReader.NO_VALUE;
    }
    if (chunked != null && offset % ChunkedValue.CHUNK_BYTES + length > ChunkedValue.CHUNK_BYTES) {
      return chunked.readRange(keyspace.getRows(), offset, length);
    }
    byte[] loaded = loadBlock(keyspace, offset);
    return length == loaded.length
        ? loaded
        : Arrays.copyOfRange(loaded, offset - blockOffset, offset - blockOffset + length);
  }

  /** Returns the block that has {@code offset}, and sets {@link #blockOffset}. */
  private byte[] loadBlock(KeyspaceReader keyspace, int offset) {
    int startOffset = chunked == null ? 0 : offset - offset % ChunkedValue.CHUNK_BYTES;
    if (block == null || blockOffset != startOffset) {
      block =
          chunked == null
              ? requireNonNull(keyspace.getRows().getValue(key))
              : chunked.readChunk(keyspace.getRows(), offset / ChunkedValue.CHUNK_BYTES);
      blockOffset = startOffset;
    }
    return block;
  }
}

package io.rejoindb.records.row;

import static java.util.Objects.requireNonNull;

import io.netty.buffer.ByteBuf;
import io.rejoindb.store.RowKey;
import io.rejoindb.store.RowRange;
import io.rejoindb.store.RowReader;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * A reference to a large string or field value, whose bytes are in one row for each chunk. Every
 * chunk but the last has {@link #CHUNK_BYTES} bytes. Exactly one row holds each reference.
 *
 * @param slot that of the row with the reference, or {@link SlotTag#ABSENT} for legacy keys
 * @param id a number that the slot never reuses
 */
public record ChunkedValue(int slot, long id, int length) {
  /** Part of the disk format. journal/large-values.md has the measurements behind it. */
  public static final int CHUNK_BYTES = 128 << 10;

  private static final int ENCODED_SIZE = Long.BYTES + Integer.BYTES;

  /** Returns whether a value of {@code length} bytes is written in chunks. */
  public static boolean isLarge(long length) {
    return length > CHUNK_BYTES;
  }

  public static int countChunks(int length) {
    return Math.ceilDiv(length, CHUNK_BYTES);
  }

  public static ChunkedValue decode(int slot, ByteBuffer source) {
    return new ChunkedValue(slot, source.getLong(), source.getInt());
  }

  /** Decodes the row {@link RowKeys#STAGED_VALUES}, in which each reference follows its slot. */
  public static List<ChunkedValue> decodeList(byte @Nullable [] row) {
    List<ChunkedValue> values = new ArrayList<>();
    if (row != null) {
      for (ByteBuffer source = ByteBuffer.wrap(row); source.hasRemaining(); ) {
        values.add(decode(SlotTag.readSlot(source), source));
      }
    }
    return values;
  }

  public static byte[] encodeList(List<ChunkedValue> values) {
    ByteBuffer row =
        ByteBuffer.allocate(
            values.stream().mapToInt(value -> SlotTag.getSize(value.slot) + ENCODED_SIZE).sum());
    values.forEach(value -> SlotTag.writeSlot(row, value.slot).put(value.encode()));
    return row.array();
  }

  public ChunkedValue withSlot(int newSlot) {
    return new ChunkedValue(newSlot, id, length);
  }

  public byte[] encode() {
    return ByteBuffer.allocate(ENCODED_SIZE).putLong(id).putInt(length).array();
  }

  public int getChunkCount() {
    return countChunks(length);
  }

  public RowKey getChunkKey(int index) {
    return RowKeys.forChunk(slot, id, index);
  }

  /** Returns the rows that {@link #writeRange} reads. */
  public List<RowRange> listChunkRanges(int offset, int byteCount) {
    return List.of(
        getChunkRange(offset, byteCount),
        withSlot(SlotTag.ABSENT).getChunkRange(offset, byteCount));
  }

  /** Looks a chunk up under its key, and then under that of the {@link LegacyFormat}. */
  public byte @Nullable [] findChunk(Function<RowKey, byte @Nullable []> lookup, int index) {
    byte[] chunk = lookup.apply(getChunkKey(index));
    return chunk != null ? chunk : lookup.apply(RowKeys.forChunk(SlotTag.ABSENT, id, index));
  }

  private RowRange getChunkRange(int offset, int byteCount) {
    return new RowRange(
        getChunkKey(offset / CHUNK_BYTES), getChunkKey(countChunks(offset + byteCount)));
  }

  /** Appends {@code byteCount} bytes from {@code offset} on to {@code out}, a chunk at a time. */
  public void writeRange(RowReader rows, ByteBuf out, int offset, int byteCount) {
    for (int position = offset; position < offset + byteCount; ) {
      int start = position % CHUNK_BYTES;
      int count = Math.min(CHUNK_BYTES - start, offset + byteCount - position);
      out.writeBytes(readChunk(rows, position / CHUNK_BYTES), start, count);
      position += count;
    }
  }

  public byte[] readChunk(RowReader rows, int index) {
    return requireNonNull(
        findChunk(rows::getValue, index), () -> "chunk " + index + " of " + this + " is missing");
  }

  /** Returns {@code byteCount} bytes from {@code offset} on, which must be a non-empty range. */
  public byte[] readRange(RowReader rows, int offset, int byteCount) {
    int firstIndex = offset / CHUNK_BYTES;
    // Read before the allocation, which a reader of the cache would waste.
    byte[] firstChunk = readChunk(rows, firstIndex);
    rows.countWork(byteCount);
    byte[] range = new byte[byteCount];
    copyOverlap(firstChunk, firstIndex * CHUNK_BYTES, range, offset);
    for (int index = firstIndex + 1; index < countChunks(offset + byteCount); index++) {
      copyOverlap(readChunk(rows, index), index * CHUNK_BYTES, range, offset);
    }
    return range;
  }

  /** Copies the bytes that two parts of a value, which start at the given offsets, both cover. */
  public static void copyOverlap(byte[] source, int sourceOffset, byte[] target, int targetOffset) {
    int start = Math.max(sourceOffset, targetOffset);
    int end = Math.min(sourceOffset + source.length, targetOffset + target.length);
    if (start < end) {
      System.arraycopy(source, start - sourceOffset, target, start - targetOffset, end - start);
    }
  }
}

package io.rejoindb.store.cache;

import static java.util.Objects.requireNonNull;

import io.rejoindb.platform.disk.NativeMemory;
import io.rejoindb.store.RowKey;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Versions of rows in a circular log outside the heap, where the garbage collector never copies
 * them. One thread at a time appends. Readers take no lock: they copy a version, and then check
 * that it was not overwritten meanwhile. Positions only grow, and 0 is never valid.
 *
 * <pre>sequence(8) previousPosition(8) keyLength(4) valueLength(4, or -1 for no row) key value
 * </pre>
 */
public final class VersionRing {
  public static final int CHUNK_BYTES = 256 << 10;

  private static final int PREVIOUS_OFFSET = Long.BYTES;
  private static final int KEY_LENGTH_OFFSET = 2 * Long.BYTES;
  private static final int VALUE_LENGTH_OFFSET = KEY_LENGTH_OFFSET + Integer.BYTES;
  private static final int HEADER_SIZE = VALUE_LENGTH_OFFSET + Integer.BYTES;
  private static final int MAX_CHAIN_LENGTH = 8;
  private static final int CACHE_LINE_BYTES = 64;

  /** Covers the header and a usual key. The CPU's own prefetcher then follows the value. */
  private static final int PREFETCHED_BYTES = 3 * CACHE_LINE_BYTES;

  /** Reads a byte array in the byte order of the chunks. */
  private static final VarHandle NATIVE_LONG =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.nativeOrder());

  /** Chunk number n is at n modulo the length. Chunks are allocated on demand, then reused. */
  private final ByteBuffer[] chunks;

  /** The position after the last version of each chunk. */
  private final long[] chunkEndPositions;

  /** The memory of the chunks beyond the initial capacity. */
  private @Nullable MemorySegment region;

  private long usedRegionBytes;
  private long oldestChunkNumber = 1;
  private long nextChunkNumber = 1;
  private long endPosition = CHUNK_BYTES;
  private volatile long firstValidPosition = CHUNK_BYTES;

  /** A copy of a row's value, which is null if the key has no row. */
  record Version(byte @Nullable [] value) {}

  record StoredVersion(long position, int sizeBytes, int keyHash) {}

  VersionRing(long maxCapacityBytes) {
    chunks = new ByteBuffer[Math.toIntExact(maxCapacityBytes / CHUNK_BYTES)];
    chunkEndPositions = new long[chunks.length];
  }

  /** Returns whether the version at {@code position} is valid and belongs to {@code key}. */
  boolean hasKey(long position, byte[] key) {
    if (position < firstValidPosition) {
      return false;
    }
    ByteBuffer chunk = getChunk(position);
    int offset = getOffset(position);
    return chunk.getInt(offset + KEY_LENGTH_OFFSET) == key.length
        && offset + HEADER_SIZE + key.length <= CHUNK_BYTES
        && hasBytesAt(chunk, offset + HEADER_SIZE, key)
        && isStillValid(position);
  }

  /** Returns whether the valid version at {@code position} has a row. For the appending thread. */
  boolean hasRow(long position) {
    return getChunk(position).getInt(getOffset(position) + VALUE_LENGTH_OFFSET) >= 0;
  }

  /** Returns the newest version, from {@code newestPosition} back, not after {@code sequence}. */
  @Nullable Version readVersion(long newestPosition, int keyLength, long sequence) {
    long position = newestPosition;
    for (int hop = 0; hop < MAX_CHAIN_LENGTH && position >= firstValidPosition; hop++) {
      ByteBuffer chunk = getChunk(position);
      int offset = getOffset(position);
      long versionSequence = chunk.getLong(offset);
      long previousPosition = chunk.getLong(offset + PREVIOUS_OFFSET);
      int valueLength = chunk.getInt(offset + VALUE_LENGTH_OFFSET);
      if (!isStillValid(position)) {
        return null;
      }
      if (versionSequence <= sequence) {
        byte[] value = valueLength < 0 ? null : new byte[valueLength];
        if (value != null) {
          chunk.get(offset + HEADER_SIZE + keyLength, value);
        }
        return isStillValid(position) ? new Version(value) : null;
      }
      position = previousPosition;
    }
    return null;
  }

  /**
   * Loads the start of each valid version into the CPU's caches. Java has no prefetch instruction,
   * and removes unused loads, so their sums overwrite {@code positions}.
   */
  void prefetchVersions(long[] positions) {
    for (int index = 0; index < positions.length; index++) {
      long position = positions[index];
      if (position >= firstValidPosition) {
        ByteBuffer chunk = getChunk(position);
        int endOffset = Math.min(getOffset(position) + PREFETCHED_BYTES, CHUNK_BYTES);
        long sum = 0;
        for (int offset = getOffset(position); offset < endOffset; offset += CACHE_LINE_BYTES) {
          sum += chunk.get(offset);
        }
        positions[index] = sum;
      }
    }
  }

  /** Appends a version and returns its position. It overwrites the oldest ones when full. */
  long appendVersion(
      long sequence,
      long previousPosition,
      byte[] key,
      @Nullable ByteBuffer value,
      long capacityBytes) {
    int valueLength = value == null ? 0 : value.remaining();
    int size = HEADER_SIZE + key.length + valueLength;
    if (endPosition + size > nextChunkNumber * CHUNK_BYTES) {
      startChunk(capacityBytes);
    }
    long position = endPosition;
    ByteBuffer chunk = getChunk(position);
    int offset = getOffset(position);
    chunk.putLong(offset, sequence).putLong(offset + PREVIOUS_OFFSET, previousPosition);
    chunk.putInt(offset + KEY_LENGTH_OFFSET, key.length).put(offset + HEADER_SIZE, key);
    chunk.putInt(offset + VALUE_LENGTH_OFFSET, value == null ? -1 : valueLength);
    if (value != null) {
      chunk.put(offset + HEADER_SIZE + key.length, value, value.position(), valueLength);
    }
    endPosition += size;
    chunkEndPositions[getChunkIndex(position)] = endPosition;
    return position;
  }

  /** Returns whether the next chunk to be started will overwrite the oldest one. */
  boolean isFull(long capacityBytes) {
    return nextChunkNumber - oldestChunkNumber >= capacityBytes / CHUNK_BYTES;
  }

  /** Returns the valid versions of the oldest chunk. Only the appending thread may call it. */
  List<StoredVersion> listOldestVersions() {
    List<StoredVersion> versions = new ArrayList<>();
    long chunkPosition = oldestChunkNumber * CHUNK_BYTES;
    ByteBuffer chunk = getChunk(chunkPosition);
    long position = Math.max(chunkPosition, firstValidPosition);
    while (position < chunkEndPositions[getChunkIndex(chunkPosition)]) {
      int offset = getOffset(position);
      byte[] key = new byte[chunk.getInt(offset + KEY_LENGTH_OFFSET)];
      chunk.get(offset + HEADER_SIZE, key);
      int size = HEADER_SIZE + key.length + Math.max(0, chunk.getInt(offset + VALUE_LENGTH_OFFSET));
      versions.add(new StoredVersion(position, size, new RowKey(key).hashCode()));
      position += size;
    }
    return versions;
  }

  /** Returns the bytes that can be appended without starting a chunk. */
  long getFreeChunkBytes() {
    return nextChunkNumber * CHUNK_BYTES - endPosition;
  }

  /** Appends a copy of {@code version}, which must fit in the free bytes, and returns where. */
  long appendCopy(StoredVersion version) {
    long position = endPosition;
    getChunk(position)
        .put(
            getOffset(position),
            getChunk(version.position()),
            getOffset(version.position()),
            version.sizeBytes());
    endPosition += version.sizeBytes();
    chunkEndPositions[getChunkIndex(position)] = endPosition;
    return position;
  }

  /** Returns the size of the valid versions. */
  long getSizeBytes() {
    return endPosition - firstValidPosition;
  }

  void invalidateAll() {
    firstValidPosition = endPosition;
  }

  /** Reserves the address space of all further chunks, and returns false if there is none. */
  boolean tryReserveRegion() {
    if (region == null) {
      region = NativeMemory.tryReserveRegion((long) chunks.length * CHUNK_BYTES);
    }
    return region != null;
  }

  /**
   * Frees the reserved memory, which is too slow for the caller's thread. Nothing may be appended
   * afterwards.
   */
  void releaseRegion() {
    invalidateAll();
    MemorySegment released = requireNonNull(region);
    Thread.ofPlatform()
        .name("cache-release")
        .daemon()
        .start(() -> NativeMemory.releasePages(released));
  }

  private ByteBuffer allocateChunk() {
    if (region == null) {
      return ByteBuffer.allocateDirect(CHUNK_BYTES);
    }
    usedRegionBytes += CHUNK_BYTES;
    return region.asSlice(usedRegionBytes - CHUNK_BYTES, CHUNK_BYTES).asByteBuffer();
  }

  private void startChunk(long capacityBytes) {
    ByteBuffer chunk;
    if (!isFull(capacityBytes)) {
      chunk = allocateChunk().order(ByteOrder.nativeOrder());
    } else {
      chunk = getChunk(oldestChunkNumber++ * CHUNK_BYTES);
      firstValidPosition = Math.max(firstValidPosition, oldestChunkNumber * CHUNK_BYTES);
      // Readers must learn that the chunk is invalid before they can see its new content.
      VarHandle.storeStoreFence();
    }
    chunks[(int) (nextChunkNumber % chunks.length)] = chunk;
    endPosition = nextChunkNumber++ * CHUNK_BYTES;
  }

  /** Unlike {@link ByteBuffer#equals}, this needs no slice and no wrapper. */
  private static boolean hasBytesAt(ByteBuffer chunk, int offset, byte[] expected) {
    int index = 0;
    for (; index + Long.BYTES <= expected.length; index += Long.BYTES) {
      if (chunk.getLong(offset + index) != (long) NATIVE_LONG.get(expected, index)) {
        return false;
      }
    }
    while (index < expected.length && chunk.get(offset + index) == expected[index]) {
      index++;
    }
    return index == expected.length;
  }

  private boolean isStillValid(long position) {
    VarHandle.loadLoadFence();
    return position >= firstValidPosition;
  }

  private ByteBuffer getChunk(long position) {
    return chunks[getChunkIndex(position)];
  }

  private int getChunkIndex(long position) {
    return (int) (position / CHUNK_BYTES % chunks.length);
  }

  private static int getOffset(long position) {
    return (int) (position % CHUNK_BYTES);
  }
}

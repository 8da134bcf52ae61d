package io.rejoindb.transfer;

import io.rejoindb.storage.image.ImageSource;
import java.time.Duration;

/**
 * Limits the chunks in flight by their latency. On a slow path a full window is a standing queue,
 * and the source's acknowledgements to its leader wait behind it.
 */
public final class ChunkWindow {
  private static final int CHUNKS_PER_STEP = 16;
  private static final int MIN_SIZE = 2;
  private static final long TARGET_LATENCY_NANOS = Duration.ofMillis(10).toNanos();

  private int size = MIN_SIZE;
  private int fullChunkBytes;
  private long minLatencyNanos;
  private long latencySumNanos;
  private int chunkCount;

  public int getSize() {
    return size;
  }

  /** Records a chunk of which {@code byteCount} bytes were transferred. Only full ones count. */
  public void recordChunk(int byteCount, long latencyNanos) {
    if (byteCount < fullChunkBytes) {
      return;
    }
    minLatencyNanos =
        byteCount > fullChunkBytes ? latencyNanos : Math.min(minLatencyNanos, latencyNanos);
    fullChunkBytes = byteCount;
    latencySumNanos += latencyNanos;
    if (++chunkCount == CHUNKS_PER_STEP) {
      // A long round trip is no queue.
      long targetNanos = Math.max(TARGET_LATENCY_NANOS, minLatencyNanos + TARGET_LATENCY_NANOS / 2);
      int change = latencySumNanos / chunkCount > targetNanos ? -1 : 1;
      size = Math.clamp(size + change, MIN_SIZE, ImageSource.MAX_PREFETCH_LIMIT);
      latencySumNanos = 0;
      chunkCount = 0;
    }
  }
}

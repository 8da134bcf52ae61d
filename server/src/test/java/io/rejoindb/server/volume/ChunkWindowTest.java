package io.rejoindb.server.volume;

import static org.assertj.core.api.Assertions.assertThat;

import io.rejoindb.transfer.ChunkWindow;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ChunkWindowTest {
  private static final int CHUNK_BYTES = 256 << 10;

  @ParameterizedTest
  @CsvSource({"10, 2, 2, 3", "55, 2, 2, 3", "400, 2, 8, 8", "55, 80, 8, 8"})
  void fillsThePathWithoutQueueing(
      long megabytesPerSecond, long roundTripMillis, int minSize, int maxSize) {
    ChunkWindow window = new ChunkWindow();
    long chunkNanos = CHUNK_BYTES * 1_000L / megabytesPerSecond;
    long idleLatencyNanos = roundTripMillis * 1_000_000 + chunkNanos;

    window.recordChunk(CHUNK_BYTES, idleLatencyNanos);
    for (int index = 0; index < 1_000; index++) {
      window.recordChunk(CHUNK_BYTES, Math.max(idleLatencyNanos, window.getSize() * chunkNanos));
      window.recordChunk(0, 1);
      if (index > 200) {
        assertThat(window.getSize()).isBetween(minSize, maxSize);
      }
    }
  }
}

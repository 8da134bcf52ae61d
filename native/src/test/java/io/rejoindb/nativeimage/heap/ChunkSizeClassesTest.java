package io.rejoindb.nativeimage.heap;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class ChunkSizeClassesTest {
  @Test
  void chunkHoldsItsArrayInWholePagesAndWastesAtMostAnEighth() {
    for (long byteCount = 128 << 10; byteCount <= 4 << 20; byteCount += 1016) {
      long chunkBytes = ChunkSizeClasses.getByteCount(ChunkSizeClasses.findClass(byteCount));

      assertThat(chunkBytes).isBetween(byteCount, byteCount + byteCount / 8);
      assertThat(chunkBytes % 4096).isZero();
    }
  }

  @Test
  void chunksOfOverFourMibHaveNoClass() {
    assertThat(ChunkSizeClasses.findClass(4 << 20)).isEqualTo(ChunkSizeClasses.COUNT - 1);
    assertThat(ChunkSizeClasses.findClass((4 << 20) + 1)).isEqualTo(ChunkSizeClasses.NONE);
  }
}

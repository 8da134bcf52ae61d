package io.rejoindb.nativeimage.heap;

import com.oracle.svm.core.Uninterruptible;

/** The sizes of the chunks that {@link LargeChunkPool} reuses. Rounding adds at most an eighth. */
final class ChunkSizeClasses {
  static final int NONE = -1;

  private static final int MIN_SHIFT = 17;
  private static final int MAX_SHIFT = 22;
  private static final int CLASSES_PER_DOUBLING = 8;
  static final int COUNT = (MAX_SHIFT - MIN_SHIFT) * CLASSES_PER_DOUBLING + 1;

  private ChunkSizeClasses() {}

  /** Returns the least class that holds {@code byteCount}, or {@link #NONE} if none does. */
  @Uninterruptible(reason = Uninterruptible.CALLED_FROM_UNINTERRUPTIBLE_CODE, mayBeInlined = true)
  static int findClass(long byteCount) {
    for (int sizeClass = 0; sizeClass < COUNT; sizeClass++) {
      if (getByteCount(sizeClass) >= byteCount) {
        return sizeClass;
      }
    }
    return NONE;
  }

  @Uninterruptible(reason = Uninterruptible.CALLED_FROM_UNINTERRUPTIBLE_CODE, mayBeInlined = true)
  static long getByteCount(int sizeClass) {
    long baseBytes = 1L << (MIN_SHIFT + sizeClass / CLASSES_PER_DOUBLING);
    return baseBytes + baseBytes / CLASSES_PER_DOUBLING * (sizeClass % CLASSES_PER_DOUBLING);
  }
}

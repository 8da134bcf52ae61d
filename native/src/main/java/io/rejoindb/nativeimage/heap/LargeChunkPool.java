package io.rejoindb.nativeimage.heap;

import static com.oracle.svm.core.Uninterruptible.CALLED_FROM_UNINTERRUPTIBLE_CODE;

import com.oracle.svm.core.Uninterruptible;
import com.oracle.svm.core.genscavenge.AddressRangeCommittedMemoryProvider;
import com.oracle.svm.core.jdk.UninterruptibleUtils.AtomicPointer;
import com.oracle.svm.core.os.CommittedMemoryProvider;
import java.util.Arrays;
import jdk.graal.compiler.word.Word;
import org.graalvm.word.Pointer;
import org.graalvm.word.PointerBase;
import org.graalvm.word.UnsignedWord;

/**
 * Reuses the chunks of large arrays, such as a hot group's log entries. The runtime would map each
 * anew, and unmap it within a collection's pause. It does not assume that a chunk is zeroed.
 *
 * <p>Only the collector frees chunks, while all threads are stopped. So the free lists shrink
 * between collections, and an uninterruptible compare-and-set cannot see a head that has returned.
 */
final class LargeChunkPool extends AddressRangeCommittedMemoryProvider {
  /** By size class. The first word of a free chunk points to the next one. */
  private final AtomicPointer<Pointer>[] freeLists = createFreeLists();

  /** What the current collection has freed. */
  private long freedBytes;

  private long retainedBytes;

  static LargeChunkPool getInstance() {
    return (LargeChunkPool) CommittedMemoryProvider.get();
  }

  @Override
  @Uninterruptible(reason = CALLED_FROM_UNINTERRUPTIBLE_CODE, mayBeInlined = true)
  public Pointer allocateUnalignedChunk(UnsignedWord byteCount) {
    int sizeClass = ChunkSizeClasses.findClass(byteCount.rawValue());
    if (sizeClass == ChunkSizeClasses.NONE) {
      return super.allocateUnalignedChunk(byteCount);
    }
    Pointer chunk = takeChunk(sizeClass);
    return chunk.isNonNull()
        ? chunk
        : super.allocateUnalignedChunk(Word.unsigned(ChunkSizeClasses.getByteCount(sizeClass)));
  }

  @Override
  @Uninterruptible(reason = CALLED_FROM_UNINTERRUPTIBLE_CODE, mayBeInlined = true)
  public void freeUnalignedChunk(PointerBase chunk, UnsignedWord byteCount) {
    int sizeClass = ChunkSizeClasses.findClass(byteCount.rawValue());
    if (sizeClass == ChunkSizeClasses.NONE) {
      super.freeUnalignedChunk(chunk, byteCount);
      return;
    }
    ((Pointer) chunk).writeWord(0, freeLists[sizeClass].get());
    freeLists[sizeClass].set((Pointer) chunk);
    freedBytes += ChunkSizeClasses.getByteCount(sizeClass);
  }

  /** Returns the size of the free chunks at the end of the last collection. */
  long getRetainedBytes() {
    return retainedBytes;
  }

  /**
   * Ends a collection. Keeps at most {@code maxBytes}, and at most one and a half times what the
   * collection has freed. The classes give up chunks in turn, so that an unused one drains.
   */
  void releaseSurplus(long maxBytes) {
    long limitBytes = Math.min(maxBytes, freedBytes + freedBytes / 2);
    freedBytes = 0;
    retainedBytes = sumFreeBytes();
    for (int sizeClass = 0;
        retainedBytes > limitBytes;
        sizeClass = (sizeClass + 1) % ChunkSizeClasses.COUNT) {
      Pointer chunk = takeChunk(sizeClass);
      if (chunk.isNonNull()) {
        long byteCount = ChunkSizeClasses.getByteCount(sizeClass);
        super.freeUnalignedChunk(chunk, Word.unsigned(byteCount));
        retainedBytes -= byteCount;
      }
    }
  }

  private long sumFreeBytes() {
    long byteCount = 0;
    for (int sizeClass = 0; sizeClass < ChunkSizeClasses.COUNT; sizeClass++) {
      for (Pointer chunk = freeLists[sizeClass].get();
          chunk.isNonNull();
          chunk = chunk.readWord(0)) {
        byteCount += ChunkSizeClasses.getByteCount(sizeClass);
      }
    }
    return byteCount;
  }

  /** Returns the null pointer if no chunk of {@code sizeClass} is free. */
  @Uninterruptible(reason = "A collection must not add to the list meanwhile.")
  private Pointer takeChunk(int sizeClass) {
    AtomicPointer<Pointer> list = freeLists[sizeClass];
    while (true) {
      Pointer chunk = list.get();
      if (chunk.isNull() || list.compareAndSet(chunk, chunk.readWord(0))) {
        return chunk;
      }
    }
  }

  @SuppressWarnings({"unchecked", "rawtypes"}) // Uninterruptible code cannot call a List.
  private static AtomicPointer<Pointer>[] createFreeLists() {
    AtomicPointer<Pointer>[] lists = new AtomicPointer[ChunkSizeClasses.COUNT];
    Arrays.setAll(lists, _ -> new AtomicPointer<Pointer>());
    return lists;
  }
}

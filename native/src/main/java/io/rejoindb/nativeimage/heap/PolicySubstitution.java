package io.rejoindb.nativeimage.heap;

import com.oracle.svm.core.annotate.Alias;
import com.oracle.svm.core.annotate.Substitute;
import com.oracle.svm.core.annotate.TargetClass;
import com.oracle.svm.core.genscavenge.HeapImpl;
import com.oracle.svm.core.genscavenge.HeapParameters;
import com.oracle.svm.core.heap.GCCause;
import jdk.graal.compiler.word.Word;
import org.graalvm.word.UnsignedWord;

/**
 * Makes the policy that {@code image.options} selects follow {@link HeapSizer}. The builder has no
 * option for a policy of one's own, and its default touches 35 MiB in every process.
 */
@TargetClass(className = "com.oracle.svm.core.genscavenge.ProportionateSpacesPolicy")
final class PolicySubstitution {
  @Substitute
  public boolean shouldCollectCompletely(boolean followsYoungCollection) {
    return followsYoungCollection && State.SIZER.isCompleteCollectionDue();
  }

  @Substitute
  @SuppressWarnings("unused") // The signature is the original's.
  public void onCollectionEnd(boolean isComplete, GCCause cause) {
    BasePolicy policy = (BasePolicy) (Object) this;
    long oldBytes = HeapImpl.getAccounting().getOldUsedBytes().rawValue();
    long youngLimit = policy.getMaximumYoungGenerationSize().rawValue();
    long freeBytes = policy.getMaximumHeapSize().rawValue() - oldBytes;
    if (isComplete) {
      State.SIZER.recordCompleteCollection(oldBytes);
    } else {
      State.SIZER.recordYoungCollection(
          System.nanoTime(), oldBytes, Math.min(youngLimit, freeBytes) / 4 * 3);
      State.SIZER.reserveRoomForCopies(oldBytes, policy.getMaximumHeapSize().rawValue());
    }
    State.spareBytes = State.SIZER.computeSpareBytes(oldBytes, freeBytes);
    LargeChunkPool.getInstance()
        .releaseSurplus(State.SIZER.getEdenBytes() - HeapSizer.MIN_EDEN_BYTES + State.spareBytes);
    policy.edenSize = Word.unsigned(State.SIZER.getEdenBytes());
    policy.survivorSize = Word.unsigned(youngLimit / 4);
    policy.oldSize = Word.unsigned(oldBytes);
  }

  static final class State {
    static final HeapSizer SIZER = new HeapSizer();

    @SuppressWarnings("NonFinalStaticField") // Only the collector uses it.
    static long spareBytes;

    private State() {}
  }

  @TargetClass(className = "com.oracle.svm.core.genscavenge.AbstractCollectionPolicy")
  @SuppressWarnings("NullAway.Init") // An alias has no storage.
  static final class BasePolicy {
    @Alias UnsignedWord edenSize;
    @Alias UnsignedWord survivorSize;
    @Alias UnsignedWord oldSize;

    @Alias
    native UnsignedWord getMaximumHeapSize();

    @Alias
    native UnsignedWord getMaximumYoungGenerationSize();

    @Substitute
    public boolean shouldCollectOnAllocation() {
      return edenSize.aboveThan(0)
          && (HeapImpl.getAccounting().getEdenUsedBytes().aboveOrEqual(edenSize)
              || State.SIZER.hasBecomeQuiet(System.nanoTime()));
    }

    /** The next cycle needs chunks for eden and for its survivors, less those of large arrays. */
    @Substitute
    public UnsignedWord getMaximumFreeAlignedChunksSize() {
      long survivorBytes =
          Math.max(edenSize.rawValue() / 4, HeapParameters.getAlignedHeapChunkSize().rawValue());
      long freeBytes = edenSize.rawValue() + survivorBytes + State.spareBytes;
      return Word.unsigned(freeBytes - LargeChunkPool.getInstance().getRetainedBytes());
    }

    /** The collector raises this to its minimum, which gives eden 4 MiB. */
    @Substitute
    UnsignedWord getInitialHeapSize() {
      return Word.zero();
    }
  }
}

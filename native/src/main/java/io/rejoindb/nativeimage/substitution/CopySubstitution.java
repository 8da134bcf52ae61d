package io.rejoindb.nativeimage.substitution;

import com.oracle.svm.core.Uninterruptible;
import com.oracle.svm.core.UnmanagedMemoryUtil;
import com.oracle.svm.core.annotate.Substitute;
import com.oracle.svm.core.annotate.TargetClass;
import org.graalvm.word.Pointer;
import org.graalvm.word.UnsignedWord;

/**
 * Copies primitive arrays and buffers with vector instructions. The original moves one word each.
 */
@TargetClass(UnmanagedMemoryUtil.class)
final class CopySubstitution {
  @Substitute
  @Uninterruptible(reason = Uninterruptible.CALLED_FROM_UNINTERRUPTIBLE_CODE, mayBeInlined = true)
  public static void copy(Pointer source, Pointer target, UnsignedWord byteCount) {
    GlueFunctions.moveBytes(target, source, byteCount);
  }

  @Substitute
  @Uninterruptible(reason = Uninterruptible.CALLED_FROM_UNINTERRUPTIBLE_CODE, mayBeInlined = true)
  public static void copyForward(Pointer source, Pointer target, UnsignedWord byteCount) {
    GlueFunctions.moveBytes(target, source, byteCount);
  }
}

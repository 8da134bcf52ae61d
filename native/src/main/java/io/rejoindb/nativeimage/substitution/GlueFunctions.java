package io.rejoindb.nativeimage.substitution;

import static org.graalvm.nativeimage.c.function.CFunction.Transition.NO_TRANSITION;

import com.oracle.svm.core.Uninterruptible;
import com.oracle.svm.core.hub.LayoutEncoding;
import com.oracle.svm.core.snippets.KnownIntrinsics;
import jdk.graal.compiler.word.Word;
import org.graalvm.nativeimage.c.function.CFunction;
import org.graalvm.nativeimage.c.type.CCharPointer;

/** The functions of {@code runtime_support.c} and of the C library that substitutions call. */
final class GlueFunctions {
  private GlueFunctions() {}

  @CFunction("dlsym")
  static native long findSymbol(long library, CCharPointer name);

  @CFunction("call_function")
  static native long callFunction(
      long function, long first, long second, long third, long fourth, long fifth);

  @CFunction(value = "get_saved_errno", transition = NO_TRANSITION)
  static native int getSavedErrno();

  @CFunction(value = "update_crc32c", transition = NO_TRANSITION)
  static native int updateCrc(int crc, long address, long byteCount);

  @Uninterruptible(reason = "The collector must not move the array.")
  static int updateCrcFromArray(int crc, byte[] bytes, int offset, int byteCount) {
    long elementOffset =
        LayoutEncoding.getArrayElementOffset(
                KnownIntrinsics.readHub(bytes).getLayoutEncoding(), offset)
            .rawValue();
    return updateCrc(
        crc, Word.objectToUntrackedPointer(bytes).rawValue() + elementOffset, byteCount);
  }
}

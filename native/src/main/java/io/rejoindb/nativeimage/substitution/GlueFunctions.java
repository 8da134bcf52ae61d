package io.rejoindb.nativeimage.substitution;

import static org.graalvm.nativeimage.c.function.CFunction.Transition.NO_TRANSITION;

import com.oracle.svm.core.Uninterruptible;
import com.oracle.svm.core.hub.LayoutEncoding;
import com.oracle.svm.core.snippets.KnownIntrinsics;
import jdk.graal.compiler.word.Word;
import org.graalvm.nativeimage.c.function.CFunction;
import org.graalvm.nativeimage.c.type.CCharPointer;
import org.graalvm.word.Pointer;
import org.graalvm.word.UnsignedWord;

/** The functions of {@code native/src/main/c} and of the C library that substitutions call. */
final class GlueFunctions {
  private GlueFunctions() {}

  @CFunction("dlsym")
  static native long findSymbol(long library, CCharPointer name);

  @CFunction("call_function")
  static native long callFunction(
      long function, long first, long second, long third, long fourth, long fifth);

  @CFunction(value = "get_saved_errno", transition = NO_TRANSITION)
  static native int getSavedErrno();

  @CFunction(value = "memmove", transition = NO_TRANSITION)
  static native void moveBytes(Pointer target, Pointer source, UnsignedWord byteCount);

  @CFunction(value = "update_crc32c", transition = NO_TRANSITION)
  static native int updateCrc32c(int crc, long address, long byteCount);

  @CFunction(value = "update_crc32", transition = NO_TRANSITION)
  private static native int updateCrc32(int crc, long address, long byteCount);

  @Uninterruptible(reason = "The collector must not move the array.")
  static int updateCrc32cFromArray(int crc, byte[] bytes, int offset, int byteCount) {
    return updateCrc32c(crc, getAddress(bytes, offset), byteCount);
  }

  @Uninterruptible(reason = "The collector must not move the array.")
  static int updateCrc32FromArray(int crc, byte[] bytes, int offset, int byteCount) {
    return updateCrc32(crc, getAddress(bytes, offset), byteCount);
  }

  @Uninterruptible(reason = "The collector must not move the array.", callerMustBe = true)
  private static long getAddress(byte[] bytes, int offset) {
    int layout = KnownIntrinsics.readHub(bytes).getLayoutEncoding();
    return Word.objectToUntrackedPointer(bytes).rawValue()
        + LayoutEncoding.getArrayElementOffset(layout, offset).rawValue();
  }
}

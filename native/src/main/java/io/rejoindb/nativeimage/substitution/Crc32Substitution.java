package io.rejoindb.nativeimage.substitution;

import com.oracle.svm.core.annotate.Substitute;
import com.oracle.svm.core.annotate.TargetClass;
import java.util.zip.CRC32;

/** Uses carry-less multiplication instead of a JNI call that pins the array. */
@TargetClass(CRC32.class)
final class Crc32Substitution {
  @Substitute
  static int updateBytes0(int crc, byte[] bytes, int offset, int byteCount) {
    return GlueFunctions.updateCrc32FromArray(crc, bytes, offset, byteCount);
  }
}

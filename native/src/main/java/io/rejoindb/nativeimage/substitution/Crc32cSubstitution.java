package io.rejoindb.nativeimage.substitution;

import com.oracle.svm.core.annotate.Substitute;
import com.oracle.svm.core.annotate.TargetClass;
import java.util.zip.CRC32C;

/** Uses the CPU's CRC32C instruction, for which this compiler has no intrinsic. */
@TargetClass(CRC32C.class)
final class Crc32cSubstitution {
  @Substitute
  static int updateBytes(int crc, byte[] bytes, int offset, int end) {
    return GlueFunctions.updateCrc32cFromArray(crc, bytes, offset, end - offset);
  }

  @Substitute
  static int updateDirectByteBuffer(int crc, long address, int offset, int end) {
    return GlueFunctions.updateCrc32c(crc, address + offset, end - offset);
  }
}

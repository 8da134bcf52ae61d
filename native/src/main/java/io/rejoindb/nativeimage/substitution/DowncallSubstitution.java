package io.rejoindb.nativeimage.substitution;

import com.oracle.svm.core.annotate.Substitute;
import com.oracle.svm.core.annotate.TargetClass;
import org.graalvm.nativeimage.c.type.CTypeConversion;
import org.graalvm.nativeimage.c.type.CTypeConversion.CCharPointerHolder;

/** Calls through GraalVM's C interface, since the builder's modules include no FFM linker. */
@Substitute
@TargetClass(className = "io.rejoindb.platform.disk.Downcall")
final class DowncallSubstitution {
  @Substitute
  static long findFunction(String name) {
    try (CCharPointerHolder text = CTypeConversion.toCString(name)) {
      return GlueFunctions.findSymbol(0, text.get());
    }
  }

  @Substitute
  static long invoke(
      boolean isVariadic,
      long function,
      long first,
      long second,
      long third,
      long fourth,
      long fifth) {
    return GlueFunctions.callFunction(function, first, second, third, fourth, fifth);
  }

  @Substitute
  static int getErrno() {
    return GlueFunctions.getSavedErrno();
  }
}

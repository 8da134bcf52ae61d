package io.rejoindb.nativeimage.substitution;

import com.oracle.svm.core.annotate.Alias;
import com.oracle.svm.core.annotate.InjectAccessors;
import com.oracle.svm.core.annotate.TargetClass;

/** Limits Netty's direct memory by this process's heap, as on the JVM, and not by the builder's. */
@TargetClass(className = "io.netty.util.internal.PlatformDependent")
final class NettySubstitution {
  @Alias
  @InjectAccessors(LimitAccessor.class)
  @SuppressWarnings("NonFinalStaticField") // An alias has no storage.
  static long DIRECT_MEMORY_LIMIT;

  static final class LimitAccessor {
    private LimitAccessor() {}

    static long get() {
      return Runtime.getRuntime().maxMemory();
    }
  }
}

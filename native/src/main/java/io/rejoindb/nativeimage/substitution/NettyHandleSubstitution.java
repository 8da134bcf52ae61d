package io.rejoindb.nativeimage.substitution;

import com.oracle.svm.core.annotate.Substitute;
import com.oracle.svm.core.annotate.TargetClass;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/**
 * Calls directly what Netty calls through method handles, which the executable would interpret for
 * every array that is written to a buffer.
 */
@TargetClass(className = "io.netty.util.internal.PlatformDependent0")
final class NettyHandleSubstitution {
  private NettyHandleSubstitution() {}

  @Substitute
  static ByteBuffer absolutePut(
      ByteBuffer target, int index, byte[] source, int offset, int length) {
    return target.put(index, source, offset, length);
  }

  @Substitute
  static ByteBuffer absolutePut(
      ByteBuffer target, int index, ByteBuffer source, int offset, int length) {
    return target.put(index, source, offset, length);
  }

  @Substitute
  static ByteBuffer offsetSlice(ByteBuffer buffer, int index, int length) {
    return buffer.slice(index, length);
  }

  @Substitute
  static boolean isVirtualThread(@Nullable Thread thread) {
    return thread != null && thread.isVirtual();
  }
}

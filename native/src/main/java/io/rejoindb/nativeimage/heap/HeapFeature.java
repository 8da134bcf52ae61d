package io.rejoindb.nativeimage.heap;

import com.oracle.svm.core.os.CommittedMemoryProvider;
import org.graalvm.nativeimage.ImageSingletons;
import org.graalvm.nativeimage.hosted.Feature;

/** Makes the heap take its memory from {@link LargeChunkPool}. */
public final class HeapFeature implements Feature {
  @Override
  public void afterRegistration(AfterRegistrationAccess access) {
    ImageSingletons.add(CommittedMemoryProvider.class, new LargeChunkPool());
  }
}

package io.rejoindb.testbed.bench;

import com.sun.management.HotSpotDiagnosticMXBean;
import java.lang.management.ManagementFactory;

/**
 * Sets ZGC's soft limit on this JVM's heap. Without one, the generator keeps allocating from pages
 * that it has never touched, which costs a third or more of its throughput
 * (journal/load-generator.md). The checker needs the whole heap, so the limit cannot be a JVM
 * option.
 */
final class SoftHeapLimit {
  private static final long LIMIT_UNDER_LOAD_BYTES = 1L << 30;

  private SoftHeapLimit() {}

  static void applyForLoad() {
    setLimit(Math.min(LIMIT_UNDER_LOAD_BYTES, Runtime.getRuntime().maxMemory()));
  }

  static void remove() {
    setLimit(Runtime.getRuntime().maxMemory());
  }

  private static void setLimit(long byteCount) {
    ManagementFactory.getPlatformMXBean(HotSpotDiagnosticMXBean.class)
        .setVMOption("SoftMaxHeapSize", Long.toString(byteCount));
  }
}

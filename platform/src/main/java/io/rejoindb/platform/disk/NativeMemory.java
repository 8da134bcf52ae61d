package io.rejoindb.platform.disk;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.ref.Reference;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Large regions outside the heap, through the downcall that is already linked for file access. */
public final class NativeMemory {
  static final long HUGE_PAGE_BYTES = 2 << 20;
  private static final int MADV_DONTNEED = 4;
  private static final int MADV_HUGEPAGE = 14;

  private NativeMemory() {}

  /**
   * Reserves address space, which takes memory as it is written, in huge pages if the kernel has
   * some. The garbage collector frees it. Returns null if the kernel refuses.
   */
  @SuppressWarnings("restricted") // Every launcher enables native access.
  public static @Nullable MemorySegment tryReserveRegion(long byteCount) {
    long alignedBytes = Math.ceilDiv(byteCount, HUGE_PAGE_BYTES) * HUGE_PAGE_BYTES;
    long address = SystemCall.ALIGNED_ALLOC.call(HUGE_PAGE_BYTES, alignedBytes);
    if (address == 0) {
      return null;
    }
    SystemCall.MADVISE.call(address, alignedBytes, MADV_HUGEPAGE, 0);
    return MemorySegment.ofAddress(address)
        .reinterpret(alignedBytes, Arena.ofAuto(), _ -> SystemCall.FREE.call(address, 0));
  }

  /** Returns the memory of {@code region} to the kernel. It stays readable, as zeros. */
  public static void releasePages(MemorySegment region) {
    try {
      SystemCall.MADVISE.call(region.address(), region.byteSize(), MADV_DONTNEED, 0);
    } finally {
      Reference.reachabilityFence(region);
    }
  }

  /**
   * Returns how much memory can be taken before less than a fifth of the machine's is available.
   */
  public static long readSpareBytes() {
    try {
      Matcher sizes =
          Pattern.compile("(?s)MemTotal: *(\\d+) kB.*MemAvailable: *(\\d+) kB")
              .matcher(Files.readString(Path.of("/proc/meminfo")));
      return sizes.find()
          ? (Long.parseLong(sizes.group(2)) - Long.parseLong(sizes.group(1)) / 5) << 10
          : 0;
    } catch (IOException _) {
      return 0;
    }
  }
}

package io.rejoindb.platform.disk;

import io.rejoindb.platform.concurrent.PooledExecutor;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Has the kernel map the process's machine code and constants in huge pages, which stay shared with
 * other processes. At an ordinary load, every request starts with a cold TLB. A kernel or file
 * system that lacks the feature refuses, and nothing changes. See journal/native-speed.md.
 */
public final class HugeCodePages {
  private static final int MADV_COLLAPSE = 25;
  private static final Path MODE_FILE = Path.of("/sys/kernel/mm/transparent_hugepage/enabled");

  /** The first process of a machine reads the whole files, which must not delay its start. */
  private static final long DELAY_SECONDS = 1;

  /** A private mapping of a file that is not writable. */
  private static final String MAPPING_PATTERN = "([0-9a-f]+)-([0-9a-f]+) r-[x-]p [^/]*/.*";

  record Mapping(long address, long byteCount) {}

  private HugeCodePages() {}

  /** Returns at once. */
  public static void requestSoon() {
    CompletableFuture.delayedExecutor(
            DELAY_SECONDS, TimeUnit.SECONDS, PooledExecutor.createUnlimited("huge-pages"))
        .execute(HugeCodePages::collapseMappings);
  }

  private static void collapseMappings() {
    try {
      // MADV_COLLAPSE ignores this setting.
      if (!Files.readString(MODE_FILE).contains("[never]")) {
        for (Mapping mapping :
            selectMappings(
                Files.readAllLines(Path.of("/proc/self/maps"), StandardCharsets.ISO_8859_1))) {
          SystemCall.MADVISE.call(mapping.address, mapping.byteCount, MADV_COLLAPSE, 0);
        }
      }
    } catch (IOException _) {
      // The kernel has no huge pages.
    }
  }

  /** Returns the constant file mappings among {@code lines} that can hold a huge page. */
  static List<Mapping> selectMappings(List<String> lines) {
    return lines.stream()
        .map(Pattern.compile(MAPPING_PATTERN)::matcher)
        .filter(Matcher::matches)
        .map(match -> {
          long address = Long.parseUnsignedLong(match.group(1), 16);
          return new Mapping(address, Long.parseUnsignedLong(match.group(2), 16) - address);
        })
        .filter(mapping -> mapping.byteCount >= NativeMemory.HUGE_PAGE_BYTES)
        .toList();
  }
}

package io.rejoindb.testbed.check;

import io.rejoindb.testbed.history.HistoryFile;
import io.rejoindb.testbed.history.HistoryFormatException;
import io.rejoindb.testbed.history.Operation;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/**
 * Checks every operation of one or more history files as one history.
 *
 * <p>Keys are split into shards by hash. Each shard is one pass over the files, a few passes run in
 * parallel, and the number of shards is chosen so that those fit in the heap.
 */
public final class HistoryChecker {
  /** The assumed maximum difference between the clocks of any two histories. */
  public static final Duration DEFAULT_CLOCK_SKEW = Duration.ofMillis(10);

  private static final int PARALLEL_SHARD_COUNT = 4;

  /** A generous estimate of the heap that a write, or a key that is only read, occupies. */
  private static final long BYTES_PER_WRITE = 400;

  /** For the memory estimate, one read in this many is taken to be the only one of its key. */
  private static final long READS_PER_DISTINCT_KEY = 4;

  private final Map<Integer, HistoryFile> filesBySourceId;
  private final Duration clockSkew;
  private final ViolationCollector violations = new ViolationCollector();

  private HistoryChecker(Map<Integer, HistoryFile> filesBySourceId, Duration clockSkew) {
    this.filesBySourceId = filesBySourceId;
    this.clockSkew = filesBySourceId.size() > 1 ? clockSkew : Duration.ZERO;
  }

  /** Checks one history, whose timestamps all come from one clock. */
  public static CheckResult check(Path file) throws IOException {
    return check(List.of(file), Duration.ZERO);
  }

  /**
   * Merges and checks {@code files}.
   *
   * @param clockSkew the maximum difference between the clocks of any two of the files. With more
   *     than one file, an operation precedes another only if it completed more than this before the
   *     other's invocation.
   * @throws HistoryFormatException if a file is damaged, incomplete or given twice
   */
  public static CheckResult check(List<Path> files, Duration clockSkew) throws IOException {
    if (clockSkew.isNegative()) {
      throw new IllegalArgumentException("clockSkew=" + clockSkew + " is negative");
    }
    Map<Integer, HistoryFile> filesBySourceId = new LinkedHashMap<>();
    for (Path path : files) {
      HistoryFile file = HistoryFile.open(path);
      HistoryFile duplicate = filesBySourceId.put(file.sourceId(), file);
      if (duplicate != null) {
        throw new HistoryFormatException(path, "is the same history as " + duplicate.path());
      }
    }
    try {
      return new HistoryChecker(filesBySourceId, clockSkew).checkAllShards();
    } catch (UncheckedIOException e) {
      throw e.getCause();
    }
  }

  private CheckResult checkAllShards() {
    Collection<HistoryFile> files = filesBySourceId.values();
    long operationCount = files.stream().mapToLong(HistoryFile::operationCount).sum();
    long writeCount = files.stream().mapToLong(HistoryFile::writeCount).sum();
    long estimatedBytes =
        (writeCount + (operationCount - writeCount) / READS_PER_DISTINCT_KEY) * BYTES_PER_WRITE;
    int roundCount = Math.clamp(2 * estimatedBytes / Runtime.getRuntime().maxMemory(), 0, 999) + 1;
    int shardCount = roundCount * PARALLEL_SHARD_COUNT;
    long readBackKeyCount = 0;
    for (int firstShard = 0; firstShard < shardCount; firstShard += PARALLEL_SHARD_COUNT) {
      readBackKeyCount +=
          IntStream.range(firstShard, firstShard + PARALLEL_SHARD_COUNT)
              .parallel()
              .mapToLong(shard -> checkShard(shard, shardCount))
              .sum();
    }
    return new CheckResult(
        operationCount,
        readBackKeyCount,
        clockSkew,
        violations.getCounts(),
        violations.getExamples());
  }

  /** Returns the number of keys of {@code shard} that were read back. */
  private long checkShard(int shard, int shardCount) {
    var checker = new ShardChecker(violations, filesBySourceId::containsKey);
    try {
      for (HistoryFile file : filesBySourceId.values()) {
        file.forEachOperation(operation -> {
          if (Math.floorMod(Long.hashCode(operation.key()), shardCount) == shard) {
            checker.add(addClockSkew(operation));
          }
        });
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return checker.check();
  }

  private Operation addClockSkew(Operation operation) {
    return new Operation(
        operation.key(),
        operation.invocationNanos(),
        operation.completionNanos() + clockSkew.toNanos(),
        operation.outcome(),
        operation.action());
  }
}

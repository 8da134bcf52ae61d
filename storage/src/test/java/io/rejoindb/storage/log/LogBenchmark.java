package io.rejoindb.storage.log;

import io.rejoindb.consensus.model.DataEntry;
import io.rejoindb.consensus.model.LogIndex;
import io.rejoindb.consensus.model.LogPosition;
import io.rejoindb.platform.disk.LocalDisk;
import io.rejoindb.storage.Fixtures;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;

/**
 * Measures appends, segment rolls and opening on a real disk. It is not a test; docs/storage.md has
 * the command. The argument is an empty directory.
 */
final class LogBenchmark {
  private static final long RETAINED_BYTES = 1L << 30;

  private LogBenchmark() {}

  public static void main(String[] arguments) throws Exception {
    try (LocalDisk disk = LocalDisk.lock(Path.of(arguments[0]))) {
      measureAppends(disk, 1 << 10, 30_000);
      measureAppends(disk, 256 << 10, 12_000);
    }
  }

  private static void measureAppends(LocalDisk disk, int payloadBytes, int batchCount)
      throws Exception {
    byte[] payload = new byte[payloadBytes];
    new Random(1).nextBytes(payload);
    List<Long> ordinaryNanos = new ArrayList<>();
    List<Long> rollNanos = new ArrayList<>();
    long startNanos = System.nanoTime();
    try (Log log = Log.create(disk, "log", LogOptions.DEFAULT, 1, LogPosition.ZERO);
        ExecutorService maintainer = Executors.newSingleThreadExecutor()) {
      Future<?> maintenance = CompletableFuture.completedFuture(null);
      for (int index = 1; index <= batchCount; index++) {
        if (!log.hasSpareSegment() && maintenance.isDone()) {
          maintenance = maintainer.submit(() -> runMaintenance(log));
        }
        Segment segment = log.layout.segments().getLast();
        long appendStartNanos = System.nanoTime();
        log.append(List.of(new DataEntry(Fixtures.createPosition(1, index), payload)));
        long elapsedNanos = System.nanoTime() - appendStartNanos;
        (segment.equals(log.layout.segments().getLast()) ? ordinaryNanos : rollNanos)
            .add(elapsedNanos);
      }
      maintenance.get();
    }
    double megabytesPerSecond = 1e3 * payloadBytes * batchCount / (System.nanoTime() - startNanos);
    System.out.printf("%d-byte batches: %.0f MB/s%n", payloadBytes, megabytesPerSecond);
    printLatencies("append", ordinaryNanos);
    printLatencies("roll", rollNanos);
    measureOpening(disk);
    disk.deleteRecursively("log");
  }

  private static LogRange runMaintenance(Log log) throws IOException {
    log.compact(log.getRange().lastIndex(), RETAINED_BYTES);
    log.prepareSegment();
    return log.getRange();
  }

  private static void measureOpening(LocalDisk disk) throws IOException {
    long startNanos = System.nanoTime();
    try (Log log = Log.open(disk, "log", LogOptions.DEFAULT, 2)) {
      System.out.printf(
          "  open: %d MiB in %.0f ms%n",
          log.getSizeBytesFrom(LogIndex.ZERO) >> 20, (System.nanoTime() - startNanos) / 1e6);
    }
  }

  private static void printLatencies(String label, List<Long> nanos) {
    Collections.sort(nanos);
    System.out.printf(
        "  %s: count %d, p50 %.2f ms, p99 %.2f ms, max %.2f ms%n",
        label,
        nanos.size(),
        nanos.get(nanos.size() / 2) / 1e6,
        nanos.get(nanos.size() * 99 / 100) / 1e6,
        nanos.getLast() / 1e6);
  }
}

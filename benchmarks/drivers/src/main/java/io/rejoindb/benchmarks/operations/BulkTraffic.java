package io.rejoindb.benchmarks.operations;

import io.rejoindb.client.Commands;
import io.rejoindb.client.Range;
import io.rejoindb.client.RejoinClient;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Supplier;
import org.HdrHistogram.Histogram;

/** A large request that one thread repeats without pause while small requests are timed. */
record BulkTraffic(String name, Runnable request) {
  private static final int MAX_PAGE_ROWS = 1_000;
  private static final long IDLE_NANOS = 10_000_000;

  /**
   * Returns all kinds, the first of which sends nothing. They use {@code client}, and so share its
   * connections with the timed requests. Every write precedes the read of its value.
   *
   * @param rowPrefix the key prefix of a partition with many rows
   */
  static List<BulkTraffic> createAll(RejoinClient client, String rowPrefix) {
    Range page = Range.ofPrefix(rowPrefix).limit(MAX_PAGE_ROWS);
    return List.of(
        new BulkTraffic("Nothing", () -> LockSupport.parkNanos(IDLE_NANOS)),
        new BulkTraffic("RJ.RANGE of 1,000 rows", () -> client.execute(Commands.getRange(page))),
        createWrite(client, 1),
        createRead(client, 1),
        createWrite(client, 8),
        createRead(client, 8));
  }

  /**
   * Returns the result of {@code measurement}, taken while the request repeats, and records the
   * request's own durations in {@code requestNanos}.
   */
  <T> T runDuring(Supplier<T> measurement, Histogram requestNanos) {
    request.run();
    var stopped = new AtomicBoolean();
    var loop =
        CompletableFuture.runAsync(() -> {
          while (!stopped.get()) {
            long startNanos = System.nanoTime();
            request.run();
            requestNanos.recordValue(System.nanoTime() - startNanos);
          }
        });
    try {
      return measurement.get();
    } finally {
      stopped.set(true);
      loop.join();
    }
  }

  private static BulkTraffic createWrite(RejoinClient client, int sizeMib) {
    var set = Commands.set(getKey(sizeMib), OperationsCommand.createValue(sizeMib << 20));
    return new BulkTraffic("SET of " + sizeMib + " MiB", () -> client.execute(set));
  }

  private static BulkTraffic createRead(RejoinClient client, int sizeMib) {
    var get = Commands.get(getKey(sizeMib)).withLargeReply();
    return new BulkTraffic("GET of " + sizeMib + " MiB", () -> client.execute(get));
  }

  private static String getKey(int sizeMib) {
    return "{bulk}:" + sizeMib;
  }
}

package io.rejoindb.acceptance.clients;

import static org.assertj.core.api.Assertions.assertThat;

import io.rejoindb.config.Ports;
import io.rejoindb.consensus.model.Address;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.UUID;
import java.util.concurrent.Callable;
import java.util.concurrent.Executors;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.IntStream;

/**
 * The load of {@code benchmarks/handover.py}: independent clients, each of which increments a
 * counter of its own. It prints latencies as JSON, and fails at any error or wrong count.
 */
final class StockClientBenchmark {
  private static final double REQUESTS_PER_SECOND = 775;

  private StockClientBenchmark() {}

  /**
   * Takes jedis or lettuce, the client count, a loopback port, and the start and end in Unix
   * milliseconds.
   */
  static void main(String[] arguments) throws Exception {
    int clientCount = Integer.parseInt(arguments[1]);
    int basePort = Integer.parseInt(arguments[2]);
    long startMillis = Long.parseLong(arguments[3]);
    long endMillis = Long.parseLong(arguments[4]);
    List<Address> seeds =
        IntStream.range(0, 3)
            .mapToObj(index -> new Address("127.0.0.1", basePort + index * Ports.PORTS_PER_PROCESS))
            .toList();
    Callable<List<Double>> runClient =
        () -> {
          CounterClient client =
              arguments[0].equals("jedis")
                  ? CounterClient.connectJedis(seeds)
                  : CounterClient.connectLettuce(seeds);
          return measureLatencies(
              client, 1_000 * clientCount / REQUESTS_PER_SECOND, startMillis, endMillis);
        };
    List<Double> latencies = new ArrayList<>();
    try (var threads = Executors.newThreadPerTaskExecutor(Thread.ofPlatform().daemon().factory())) {
      for (var result : threads.invokeAll(Collections.nCopies(clientCount, runClient))) {
        latencies.addAll(result.get());
      }
    }
    Collections.sort(latencies);
    System.out.printf(
        Locale.ROOT,
        "{\"write_p99_ms\": %.1f, \"write_max_ms\": %.1f}%n",
        latencies.get(latencies.size() * 99 / 100),
        latencies.getLast());
  }

  private static List<Double> measureLatencies(
      CounterClient client, double meanIntervalMillis, long startMillis, long endMillis)
      throws IOException, InterruptedException {
    String key = UUID.randomUUID().toString();
    List<Double> latencyMillis = new ArrayList<>();
    for (long expectedCount = 1; System.currentTimeMillis() < endMillis; expectedCount++) {
      long startNanos = System.nanoTime();
      assertThat(client.increment().incrementCounter(key)).isEqualTo(expectedCount);
      if (System.currentTimeMillis() >= startMillis) {
        latencyMillis.add((System.nanoTime() - startNanos) / 1e6);
      }
      Thread.sleep((long) (meanIntervalMillis * ThreadLocalRandom.current().nextExponential()));
    }
    return latencyMillis;
  }
}

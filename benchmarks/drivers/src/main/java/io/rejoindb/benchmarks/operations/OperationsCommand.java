package io.rejoindb.benchmarks.operations;

import io.rejoindb.benchmarks.cluster.TemporaryCluster;
import io.rejoindb.client.Commands;
import io.rejoindb.client.RejoinClient;
import io.rejoindb.config.ClusterLayout;
import io.rejoindb.consensus.model.Address;
import io.rejoindb.platform.disk.Directories;
import io.rejoindb.testbed.bench.BenchException;
import io.rejoindb.testbed.cluster.LocalCluster;
import io.rejoindb.testbed.load.ClusterClients;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import org.HdrHistogram.Histogram;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import redis.clients.jedis.HostAndPort;
import redis.clients.jedis.RedisClusterClient;
import redis.clients.jedis.UnifiedJedis;

/** Times one request at a time, and prints a Markdown table. */
@Command(
    name = "operations",
    description = "Time each operation through the Java client and through Jedis.")
public final class OperationsCommand implements Callable<Integer> {
  private static final int SMALL_ROW_COUNT = 10;
  private static final int FILLER_BYTES = 100;
  private static final int FILL_BATCH_SIZE = 2_000;
  private static final int MAX_PAGE_BYTES = 1 << 20;

  @Option(
      names = "--duration",
      paramLabel = "DURATION",
      description = "Per row of the table (default: 2s).")
  Duration duration = Duration.ofSeconds(2);

  @Option(
      names = "--rows",
      paramLabel = "N",
      description = "Rows in the large partition (default: ${DEFAULT-VALUE}).")
  int largeRowCount = 1_000_000;

  @Option(
      names = "--value-sizes",
      split = ",",
      paramLabel = "BYTES",
      defaultValue = "100,1024,1048576",
      description = "The sizes of the values (default: ${DEFAULT-VALUE}).")
  List<Integer> valueSizes = List.of();

  @Option(
      names = "--beside-bulk-traffic",
      description = "Instead, time small requests beside large values and long pages.")
  boolean besideBulkTraffic;

  @Option(
      names = "--families",
      split = ",",
      paramLabel = "ELEMENTS",
      description =
          "Instead, time every command family on inputs of these sizes, such as 7,300,9000.")
  List<Integer> elementCounts = List.of();

  @Override
  public Integer call() throws IOException, InterruptedException {
    Path directory = TemporaryCluster.createDirectory();
    try (LocalCluster cluster =
            TemporaryCluster.start(directory, ClusterLayout.DEFAULT_WITNESSES_PER_GROUP);
        RejoinClient client = ClusterClients.createBuilder(cluster.getConfig(), null).build();
        UnifiedJedis jedis = connectJedis(cluster)) {
      timePartition(client, jedis, "{warm-up}", SMALL_ROW_COUNT, FILLER_BYTES);
      if (besideBulkTraffic) {
        printInterferenceTable(client, jedis);
      } else if (!elementCounts.isEmpty()) {
        printFamilyTable(client, jedis);
      } else {
        printOperationTable(client, jedis);
      }
    } finally {
      Directories.deleteTree(directory);
    }
    return 0;
  }

  private void printOperationTable(RejoinClient client, UnifiedJedis jedis) {
    printHeader("Rows | Value bytes");
    for (int rowCount :
        IntStream.of(SMALL_ROW_COUNT, Math.max(largeRowCount, SMALL_ROW_COUNT))
            .distinct()
            .toArray()) {
      String partition = "{rows-" + rowCount + "}";
      writeRows(client, partition, 0, rowCount, FILLER_BYTES);
      for (int valueSize : valueSizes) {
        timePartition(client, jedis, partition, rowCount, valueSize).forEach(System.out::println);
      }
    }
  }

  private void printFamilyTable(RejoinClient client, UnifiedJedis jedis) {
    printHeader("Elements | Element bytes");
    for (int elementCount : elementCounts) {
      for (TimedOperation operation : CommandFamilies.createAll(client, jedis, elementCount)) {
        System.out.println(timeTableRow(operation, elementCount, CommandFamilies.ELEMENT_BYTES));
      }
    }
  }

  private void printInterferenceTable(RejoinClient client, UnifiedJedis jedis) {
    writeRows(client, "{pages}", 0, FILL_BATCH_SIZE, 1 << 10);
    List<TimedOperation> operations =
        TimedOperation.createAll(client, jedis, "{small}", createValue(FILLER_BYTES), 0).stream()
            .filter(operation -> List.of("SET", "GET").contains(operation.name()))
            .toList();
    printHeader("Beside | Its own p50 / p99 ms");
    for (BulkTraffic traffic : BulkTraffic.createAll(client, "{pages}:row:")) {
      for (TimedOperation operation : operations) {
        var bulkNanos = new Histogram(2);
        String times = traffic.runDuring(() -> timeOperation(operation), bulkNanos);
        System.out.println(
            "| %s | %s | %s | %s |"
                .formatted(operation.name(), traffic.name(), formatPercentiles(bulkNanos), times));
      }
    }
  }

  private static void printHeader(String twoColumns) {
    System.out.println(
        "| Operation | " + twoColumns + " | Java p50 / p99 ms | Jedis p50 / p99 ms |");
    System.out.println("| --- | --- | --- | --- | --- |");
  }

  /** Gives the last rows {@code valueSize} bytes, and returns one table row for each operation. */
  private List<String> timePartition(
      RejoinClient client, UnifiedJedis jedis, String partition, int rowCount, int valueSize) {
    writeRows(client, partition, rowCount - SMALL_ROW_COUNT, rowCount, valueSize);
    int pageSize = Math.min(SMALL_ROW_COUNT, Math.ceilDiv(MAX_PAGE_BYTES, valueSize));
    return TimedOperation.createAll(client, jedis, partition, createValue(valueSize), pageSize)
        .stream()
        .map(operation -> timeTableRow(operation, rowCount, valueSize))
        .toList();
  }

  private String timeTableRow(TimedOperation operation, int count, int valueSize) {
    return String.format(
        Locale.ROOT,
        "| %s | %,d | %,d | %s |",
        operation.name(),
        count,
        valueSize,
        timeOperation(operation));
  }

  /** Alternates between the clients, so that both see the same noise. */
  private String timeOperation(TimedOperation operation) {
    var javaNanos = new Histogram(2);
    var stockNanos = new Histogram(2);
    long endNanos = System.nanoTime() + duration.toNanos();
    do {
      javaNanos.recordValue(timeCall(operation, operation.javaCall()));
      stockNanos.recordValue(timeCall(operation, operation.stockCall()));
    } while (System.nanoTime() - endNanos < 0);
    return formatPercentiles(javaNanos) + " | " + formatPercentiles(stockNanos);
  }

  private static long timeCall(TimedOperation operation, BooleanSupplier call) {
    operation.preparation().run();
    long startNanos = System.nanoTime();
    if (!call.getAsBoolean()) {
      throw new BenchException(operation.name() + " returned an unexpected answer");
    }
    return System.nanoTime() - startNanos;
  }

  private static String formatPercentiles(Histogram nanos) {
    return String.format(
        Locale.ROOT,
        "%.2f / %.2f",
        nanos.getValueAtPercentile(50) / 1e6,
        nanos.getValueAtPercentile(99) / 1e6);
  }

  private static void writeRows(
      RejoinClient client, String partition, int startRow, int endRow, int valueSize) {
    for (int batchStart = startRow; batchStart < endRow; batchStart += FILL_BATCH_SIZE) {
      IntStream.range(batchStart, Math.min(batchStart + FILL_BATCH_SIZE, endRow))
          .mapToObj(row -> "%s:row:%08x".formatted(partition, row))
          .map(key -> client.submit(Commands.set(key, createValue(valueSize))))
          .toList()
          .forEach(CompletableFuture::join);
    }
  }

  static byte[] createValue(int size) {
    byte[] value = new byte[size];
    ThreadLocalRandom.current().nextBytes(value);
    return value;
  }

  private static UnifiedJedis connectJedis(LocalCluster cluster) {
    Address seed = cluster.getAddresses().getAddress(cluster.getLocalNames().getFirst());
    return RedisClusterClient.create(new HostAndPort(seed.host(), seed.port()));
  }
}

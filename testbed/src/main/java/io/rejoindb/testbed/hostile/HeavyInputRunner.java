package io.rejoindb.testbed.hostile;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.IntFunction;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;

/** Sends {@link HeavyInput}s to the leader of a cluster with one group, whose data they erase. */
public final class HeavyInputRunner {
  private static final int BATCH_SIZE = 5_000;
  private static final int MILLION = 1_000_000;

  private final InetSocketAddress leader;
  private final long seed;

  /** The measured part of an input. */
  public interface Traffic {
    /** Sends the requests, and throws if a reply is wrong. */
    void sendRequests() throws IOException, InterruptedException;
  }

  public HeavyInputRunner(InetSocketAddress leader, long seed) {
    this.leader = leader;
    this.seed = seed;
  }

  /** Stores the records that {@code input} needs, and returns its traffic. */
  public Traffic prepareInput(HeavyInput input) throws IOException, InterruptedException {
    return switch (input) {
      case NOTHING -> () -> Thread.sleep(1_000);
      case SLOW_READERS -> prepareSlowReaders();
      case SLOW_TRANSACTION -> prepareSlowTransaction();
      case CREATED_VALUES ->
          () -> runSteps(PipelineGenerator.generateCreations("created", 8 << 20, 30));
      case DELETED_ROWS -> prepareDeletedRows();
      case LARGE_HASH -> prepareLargeHash();
      case RANGE_DELETIONS -> prepareRangeDeletions();
      case MASS_EXPIRY -> prepareMassExpiry();
      case GENERATOR -> this::runGenerator;
    };
  }

  private Traffic prepareSlowReaders() throws IOException, InterruptedException {
    runSteps(List.of(Step.expectLine("+OK", "SET", "large", new byte[MILLION])));
    return () -> runConcurrently(10, this::readSlowly);
  }

  private void readSlowly() throws IOException, InterruptedException {
    try (Socket socket = new Socket(leader.getAddress(), leader.getPort())) {
      socket.getOutputStream().write("GET large\r\n".repeat(60).getBytes(UTF_8));
      for (int readCount = 0; readCount < 15; readCount++) {
        socket.getInputStream().skipNBytes(50_000);
        Thread.sleep(100);
      }
    }
  }

  private Traffic prepareSlowTransaction() throws IOException, InterruptedException {
    runSteps(List.of(Step.expectLine("+OK", "SET", "text", "x".repeat(2_000))));
    int commandCount = 200;
    List<Object> words = new ArrayList<>(List.of("RJ.TXN", "text"));
    List<String> expectedLines = new ArrayList<>(List.of("*2", ":1", "*" + commandCount));
    for (int index = 0; index < commandCount; index++) {
      Collections.addAll(words, "DO", 4, "LCS", "text", "text", "LEN");
      expectedLines.add(":2000");
    }
    return () -> runSteps(List.of(Step.expectLines(expectedLines, words.toArray())));
  }

  private Traffic prepareDeletedRows() throws IOException, InterruptedException {
    int rowCount = 200_000;
    runBatches(rowCount, "+OK", List.of("MSET"), index -> List.of("{queue}b" + index, "v"));
    runBatches(rowCount, ":" + BATCH_SIZE, List.of("DEL"), index -> List.of("{queue}b" + index));
    return () -> {
      byte[] value = {1};
      for (int index = 0; index < 10; index++) {
        String key = "{queue}a" + index;
        runSteps(List.of(Step.expectLine("+OK", "SET", key, value)));
        runSteps(List.of(Step.expectPage(List.of(key), value, "RJ.RANGE", "{queue}")));
        runSteps(List.of(Step.expectLine(":1", "DEL", key)));
      }
    };
  }

  private Traffic prepareLargeHash() throws IOException, InterruptedException {
    String key = "{hash}";
    String value = "v".repeat(100);
    runBatches(MILLION, "+OK", List.of("HMSET", key), index -> List.of(index, value));
    Step.ReplyCheck checkFields =
        input -> {
          input.expectLine("*" + 2 * MILLION);
          for (int index = 0; index < MILLION; index++) {
            var _ = input.readShortBulk();
            input.expectBulk(value);
          }
        };
    return () ->
        runSteps(
            List.of(
                Step.expectLine(":0", "HSET", key, 0, value),
                Step.create(checkFields, "HGETALL", key),
                Step.expectLine(
                    "-ERR the request writes more than 20971520 bytes",
                    "COPY",
                    key,
                    key + "copy")));
  }

  private Traffic prepareRangeDeletions() throws IOException, InterruptedException {
    List<String> keys = IntStream.range(0, 3_000).mapToObj(index -> "{x}" + index).toList();
    try (CheckedConnection connection = new CheckedConnection(leader)) {
      for (List<String> batch : keys.stream().gather(Gatherers.windowFixed(20)).toList()) {
        connection.runPipeline(
            batch.stream().map(HeavyInputRunner::createHashWrite).toList(),
            ClientBehavior.PROMPT,
            Duration.ZERO);
      }
    }
    List<Step> steps = new ArrayList<>();
    steps.add(Step.expectLine(":" + keys.size(), PipelineGenerator.prependWord("DEL", keys)));
    for (int index = 0; index < 20_000; index++) {
      Collections.addAll(
          steps, Step.expectLine("+OK", "SET", "{x}", 1), Step.expectLine("+OK", "FLUSHALL"));
    }
    return () -> runSteps(Step.wrapInTransaction(steps));
  }

  /** The hash has one field more than are deleted one by one. */
  private static Step createHashWrite(String key) {
    List<Object> words = new ArrayList<>(List.of("HMSET", key));
    IntStream.range(0, 257).forEach(index -> Collections.addAll(words, index, ""));
    return Step.expectLine("+OK", words.toArray());
  }

  private Traffic prepareMassExpiry() throws IOException, InterruptedException {
    IntFunction<List<Object>> createPair =
        index -> List.of("{user" + index / BATCH_SIZE + "}" + index, "v");
    long otherKeyCount = readKeyCount();
    // All keys must be written before the first expires, however long that takes.
    long delayMillis = -1;
    for (long lifetimeMillis = 15_000; delayMillis < 0; lifetimeMillis *= 2) {
      long expiryMillis = System.currentTimeMillis() + lifetimeMillis;
      runBatches(MILLION, ":1", List.of("MSETEX", BATCH_SIZE), createPair, "PXAT", expiryMillis);
      delayMillis = expiryMillis - System.currentTimeMillis();
    }
    Thread.sleep(delayMillis);
    Step scan =
        Step.create(
            input -> {
              input.expectLine("*2");
              var _ = input.readShortBulk(); // The cursor.
              input.expectLine("*0");
            },
            "SCAN",
            0,
            "MATCH",
            "missing");
    Traffic scans =
        () -> {
          while (readKeyCount() > otherKeyCount + BATCH_SIZE) {
            runSteps(List.of(scan));
          }
        };
    return () -> runConcurrently(4, scans);
  }

  private void runGenerator() throws IOException, InterruptedException {
    HostileReport report = HostileTraffic.run(leader, HostileOptions.createDefault(seed));
    System.err.println("Generator, with a probe in its own slot: " + report);
    if (!report.violations().isEmpty()) {
      throw new IOException("the first violation is " + report.violations().getFirst());
    }
  }

  private long readKeyCount() throws IOException, InterruptedException {
    AtomicLong keyCount = new AtomicLong();
    runSteps(
        List.of(
            Step.create(
                input -> keyCount.set(Long.parseLong(input.readLine().substring(1))), "DBSIZE")));
    return keyCount.get();
  }

  /** Sends one command for each {@link #BATCH_SIZE} of {@code itemCount} items. */
  private void runBatches(
      int itemCount,
      String expectedLine,
      List<Object> firstWords,
      IntFunction<List<Object>> createItem,
      Object... lastWords)
      throws IOException {
    try (CheckedConnection connection = new CheckedConnection(leader)) {
      for (int startIndex = 0; startIndex < itemCount; startIndex += BATCH_SIZE) {
        List<Object> words = new ArrayList<>(firstWords);
        IntStream.range(startIndex, startIndex + BATCH_SIZE)
            .mapToObj(createItem)
            .forEach(words::addAll);
        Collections.addAll(words, lastWords);
        connection.runStep(Step.expectLine(expectedLine, words.toArray()));
      }
    }
  }

  private void runSteps(List<Step> steps) throws IOException, InterruptedException {
    try (CheckedConnection connection = new CheckedConnection(leader)) {
      connection.runPipeline(steps, ClientBehavior.PROMPT, Duration.ZERO);
    }
  }

  static void runConcurrently(int connectionCount, Traffic traffic)
      throws IOException, InterruptedException {
    Callable<Boolean> task =
        () -> {
          traffic.sendRequests();
          return true;
        };
    try (ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor()) {
      for (Future<Boolean> result :
          executor.invokeAll(Collections.nCopies(connectionCount, task))) {
        result.get();
      }
    } catch (ExecutionException failure) {
      throw new IOException(failure.getCause());
    }
  }
}

package io.rejoindb.testbed.hostile;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.IntFunction;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/**
 * Sends {@link StoredDataPattern}s to the leader of a cluster with one group, whose data they
 * erase. A pattern stores up to 350 MB, more than a small heap holds. A seed decides the sizes.
 */
public final class StoredDataTraffic {
  private static final int MAX_ATTEMPT_COUNT = 100;
  private static final int HASH_COUNT = 128;
  private static final Duration SWEEP_TIMEOUT = Duration.ofMinutes(2);

  /** Accepts any integer, for a command that a retry may repeat or that races with an expiry. */
  private static final Step.ReplyCheck ANY_INTEGER = StoredDataTraffic::readInteger;

  private final InetSocketAddress leader;
  private final RandomGenerator random;

  public StoredDataTraffic(InetSocketAddress leader, long seed) {
    this.leader = leader;
    random = new SplittableRandom(seed);
  }

  /** Stores the data of {@code pattern} and sends its requests. Throws if a reply is wrong. */
  public void runPattern(StoredDataPattern pattern) throws IOException, InterruptedException {
    runSteps(List.of(Step.expectLine("+OK", "FLUSHALL")));
    switch (pattern) {
      case EXPIRING_HASHES -> expireHashes();
      case DELETED_HASHES -> deleteHashes();
      case SCANS_IN_TRANSACTIONS -> scanInTransactions();
      case CONCURRENT_RETRIES -> retryConcurrently();
      case READS_OF_EXPIRING_HASHES -> readExpiringHashes();
      case REPEATED_UPDATES -> repeatUpdates();
    }
  }

  private void expireHashes() throws IOException, InterruptedException {
    storeHashesOfLargeValues();
    expireKeys(HASH_COUNT);
    repeatUntilEmpty(List.of(Step.expectLine("+PONG", "PING")));
  }

  private void deleteHashes() throws IOException, InterruptedException {
    storeHashesOfLargeValues();
    runSteps(createSteps(HASH_COUNT, index -> Step.create(ANY_INTEGER, "DEL", getKey(index))));
    runSteps(List.of(Step.expectLine(":0", "DBSIZE")));
  }

  private void scanInTransactions() throws IOException, InterruptedException {
    int keyCount = random.nextInt(600, 1_000);
    runSteps(List.of(Step.expectLine("+OK", "SET", getKey(0), drawLargeRow())));
    copyFirstKey(keyCount);
    Step.ReplyCheck checkKeys =
        input -> {
          input.expectLine("*" + keyCount);
          for (int index = 0; index < keyCount; index++) {
            var _ = input.readShortBulk();
          }
        };
    List<Step> steps = Step.wrapInTransaction(List.of(Step.create(checkKeys, "KEYS", "*")));
    runConcurrently(random.nextInt(12, 24), _ -> steps);
  }

  private void retryConcurrently() throws IOException, InterruptedException {
    byte[] value = drawBytes(random.nextInt(7 << 20, 8 << 20));
    runSteps(List.of(Step.expectLine("+OK", "SET", getKey(0), value)));
    Step.ReplyCheck checkValues =
        input -> {
          input.expectLine("*2");
          input.expectBulk(value);
          input.expectBulk(value);
        };
    long firstToken = random.nextLong();
    List<Step> requests =
        createSteps(
            20,
            index ->
                Step.create(
                    checkValues,
                    "RJ.ONCE",
                    getKey(0),
                    firstToken + index,
                    "MGET",
                    getKey(0),
                    getKey(0)));
    for (Step request : requests) {
      runSteps(List.of(request));
    }
    // Among small writes, the retries of a pipeline are in different tasks of one fetch.
    Step smallWrite = Step.expectLine("+OK", "SET", getKey(1), 1);
    runConcurrently(
        requests.size(),
        first ->
            createSteps(
                64,
                index ->
                    index % 16 == 0
                        ? requests.get((first + index) % requests.size())
                        : smallWrite));
  }

  private void readExpiringHashes() throws IOException, InterruptedException {
    int keyCount = random.nextInt(100, 150);
    storeHashes(keyCount, 256, index -> List.of(index + "n".repeat(4_000), 1));
    List<Step> reads =
        Step.wrapInTransaction(
            createSteps(keyCount, index -> Step.create(ANY_INTEGER, "EXISTS", getKey(index))));
    expireKeys(keyCount);
    repeatUntilEmpty(reads);
  }

  private void repeatUpdates() throws IOException, InterruptedException {
    String bitmapKey = getKey(0);
    byte[] value = drawBytes(random.nextInt(100, 1_000));
    Step.ReplyCheck checkPair =
        input -> {
          input.expectLine("*2");
          input.expectBulk(value);
          input.expectBulk(value);
        };
    List<Step> steps =
        new ArrayList<>(List.of(Step.expectLine("+OK", "SET", bitmapKey, new byte[125_000])));
    for (int index = random.nextInt(2_000, 3_000); index > 0; index--) {
      Collections.addAll(
          steps,
          Step.expectLine(":0", "SETBIT", bitmapKey, index, 1),
          Step.expectLine("+OK", "SET", getKey(index), value),
          Step.create(checkPair, "MGET", getKey(index), getKey(index)));
    }
    runSteps(Step.wrapInTransaction(steps));
  }

  private void storeHashesOfLargeValues() throws IOException, InterruptedException {
    byte[] value = drawLargeRow();
    storeHashes(HASH_COUNT, random.nextInt(20, 23), index -> List.of(index, value));
  }

  private void storeHashes(int keyCount, int fieldCount, IntFunction<List<Object>> createField)
      throws IOException, InterruptedException {
    List<Object> words = new ArrayList<>(List.of("HMSET", getKey(0)));
    IntStream.range(0, fieldCount).mapToObj(createField).forEach(words::addAll);
    runSteps(List.of(Step.expectLine("+OK", words.toArray())));
    copyFirstKey(keyCount);
  }

  private void copyFirstKey(int keyCount) throws IOException, InterruptedException {
    for (int index = 1; index < keyCount; index++) {
      runSteps(List.of(Step.expectLine(":1", "COPY", getKey(0), getKey(index))));
    }
  }

  /** The commands of one transaction give all keys the same expiry time. */
  private void expireKeys(int keyCount) throws IOException, InterruptedException {
    runSteps(
        Step.wrapInTransaction(
            createSteps(keyCount, index -> Step.expectLine(":1", "PEXPIRE", getKey(index), 300))));
  }

  private void repeatUntilEmpty(List<Step> steps) throws IOException, InterruptedException {
    long deadlineNanos = System.nanoTime() + SWEEP_TIMEOUT.toNanos();
    AtomicLong keyCount = new AtomicLong();
    do {
      if (System.nanoTime() - deadlineNanos > 0) {
        throw new IOException(keyCount + " expired keys are left after " + SWEEP_TIMEOUT);
      }
      Thread.sleep(5);
      runSteps(steps);
      runSteps(List.of(Step.create(input -> keyCount.set(readInteger(input)), "DBSIZE")));
    } while (keyCount.get() > 0);
  }

  private void runConcurrently(int connectionCount, IntFunction<List<Step>> createPipeline)
      throws IOException, InterruptedException {
    AtomicInteger nextIndex = new AtomicInteger();
    HeavyInputRunner.runConcurrently(
        connectionCount, () -> runSteps(createPipeline.apply(nextIndex.getAndIncrement())));
  }

  /** Runs {@code steps} on a new connection, and again after a refusal for overload. */
  private void runSteps(List<Step> steps) throws IOException, InterruptedException {
    for (int attemptCount = 1; ; attemptCount++) {
      try (CheckedConnection connection = new CheckedConnection(leader)) {
        connection.runPipeline(steps, ClientBehavior.PROMPT, Duration.ZERO);
        return;
      } catch (UnexpectedReplyException failure) {
        if (!failure.isOverloadRefusal() || attemptCount == MAX_ATTEMPT_COUNT) {
          throw failure;
        }
      }
    }
  }

  /** Returns a value that is just too short to be stored in chunks. */
  private byte[] drawLargeRow() {
    return drawBytes(random.nextInt(110_000, 125_000));
  }

  private byte[] drawBytes(int length) {
    byte[] bytes = new byte[length];
    random.nextBytes(bytes);
    return bytes;
  }

  private static long readInteger(ReplyInput input) throws IOException {
    String line = input.readLine();
    if (!line.startsWith(":")) {
      throw new UnexpectedReplyException("an integer", line);
    }
    return Long.parseLong(line.substring(1));
  }

  private static List<Step> createSteps(int stepCount, IntFunction<Step> createStep) {
    return IntStream.range(0, stepCount).mapToObj(createStep).toList();
  }

  private static String getKey(int index) {
    return "{stored}" + index;
  }
}

package io.rejoindb.records;

import static org.assertj.core.api.Assertions.assertThat;

import io.rejoindb.commands.spec.CommandSpecs;
import io.rejoindb.records.request.Request;
import io.rejoindb.store.RowFamily;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * A request's result must not depend on whether it ran on the loop, after a fetch, or in a fork.
 */
class ExecutionPathTest {
  private static final int CONNECTION_COUNT = 6;

  @ParameterizedTest
  @CsvSource({
    "1, 1, 1048576, false",
    "2, 0, 0, false",
    "3, 0.3, 3000, false",
    "4, 1, 1048576, true",
    "5, 0, 0, true",
    "6, 0.3, 300000, true"
  })
  void repliesEqualThoseOfTheLoop(
      long seed, double missRate, long maxLoopWorkBytes, boolean hasLargeValues) {
    CommandGenerator generator =
        hasLargeValues ? CommandGenerator.createForLargeValues(seed) : new CommandGenerator(seed);
    compareWithLoop(generator, seed, missRate, maxLoopWorkBytes, hasLargeValues);
  }

  @ParameterizedTest
  @CsvSource({
    "1, 1, 1048576, false",
    "2, 0, 0, false",
    "3, 0.3, 3000, false",
    "4, 0.3, 300000, true"
  })
  void repliesOfCollectionsEqualThoseOfTheLoop(
      long seed, double missRate, long maxLoopWorkBytes, boolean hasLargeValues) {
    CommandGenerator generator =
        hasLargeValues
            ? CommandGenerator.createForLargeValues(seed)
                .selectTemplates(CommandGenerator.LIST_TEMPLATES)
            : new CommandGenerator(seed).selectTemplates(CommandGenerator.listAllTemplates());
    compareWithLoop(generator, seed, missRate, maxLoopWorkBytes, hasLargeValues);
  }

  private static void compareWithLoop(
      CommandGenerator generator,
      long seed,
      double missRate,
      long maxLoopWorkBytes,
      boolean hasLargeValues) {
    List<String> commands =
        Stream.generate(generator::drawCommand)
            .filter(ExecutionPathTest::isComparable)
            .limit(hasLargeValues ? 600 : 4000)
            .toList();
    SteppedReplica reference = new SteppedReplica(seed, 1L << 40);
    SteppedReplica replica = new SteppedReplica(seed, maxLoopWorkBytes);
    replica.missRate = missRate;

    assertThat(runCommands(replica, commands)).isEqualTo(runCommands(reference, commands));
    assertThat(reference.submittedPools).hasSize(1);
    assertThat(replica.submittedPools).hasSizeGreaterThan(10);
    for (RowFamily family : RowFamily.values()) {
      assertThat(replica.countRows(family))
          .as("rows of %s", family)
          .isEqualTo(reference.countRows(family));
    }
  }

  /**
   * Each increment is sent twice with one token, and every number must be given out exactly once.
   */
  @ParameterizedTest
  @MethodSource("getSeeds")
  void concurrentIncrementsTakeEffectExactlyOnce(long seed) {
    runIncrements(seed);
  }

  @Test
  void seedDeterminesTheLog() {
    assertThat(runIncrements(1)).isEqualTo(runIncrements(1)).isNotEqualTo(runIncrements(2));
  }

  static LongStream getSeeds() {
    return LongStream.rangeClosed(1, Long.getLong("rejoindb.paths.seeds", 50));
  }

  /** Returns the hash of each log entry. */
  private static List<Integer> runIncrements(long seed) {
    SplittableRandom random = new SplittableRandom(seed);
    SteppedReplica replica = new SteppedReplica(seed, random.nextInt(12_000));
    List<SteppedConnection> connections =
        Stream.generate(replica::connect).limit(CONNECTION_COUNT).toList();
    List<List<Request>> repeatsByToken = new ArrayList<>();
    for (int number = 0; number < 200; number++) {
      List<Request> repeats = List.of(createIncrement(number), createIncrement(number));
      repeatsByToken.add(repeats);
      for (Request request : repeats) {
        connections.get(random.nextInt(CONNECTION_COUNT)).sendRequests(List.of(request));
        for (int count = random.nextInt(30); count > 0 && replica.runStep(); count--) {
          replica.missRate = random.nextDouble();
        }
      }
      replica.loop.advanceTime(Duration.ofMillis(1));
      if (random.nextInt(100) == 0) {
        replica.restartSession();
      }
    }
    replica.runUntilIdle();
    replica.advanceTime(Duration.ofMillis(1));

    List<String> results = new ArrayList<>();
    for (List<Request> repeats : repeatsByToken) {
      assertThat(repeats.getLast().getReply()).isEqualTo(repeats.getFirst().getReply());
      results.add(results.size() % 4 + ":" + TestConnection.format(repeats.getFirst().getReply()));
    }
    assertThat(results)
        .containsExactlyInAnyOrder(
            SchedulingTest.createCommands(200, index -> index % 4 + ":" + (index / 4 + 1)));
    assertThat(replica.call("DBSIZE")).isEqualTo("4");
    return replica.log.stream().map(entry -> Arrays.hashCode(entry.payload())).toList();
  }

  /** Two of three tokens are sequenced. */
  private static Request createIncrement(int number) {
    byte[][] words =
        TestConnection.splitWords("RJ.ONCE k%1$d token INCR k%1$d".formatted(number % 4));
    words[2] =
        ByteBuffer.allocate(25).put((byte) Math.min(1, number % 3)).putLong(17, number).array();
    return TestConnection.createRequest(words);
  }

  /**
   * Sends some of {@code commands} with a token and some in transactions, and returns the hashes of
   * the replies.
   */
  private static List<Integer> runCommands(SteppedReplica replica, List<String> commands) {
    SteppedConnection connection = replica.connect();
    for (int index = 0; index < commands.size(); index += 5) {
      List<Request> requests =
          commands.subList(index, index + 4).stream().map(TestConnection::parseRequest).toList();
      connection.sendRequests(
          List.of(requests.get(0), requests.get(1), Request.exec(requests.subList(2, 4), null)));
      connection.send("RJ.ONCE {t} token" + index + " " + commands.get(index + 4));
      replica.runUntilIdle();
    }
    assertThat(connection.getReplies().size()).isEqualTo(commands.size() / 5 * 4);
    return connection.getReplies().stream().map(String::hashCode).toList();
  }

  private static boolean isComparable(String command) {
    byte[][] words = TestConnection.splitWords(command);
    return !command.startsWith("RAND", 1) && CommandSpecs.find(words[0]).validate(words) == null;
  }
}

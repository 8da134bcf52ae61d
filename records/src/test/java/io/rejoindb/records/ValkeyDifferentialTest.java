package io.rejoindb.records;

import static io.rejoindb.records.TestConnection.format;
import static io.rejoindb.records.TestConnection.getElements;
import static io.rejoindb.records.TestConnection.splitWords;
import static io.rejoindb.records.row.ChunkedValue.CHUNK_BYTES;
import static org.assertj.core.api.Assertions.assertThat;

import io.rejoindb.commands.spec.CommandSpec;
import io.rejoindb.commands.spec.CommandSpecs;
import io.rejoindb.resp.Reply;
import io.rejoindb.store.RowFamily;
import java.io.IOException;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

/** Sends the same random commands to the record service and to Valkey, and compares the replies. */
class ValkeyDifferentialTest extends ServingFixture {
  private static final int COMMAND_COUNT = 5_000;
  private static final Set<String> UNORDERED =
      Set.of("HKEYS", "HVALS", "KEYS", "HRANDFIELD", "SRANDMEMBER", "ZRANDMEMBER");
  private static final Map<String, Long> TIME_TOLERANCES =
      Map.of("TTL", 60L, "EXPIRETIME", 60L, "PTTL", 60_000L, "PEXPIRETIME", 60_000L);

  static LongStream getSeeds() {
    return LongStream.iterate(Long.getLong("rejoindb.differential.first", 1), seed -> seed + 1)
        .limit(Long.getLong("rejoindb.differential.seeds", 3));
  }

  @ParameterizedTest
  @MethodSource("getSeeds")
  void repliesEqualThoseOfValkey(long seed) throws IOException {
    compareReplies(new CommandGenerator(seed), COMMAND_COUNT);
  }

  @ParameterizedTest
  @MethodSource("getSeeds")
  void repliesWithLargeValuesEqualThoseOfValkeyAndNoChunkIsLeft(long seed) throws IOException {
    compareReplies(CommandGenerator.createForLargeValues(seed), COMMAND_COUNT / 4);
    assertDeletionLeavesNoRow();
  }

  static Stream<Arguments> getCollectionRuns() {
    return getSeeds()
        .boxed()
        .flatMap(seed ->
            Stream.of(
                Arguments.of(seed, "sets", CommandGenerator.SET_TEMPLATES),
                Arguments.of(seed, "sorted sets", CommandGenerator.SORTED_SET_TEMPLATES),
                Arguments.of(seed, "lists", CommandGenerator.LIST_TEMPLATES),
                Arguments.of(seed, "streams", CommandGenerator.STREAM_TEMPLATES),
                Arguments.of(seed, "all types", CommandGenerator.listAllTemplates())));
  }

  @ParameterizedTest(name = "{1}, seed {0}")
  @MethodSource("getCollectionRuns")
  void repliesOfCollectionsEqualThoseOfValkeyAndNoRowIsLeft(
      long seed, String description, List<String> templates) throws IOException {
    compareReplies(new CommandGenerator(seed).selectTemplates(templates), COMMAND_COUNT);
    assertDeletionLeavesNoRow();
  }

  @ParameterizedTest
  @MethodSource("getSeeds")
  void repliesOfListsWithLargeValuesEqualThoseOfValkey(long seed) throws IOException {
    compareReplies(
        CommandGenerator.createForLargeValues(seed)
            .selectTemplates(CommandGenerator.LIST_TEMPLATES),
        COMMAND_COUNT / 4);
    assertDeletionLeavesNoRow();
  }

  @Test
  void repliesOfStreamsWithLargeValuesEqualThoseOfValkey() throws IOException {
    compareReplies(
        CommandGenerator.createForLargeValues(1).selectTemplates(CommandGenerator.STREAM_TEMPLATES),
        COMMAND_COUNT / 4);
    assertDeletionLeavesNoRow();
  }

  private void assertDeletionLeavesNoRow() {
    leader.setApplyHeld(false);
    client.call("DEL {t}lex " + CommandGenerator.KEYS.replace('|', ' '));
    assertThat(client.call("DBSIZE")).isEqualTo("0");
    assertThat(
            List.of(RowFamily.CHUNK, RowFamily.CHUNKED_FIELD, RowFamily.FIELD, RowFamily.RANK_NODE))
        .allSatisfy(family -> assertThat(leader.countRows(family)).isZero());
  }

  private void compareReplies(CommandGenerator generator, int commandCount) throws IOException {
    Map<String, String> differences = new TreeMap<>();
    try (ValkeyServer valkey = ValkeyServer.start(directory.resolve("valkey"))) {
      for (int index = 0; index < commandCount; index++) {
        // A new leader deletes expired keys at once, so its clock must be right beforehand.
        leader.timeMillis.set(System.currentTimeMillis());
        follower.timeMillis.set(leader.timeMillis.get());
        if (index % 1000 == 999) {
          failOver();
        }

        String command = generator.drawCommand();
        String name = command.split(" ", 2)[0];
        // Writes then run on the overlay, and reads on the store.
        // Staging a large value waits for the store.
        boolean isWrite = CommandSpecs.find(splitWords(name)[0]).isWrite();
        leader.setApplyHeld(index % 2 == 0 && isWrite && command.length() < CHUNK_BYTES);
        if (name.equals("DBSIZE")) {
          // Valkey counts the keys of an MSETEX with a time in the past until they are looked up.
          valkey.execute(splitWords("EXISTS " + CommandGenerator.KEYS.replace('|', ' ')));
        }
        Reply expected = executeWithoutBlocking(valkey, command);
        Reply actual = TestConnection.convertToResp3(executeWithTemporaryHold(command));
        if (!areEquivalent(name, expected, actual)) {
          differences.putIfAbsent(
              name,
              "#%d %.200s: expected %.200s, got %.200s"
                  .formatted(index, command, expected, actual));
          valkey.execute(splitWords("FLUSHALL"));
          client.call("FLUSHALL");
        }
      }
    }
    assertThat(differences.values()).isEmpty();
  }

  /** The record service never blocks, and neither does Valkey within a transaction. */
  private static Reply executeWithoutBlocking(ValkeyServer valkey, String command)
      throws IOException {
    if (!command.startsWith("B")) {
      return valkey.execute(splitWords(command));
    }
    valkey.execute(splitWords("MULTI"));
    Reply queuingReply = valkey.execute(splitWords(command));
    return valkey.execute(splitWords("EXEC")) instanceof Reply.Array(List<Reply> replies)
        ? replies.getFirst()
        : queuingReply;
  }

  /** A write that turns out to be long runs on a snapshot, and so waits for the store. */
  private Reply executeWithTemporaryHold(String command) {
    TestReplica current = leader;
    var release =
        CompletableFuture.runAsync(
            () -> current.setApplyHeld(false),
            CompletableFuture.delayedExecutor(50, TimeUnit.MILLISECONDS));
    Reply reply = client.execute(splitWords(command));
    release.cancel(false);
    return reply;
  }

  @Test
  void generatorCoversEveryStandardCommand() {
    List<String> covered =
        CommandGenerator.listAllTemplates().stream()
            .map(template -> template.split(" ", 2)[0].toLowerCase(Locale.ROOT))
            .toList();
    assertThat(CommandSpecs.getAll())
        .filteredOn(command -> command.isSupported() && !command.getGroup().equals("record"))
        .filteredOn(
            command -> !Set.of("scripting", "pubsub", "search").contains(command.getGroup()))
        .map(CommandSpec::getName)
        .filteredOn(name -> !covered.contains(name))
        .containsExactlyInAnyOrder("flushall", "flushdb", "randomkey", "memory", "dump", "restore");
  }

  private static boolean areEquivalent(String name, Reply expected, Reply actual) {
    if (expected instanceof Reply.Int(long first)
        && actual instanceof Reply.Int(long second)
        && first > 0) {
      return second > 0 && Math.abs(first - second) <= TIME_TOLERANCES.getOrDefault(name, 0L);
    }
    return normalize(name, expected).equals(normalize(name, actual));
  }

  /** Sorts what has no defined order, and hides times and the internals of a stream. */
  private static Object normalize(String name, Reply reply) {
    if (name.equals("XINFO") || name.equals("XPENDING")) {
      return format(reply)
          .replaceAll("(radix-tree-\\w+|idle|inactive|-time)(\\W{1,2})\\d+", "$1$2N")
          .replaceAll("(\\[\\d+-\\d+ (?:[^ \\[\\]]* )?)\\d+( \\d+\\])", "$1N$2");
    }
    if (reply instanceof Reply.Map(List<Reply> elements) && name.equals("HGETALL")) {
      return IntStream.range(0, elements.size() / 2)
          .mapToObj(index -> format(Reply.array(elements.subList(2 * index, 2 * index + 2))))
          .sorted()
          .toList();
    }
    if (reply instanceof Reply.Set(List<Reply> members)) {
      return members.stream().map(TestConnection::format).sorted().toList();
    }
    if (reply instanceof Reply.Array(List<Reply> page) && name.endsWith("SCAN")) {
      return List.of(page.get(0), normalize("KEYS", page.get(1)));
    }
    return reply instanceof Reply.Array && UNORDERED.contains(name)
        ? getElements(reply).stream().map(TestConnection::format).sorted().toList()
        : reply;
  }
}

package io.rejoindb.simulation.gateway;

import static io.rejoindb.simulation.kernel.EventLoop.MILLISECOND;
import static io.rejoindb.simulation.kernel.EventLoop.SECOND;
import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.util.Objects.requireNonNull;

import io.rejoindb.resp.Reply;
import io.rejoindb.resp.search.IndexDefinition;
import io.rejoindb.resp.search.LookupTerms;
import io.rejoindb.simulation.kernel.Environment;
import io.rejoindb.simulation.kernel.EventLoop;
import io.rejoindb.simulation.kernel.SeededRandom;
import io.rejoindb.simulation.kernel.Violation;
import io.rejoindb.simulation.model.ModelState;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Changes a partitioned field of a few records in every way, through one gateway, and compares the
 * lookups through another with a model. Each record has one write in flight.
 */
public final class LookupLoad {
  private static final List<String> INDEX_WORDS =
      List.of("FT.CREATE", "index", "PREFIX", "1", "r", "SCHEMA", "tag", "TAG", "PARTITIONED");

  /** One in each slot that moves, so that the rows move too. */
  private static final List<String> TAGS =
      ModelState.PARTITIONS.stream().map(LookupLoad::findTagInSlotOf).toList();

  private static final int MAX_WRITE_COUNT = 1_000;
  private static final int MAX_QUERY_COUNT = 2_000;
  private static final long SWEEP_TIMEOUT = 40 * SECOND;

  private final Environment environment;
  private final EventLoop loop;
  private final ReplicaNetwork network;
  private final SeededRandom random;
  private final Map<String, TagHistory> historiesByKey = new TreeMap<>();
  private final SimulatedGateway writerGateway;
  private final long meanInterval;
  private SimulatedGateway readerGateway;
  private int connectionCount;
  private int writeCount;
  private int queryCount;
  private int pendingQueryCount;
  private long eventCount;
  private boolean isIndexCreated;
  private boolean isStopped;

  public LookupLoad(Environment environment, ReplicaNetwork network) {
    this.environment = environment;
    this.network = network;
    loop = environment.loop();
    random = environment.random().fork();
    List<SimulatedGateway> gateways = SimulatedGateway.createReliablePair(environment, network);
    writerGateway = gateways.getFirst();
    readerGateway = gateways.getLast();
    meanInterval = random.drawLogUniform(MILLISECOND, 100 * MILLISECOND);
    for (String partition : ModelState.PARTITIONS) {
      for (int number = random.nextInt(3); number >= 0; number--) {
        historiesByKey.put("r" + partition + number, new TagHistory());
      }
    }
  }

  private static String findTagInSlotOf(String partition) {
    IndexDefinition index =
        IndexDefinition.parse(
            0, INDEX_WORDS.stream().skip(1).map(word -> word.getBytes(US_ASCII)).toList());
    int slot = ModelState.computeSlot(partition);
    return IntStream.iterate(0, number -> number + 1)
        .mapToObj(number -> "t" + number)
        .filter(tag ->
            LookupTerms.getSlot(LookupTerms.listTerms(index, 0, tag.getBytes(US_ASCII))[0]) == slot)
        .findFirst()
        .orElseThrow();
  }

  private GatewayClient connect(SimulatedGateway gateway) {
    GatewayClient client = new GatewayClient(++connectionCount, environment, gateway, false);
    client.addCommand(_ -> {}, "HELLO", "2");
    return client;
  }

  /** In some seeds, the build of the index meets the faults too. */
  public void start() {
    historiesByKey.keySet().forEach(key -> scheduleWrite(connect(writerGateway), key));
    loop.schedule(
        random.nextLong(SECOND / 10),
        () -> send(connect(writerGateway), _ -> isIndexCreated = true, List.of(INDEX_WORDS)));
    if (random.drawChance(0.6)) {
      waitUntil(() -> isIndexCreated);
    }
    for (int count = 0; count < 3; count++) {
      scheduleQuery(connect(readerGateway));
    }
  }

  /** The load first goes on for a while, since the faults alone may be over in milliseconds. */
  public void stop() {
    loop.runFor(2 * SECOND);
    isStopped = true;
  }

  /** Waits for the requests in flight, and then checks each tag. All faults must have ended. */
  public void checkFinalState() {
    waitUntil(() ->
        isIndexCreated
            && pendingQueryCount == 0
            && historiesByKey.values().stream().noneMatch(TagHistory::hasPendingWrite));
    checkAllTags();
  }

  /**
   * Changes every record once more, and waits until the earlier rows have probably been removed.
   */
  public void changeAllRecords() {
    historiesByKey.keySet().forEach(key -> writeRecord(connect(writerGateway), key, () -> {}));
    waitUntil(() -> historiesByKey.values().stream().noneMatch(TagHistory::hasPendingWrite));
    loop.runFor(100 * MILLISECOND);
  }

  /** Takes the records as a group's loss of writes has left them, and checks each tag at once. */
  public void checkStateAfterLoss() {
    // A gateway that has seen the lost writes refuses the group.
    readerGateway = SimulatedGateway.createReliablePair(environment, network).getFirst();
    historiesByKey.forEach((key, history) ->
        send(
            connect(readerGateway),
            reply -> {
              history.startWrite(
                  reply instanceof Reply.Bulk text
                      ? Set.of(text.toText().split(",", -1))
                      : Set.of(),
                  ++eventCount);
              history.finishWrite(++eventCount);
              pendingQueryCount--;
            },
            List.of(List.of("HGET", key, "tag"))));
    pendingQueryCount = historiesByKey.size();
    waitUntil(() -> pendingQueryCount == 0);
    checkAllTags();
  }

  /** {@code rowCounter} returns the number of lookup rows in all groups. */
  public void requireNoStaleRows(LongSupplier rowCounter) {
    long expectedCount =
        historiesByKey.values().stream().mapToLong(history -> history.getLatestTags().size()).sum();
    long deadline = loop.getTime() + SWEEP_TIMEOUT;
    while (rowCounter.getAsLong() != expectedCount) {
      if (loop.getTime() > deadline) {
        throw new Violation(
            "StaleRowsAreRemoved",
            "expected %d rows, but found %d".formatted(expectedCount, rowCounter.getAsLong()));
      }
      loop.runFor(100 * MILLISECOND);
    }
  }

  private void checkAllTags() {
    Set<String> checkedTags = new TreeSet<>();
    TAGS.forEach(tag -> queryUntilAnswered(connect(readerGateway), tag, checkedTags));
    waitUntil(() -> checkedTags.size() == TAGS.size());
  }

  private void queryUntilAnswered(GatewayClient client, String tag, Set<String> checkedTags) {
    queryTags(
        client,
        Set.of(tag),
        isAnswered -> {
          if (isAnswered) {
            checkedTags.add(tag);
          } else {
            loop.schedule(20 * MILLISECOND, () -> queryUntilAnswered(client, tag, checkedTags));
          }
        });
  }

  private void scheduleWrite(GatewayClient client, String key) {
    loop.schedule(
        random.drawExponential(writeCount < MAX_WRITE_COUNT ? meanInterval : SECOND),
        () -> {
          if (!isStopped) {
            writeRecord(client, key, () -> scheduleWrite(client, key));
          }
        });
  }

  private void writeRecord(GatewayClient client, String key, Runnable onWritten) {
    writeCount++;
    TagHistory history = requireNonNull(historiesByKey.get(key));
    Set<String> tags = drawTags();
    String text = String.join(",", tags);
    String unindexedKey = "u" + key;
    List<List<String>> commands =
        switch (random.nextInt(12)) {
          case 0 -> {
            tags = Set.of();
            yield List.of(
                random.drawElement(
                    List.of(
                        List.of("DEL", key),
                        List.of("HDEL", key, "tag"),
                        List.of("PEXPIRE", key, "5"))));
          }
          case 1 -> {
            tags = history.getLatestTags();
            yield List.of(List.of("HSET", key, "other", "x".repeat(random.nextInt(5_000))));
          }
          case 2 -> List.of(List.of("RJ.TXN", key, "DO", "4", "HSET", key, "tag", text));
          case 3 ->
              List.of(
                  List.of("EVAL", "redis.call('HSET', KEYS[1], 'tag', ARGV[1])", "1", key, text));
          case 4 ->
              List.of(
                  List.of("MULTI"),
                  List.of("DEL", key),
                  List.of("HSET", key, "tag", text),
                  List.of("EXEC"));
          case 5 ->
              List.of(
                  List.of("HSET", unindexedKey, "tag", text),
                  random.nextBoolean()
                      ? List.of("RENAME", unindexedKey, key)
                      : List.of("COPY", unindexedKey, key, "REPLACE"));
          case 6 -> {
            String otherValue = "x".repeat(random.drawChance(0.1) ? 200_000 : 3_000);
            yield List.of(List.of("HSET", key, "tag", text, "other", otherValue));
          }
          default -> List.of(List.of("HSET", key, "tag", text));
        };

    history.startWrite(tags, ++eventCount);
    Runnable finishWrite =
        () -> {
          history.finishWrite(++eventCount);
          environment.counters().increment(GatewayPath.WRITE_ACKNOWLEDGED);
          onWritten.run();
        };
    boolean expires = commands.getFirst().getFirst().equals("PEXPIRE");
    send(
        client,
        _ -> (expires ? awaitExpiry(client, key, finishWrite) : finishWrite).run(),
        commands);
  }

  private Runnable awaitExpiry(GatewayClient client, String key, Runnable onExpired) {
    return () ->
        send(
            client,
            reply ->
                loop.schedule(
                    5 * MILLISECOND,
                    reply.equals(Reply.integer(0))
                        ? onExpired
                        : awaitExpiry(client, key, onExpired)),
            List.of(List.of("EXISTS", key)));
  }

  private Set<String> drawTags() {
    return new TreeSet<>(
        Stream.generate(() -> random.drawElement(TAGS))
            .limit(random.drawChance(0.2) ? 2 : 1)
            .toList());
  }

  private void scheduleQuery(GatewayClient client) {
    loop.schedule(
        random.drawExponential(queryCount < MAX_QUERY_COUNT ? 10 * MILLISECOND : SECOND / 10),
        () -> {
          if (isStopped) {
            return;
          }
          if (isIndexCreated) {
            queryTags(client, drawTags(), _ -> scheduleQuery(client));
          } else {
            scheduleQuery(client);
          }
        });
  }

  /** Tells {@code listener} whether the query got a result, rather than a refusal. */
  private void queryTags(GatewayClient client, Set<String> tags, Consumer<Boolean> listener) {
    long startTime = ++eventCount;
    queryCount++;
    pendingQueryCount++;
    client.addCommand(
        reply -> {
          pendingQueryCount--;
          boolean isRefused = GatewayOperations.hasCode(reply, "INDEXBUILDING");
          if (!isRefused) {
            checkResult(tags, startTime, requireSuccess(reply));
          }
          environment
              .counters()
              .increment(isRefused ? GatewayPath.QUERY_REFUSED : GatewayPath.QUERY_ANSWERED);
          listener.accept(!isRefused);
        },
        "FT.SEARCH",
        "index",
        "@tag:{" + String.join("|", tags) + "}",
        "NOCONTENT",
        "LIMIT",
        "0",
        "100");
    client.flush();
  }

  private void checkResult(Set<String> tags, long startTime, Reply reply) {
    List<String> keys =
        ((Reply.Array) reply)
            .elements().stream().skip(1).map(key -> ((Reply.Bulk) key).toText()).toList();
    historiesByKey.forEach((key, history) -> {
      List<Set<String>> states = history.listStatesSince(startTime);
      long matchCount =
          states.stream().filter(state -> state.stream().anyMatch(tags::contains)).count();
      if (keys.contains(key) ? matchCount == 0 : matchCount == states.size()) {
        throw new Violation(
            keys.contains(key) ? "LookupsReturnOnlyMatches" : "LookupsMissNothing",
            "the query for %s got %s while %s had %s".formatted(tags, keys, key, states));
      }
    });
  }

  /** Passes the reply to the last of {@code commands} to {@code listener}. None may fail. */
  private static void send(
      GatewayClient client, Consumer<Reply> listener, List<List<String>> commands) {
    for (int index = 0; index < commands.size(); index++) {
      Consumer<Reply> consumer = index == commands.size() - 1 ? listener : _ -> {};
      client.addCommand(
          reply -> consumer.accept(requireSuccess(reply)),
          commands.get(index).toArray(String[]::new));
    }
    client.flush();
  }

  private static Reply requireSuccess(Reply reply) {
    if (reply instanceof Reply.SimpleError) {
      throw new Violation("GatewayHidesFaults", "a command got " + reply);
    }
    return reply;
  }

  private void waitUntil(BooleanSupplier isAnswered) {
    if (!loop.runUntil(isAnswered, GatewayLoad.REPLY_TIMEOUT)) {
      throw new Violation("GatewayAnswersEveryRequest", "a request or the build has not ended");
    }
  }
}

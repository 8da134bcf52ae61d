package io.rejoindb.records;

import static org.assertj.core.api.Assertions.assertThat;

import io.rejoindb.config.SlotCoverage;
import io.rejoindb.config.SlotSet;
import io.rejoindb.consensus.model.GroupId;
import io.rejoindb.records.SteppedCluster.Group;
import io.rejoindb.records.execution.session.ServingOptions;
import io.rejoindb.records.row.ChunkedValue;
import io.rejoindb.store.RowFamily;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Compares groups whose slots keep moving, under faults, with one group in which nothing happens.
 */
class RandomMovesTest {
  private static final List<String> TAGS = List.of("a", "b", "c", "d");
  private static final int MIN_EPOCH = 4;

  private final SteppedReplica reference = new SteppedReplica();
  private SteppedCluster cluster;
  private Random random;

  /** The only writer of one slot. It sends one command at a time, and follows redirections. */
  private final class Client {
    private final String tag;
    private final List<String> sentCommands = new ArrayList<>();
    private Group group = cluster.groups.getFirst();
    private @Nullable SteppedConnection connection;

    Client(String tag) {
      this.tag = tag;
    }

    boolean pollReply() {
      if (connection == null || connection.getReplies().isEmpty()) {
        return connection == null;
      }
      String reply = connection.getReplies().getFirst();
      if (reply.contains("MOVED")) {
        group = cluster.groups.get(reply.charAt(reply.length() - 1) - '0');
      } else if (!reply.contains("NOTAPPLIED")) {
        assertThat(reply)
            .as("%.80s", sentCommands.getLast())
            .isEqualTo(reference.call(sentCommands.getLast()));
        connection = null;
        return true;
      }
      connection = group.replica.connect().send(sentCommands.getLast());
      return false;
    }

    void sendCommand() {
      String key = "{" + tag + "}" + random.nextInt(6);
      String value = Integer.toString(sentCommands.size());
      String largeValue = value + "x".repeat(ChunkedValue.CHUNK_BYTES * random.nextInt(1, 3));
      String sequencedToken = "\u0001" + tag.repeat(16) + "%08d".formatted(sentCommands.size());
      sentCommands.add(
          switch (random.nextInt(16)) {
            case 0 -> "SET " + key + " " + (random.nextBoolean() ? value : largeValue);
            case 1 -> "HSET " + key + " large " + (random.nextBoolean() ? value : largeValue);
            case 2 ->
                "HSET "
                    + key
                    + IntStream.range(0, 300)
                        .mapToObj(index -> " f" + index + " " + value)
                        .collect(Collectors.joining());
            case 3 -> "HDEL " + key + " large f" + random.nextInt(300);
            case 4 -> "APPEND " + key + " " + value;
            case 5 -> "DEL " + key;
            case 6 -> "RENAME " + key + " {" + tag + "}" + random.nextInt(6);
            case 7 -> "PEXPIREAT " + key + " " + (1_900_000_000_000L + sentCommands.size());
            case 8 -> "RJ.ONCE {%s}n %s INCR {%s}n".formatted(tag, sequencedToken, tag);
            case 9 -> "RJ.ONCE {%s}n %s INCR {%s}n".formatted(tag, tag + value, tag);
            case 10, 11 ->
                sentCommands.stream()
                    .filter(sent -> sent.startsWith("RJ.ONCE") && random.nextBoolean())
                    .reduce("GET " + key, (_, later) -> later);
            case 12, 13 -> "HGETALL " + key;
            default -> "GET " + key;
          });
      connection = group.replica.connect().send(sentCommands.getLast());
    }
  }

  static LongStream listSeeds() {
    return LongStream.range(0, Long.getLong("rejoindb.move.seeds", 12));
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void repliesAndRowsEqualThoseWithoutMoves(long seed) {
    cluster =
        new SteppedCluster(
            3, seed, seed % 2 == 0 ? ServingOptions.DEFAULT_MAX_LOOP_WORK_BYTES : 16 << 10);
    random = cluster.random;
    cluster.faultRate = 0.03;
    cluster.groups.forEach(group -> group.replica.missRate = seed % 3 * 0.1);
    List<Client> clients = TAGS.stream().map(Client::new).toList();
    SlotSet usedSlots =
        TAGS.stream().map(SteppedCluster::getSlotOfTag).reduce(SlotSet.EMPTY, SlotSet::union);

    cluster.runUntil(() -> {
      clients.stream()
          .filter(client -> client.pollReply() && random.nextInt(100) == 0)
          .forEach(Client::sendCommand);
      return random.nextInt(200) == 0
          && injectEvent().getOwnership().getHighestEpoch(usedSlots).moveNumber() >= MIN_EPOCH;
    });
    cluster.faultRate = 0;
    cluster.runUntil(() -> clients.stream().allMatch(Client::pollReply));
    cluster.runFor(Duration.ofSeconds(4));
    cluster.finishMoves();

    assertThat(
            SlotCoverage.compute(
                    cluster.groups.stream()
                        .collect(Collectors.toMap(group -> group.id, Group::getOwnership)))
                .isExact())
        .isTrue();
    assertThat(
            cluster.groups.stream().mapToLong(group -> Long.parseLong(group.call("DBSIZE"))).sum())
        .hasToString(reference.call("DBSIZE"));
    for (RowFamily family :
        List.of(
            RowFamily.RECORD,
            RowFamily.FIELD,
            RowFamily.CHUNKED_FIELD,
            RowFamily.CHUNK,
            RowFamily.EXPIRY)) {
      assertThat(cluster.groups.stream().mapToInt(group -> group.replica.countRows(family)).sum())
          .as("%s rows", family)
          .isEqualTo(reference.countRows(family));
    }
  }

  private Group injectEvent() {
    Group group = cluster.groups.get(random.nextInt(3));
    switch (random.nextInt(16)) {
      case 0, 1 -> group.replica.restartSession();
      case 2 -> group.replica.compactedIndex = group.replica.log.size();
      case 3 ->
          group.getOwnership().moves().forEach(move -> group.mover.abortMove(move.id(), _ -> {}));
      case 4 ->
          cluster.groups.forEach(
              each -> each.replica.loop.advanceTime(Duration.ofMillis(random.nextInt(300))));
      default -> {
        SlotSet slots =
            TAGS.stream()
                .filter(_ -> random.nextBoolean())
                .map(SteppedCluster::getSlotOfTag)
                .reduce(SlotSet.EMPTY, SlotSet::union);
        group.mover.startMove(
            slots.intersect(group.getOwnership().getOwnedSlots()),
            new GroupId(random.nextInt(3)),
            _ -> {});
      }
    }
    return group;
  }
}

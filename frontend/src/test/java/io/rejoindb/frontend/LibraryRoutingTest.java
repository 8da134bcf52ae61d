package io.rejoindb.frontend;

import static org.assertj.core.api.Assertions.assertThat;

import io.rejoindb.config.SlotEpoch;
import io.rejoindb.config.SlotOwnership;
import io.rejoindb.config.SlotSet;
import io.rejoindb.connection.RespSocket;
import io.rejoindb.consensus.model.GroupId;
import io.rejoindb.consensus.model.MemberAddress;
import io.rejoindb.consensus.model.Term;
import io.rejoindb.resp.Reply;
import io.rejoindb.topology.GroupView;
import io.rejoindb.topology.LostLeaders;
import java.io.IOException;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The replies that depend on how the client's library routes its commands. */
class LibraryRoutingTest extends FrontendTestBase {
  @Test
  void refusesCommandsWithoutAKeyOnTheDefaultConnectionOfLettuce() throws IOException {
    startLeader();
    client.call("SET b 1");

    try (RespSocket lettuce = server.connect()) {
      lettuce.callAll("CLIENT SETINFO LIB-NAME Lettuce(spring-data-redis_v4.2.0)", "CLUSTER MYID");

      assertThat(lettuce.callAll("KEYS *", "DBSIZE", "SCAN 0", "FLUSHALL"))
          .allMatch(reply -> reply.startsWith("-ERR Lettuce's default connection"));
      assertThat(lettuce.call("PING")).isEqualTo("PONG");
    }
    assertThat(client.call("GET b")).isEqualTo("1");
  }

  /** Lettuce sends a custom command there if the application has not marked its key. */
  @Test
  void keyOnTheDefaultConnectionOfLettuceDoesNotEndItsRefusals() throws IOException {
    startLeader();
    client.callAll("CLIENT SETINFO LIB-NAME Lettuce", "CLUSTER MYID");

    assertThat(client.call("RJ.ONCE b token INCR b")).isEqualTo("1");
    assertThat(client.call("DBSIZE")).startsWith("-ERR Lettuce's default connection");
  }

  @Test
  void publishesForTheClusterClientsOfLettuceAndRedisPy() throws IOException {
    startLeader();
    client.callAll("CLIENT SETINFO LIB-NAME Lettuce", "CLUSTER MYID");

    assertThat(client.call("PUBLISH channel message")).matches("\\d+");
    assertThat(client.call("COMMAND INFO publish"))
        .contains("pubsub")
        .doesNotContain("movablekeys");
  }

  @Test
  void runsAScriptWithoutKeysOnTheDefaultConnectionOfLettuce() throws IOException {
    startLeader();
    client.callAll("CLIENT SETINFO LIB-NAME Lettuce", "CLUSTER MYID");

    assertThat(client.call("EVAL return(1) 0")).isEqualTo("1");
  }

  @ParameterizedTest
  @CsvSource({"Lettuce, PING, PING", "Lettuce, GET b, CLUSTER MYID", "jedis, PING, CLUSTER MYID"})
  void executesCommandsWithoutAKeyOnOtherConnections(
      String libraryName, String firstCommand, String secondCommand) throws IOException {
    startLeader();

    client.callAll("CLIENT SETINFO LIB-NAME " + libraryName, firstCommand, secondCommand);

    assertThat(client.call("DBSIZE")).isEqualTo("0");
  }

  @ParameterizedTest
  @CsvSource({
    "redis-py, 7.4.0, READONLY, '[1, 3, 1, 3]'",
    "redis-py, 7.4.0, READWRITE, '[3, 3]'",
    "redis-py, 5.0.8, READONLY, '[1, 3, 1, 3]'",
    "node-redis, 6.4.0, READWRITE, '[3, 1, 3, 1]'",
    "ioredis, 6.2.0, READWRITE, '[3, 1, 3, 1]'"
  })
  void givesRedisPyNoFollowerToReadFrom(
      String libraryName, String version, String modeCommand, String expectedNodeCounts)
      throws IOException {
    startLeader();
    client.callAll(
        "CLIENT SETINFO LIB-NAME " + libraryName, "CLIENT SETINFO LIB-VER " + version, modeCommand);

    assertThat(fetchNodeCounts()).hasToString(expectedNodeCounts);
  }

  @Test
  void givesEarlierRedisPyNoFollowerToReadFrom() throws IOException {
    startLeader();
    client.callAll("CLIENT SETINFO LIB-NAME redis-py", "CLIENT SETINFO LIB-VER 5.0.8", "READONLY");

    assertThat(fetchNodeCounts().getFirst()).isOne();
  }

  @Test
  @ExpectedToFail(
      value = "redis-py 5.0 ignores the repeated ranges, and only those name followers",
      withExceptions = AssertionError.class)
  void earlierRedisPyLearnsOfFollowers() throws IOException {
    startLeader();
    client.callAll("CLIENT SETINFO LIB-NAME redis-py", "CLIENT SETINFO LIB-VER 5.0.4", "READONLY");
    client.send("CLUSTER SLOTS");
    Set<Reply> firstSlots = new HashSet<>();

    assertThat(((Reply.Array) client.receiveReply()).elements())
        .map(entry -> ((Reply.Array) entry).elements())
        .filteredOn(fields -> firstSlots.add(fields.getFirst()))
        .anyMatch(fields -> fields.size() > 3);
  }

  @Test
  @ExpectedToFail(
      value = "node-redis 5.0 sends neither its name nor READONLY before CLUSTER SLOTS",
      withExceptions = AssertionError.class)
  void givesEarlierNodeRedisNoFollowerToReadFrom() throws IOException {
    startLeader();

    assertThat(fetchNodeCounts().getLast()).isOne();
  }

  @ParameterizedTest
  @CsvSource({
    "jedis, SCAN 0 MATCH {b}:*, -MOVED 3300",
    "jedis, SCAN 0 COUNT 5 MATCH *{b}* TYPE hash, -MOVED 3300",
    "jedis, SCAN 0 MATCH {c}:*, '[0, [{c}:1]]'",
    "jedis, SCAN 0 MATCH {a}:*, '[0, []]'",
    "jedis, SCAN 0 MATCH {*}:*, '[0, [{c}:1]]'",
    "jedis, SCAN 0 MATCH, -ERR syntax",
    "jedis, KEYS {b}:*, []",
    "redis-py, SCAN 0 MATCH {b}:*, '[0, []]'"
  })
  void redirectsOnlyAScanOfJedisForASlotThatHasLeft(
      String libraryName, String command, String expectedPrefix) throws IOException {
    startLeader();
    client.callAll("CLIENT SETINFO LIB-NAME " + libraryName, "SET {c}:1 x");
    server.topology.setOwnership(
        SlotOwnership.createInitial(SlotSet.ofRange(0, 8191).ranges())
            .assignSlots(SlotSet.ofRange(0, 3999), SlotEpoch.fromLong(1), new GroupId(1)));

    assertThat(client.call(command)).startsWith(expectedPrefix);
  }

  @ParameterizedTest
  @CsvSource({
    "node-redis, DBSIZE, -ASK 0",
    "node-redis(tag), KEYS *, -ASK 0",
    "node-redis, FLUSHALL, -ASK 0",
    "node-redis, scan 0, -MOVED 0",
    "node-redis, GET b, -MOVED 3300",
    "node-redis, SET b 1, -MOVED 3300",
    "jedis, DBSIZE, -MOVED 0"
  })
  void redirectsACommandWithoutAKeyOfNodeRedisWithAsk(
      String libraryName, String command, String expectedPrefix) throws IOException {
    startFollower();
    server.setLeader("orders-0-1");
    client.call("CLIENT SETINFO LIB-NAME " + libraryName);

    assertThat(client.call(command)).isEqualTo(expectedPrefix + " 127.0.0.1:7003");
  }

  @ParameterizedTest
  @CsvSource({
    "node-redis, GET b, -MOVED 3300",
    "node-redis, DBSIZE, -ASK 0",
    "node-redis, SCAN 0, -MOVED 0",
    "ioredis, GET b, -ASK 3300"
  })
  void redirectsAReadOfAKeyOfNodeRedisWithMovedAfterReadOnly(
      String libraryName, String command, String expectedPrefix) throws IOException {
    startFollower();
    server.setLeader("orders-0-1");
    client.callAll("READONLY", "CLIENT SETINFO LIB-NAME " + libraryName);

    assertThat(client.call(command)).startsWith(expectedPrefix);
  }

  /** The own group has the slot of the pattern {@code {b}*}, and the other that of {@code {a}*}. */
  @ParameterizedTest
  @CsvSource({
    "Lettuce, KEYS {b}*, true, -ERR Lettuce may have rerouted",
    "Lettuce, KEYS {b}*, false, -ERR Lettuce may have rerouted",
    "Lettuce, KEYS {a}*, true, []",
    "jedis, KEYS {b}*, true, []"
  })
  void refusesAKeysCommandThatLettuceMayHaveReroutedBeforeGossipArrives(
      String libraryName, String command, boolean isLeaderAnswering, String expectedPrefix)
      throws IOException {
    startLeader();
    client.call("CLIENT SETINFO LIB-NAME " + libraryName);
    assertThat(client.call(command)).isEqualTo("[]");

    server.replica.viewFetcher = () -> isLeaderAnswering && mergeViewWithLostLeader();

    assertThat(client.call(command)).startsWith(expectedPrefix);
  }

  @Test
  void omitsALostLeaderForLettuceOnlyIfItsSuccessorAnswers() throws IOException {
    startLeader();
    client.call("CLIENT SETINFO LIB-NAME Lettuce");
    mergeViewWithLostLeader();
    assertThat(client.call("CLUSTER NODES").lines()).hasSize(5);

    server.replica.viewFetcher = () -> false;

    assertThat(client.call("CLUSTER NODES").lines()).hasSize(6);
  }

  private boolean mergeViewWithLostLeader() {
    GroupId group = new GroupId(1);
    List<MemberAddress> members = server.topology.getMembers(group);
    LostLeaders lostLeaders = new LostLeaders(true, List.of(members.getLast().name()));
    return server.topology.mergeView(
        new GroupView(
            group, 1, 1, new Term(1), members.getFirst(), members, List.of(), lostLeaders));
  }

  /** Returns the number of nodes in each entry of {@code CLUSTER SLOTS}. */
  private List<Integer> fetchNodeCounts() throws IOException {
    client.send("CLUSTER SLOTS");
    return ((Reply.Array) client.receiveReply())
        .elements().stream().map(entry -> ((Reply.Array) entry).elements().size() - 2).toList();
  }
}

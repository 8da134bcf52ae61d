package io.rejoindb.acceptance.gateway;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.rejoindb.acceptance.fixture.Cli;
import io.rejoindb.acceptance.fixture.Clusters;
import io.rejoindb.commands.script.Script;
import io.rejoindb.config.ClusterLayout;
import io.rejoindb.consensus.model.GroupId;
import io.rejoindb.resp.HashSlots;
import io.rejoindb.testbed.cluster.LocalCluster;
import io.rejoindb.testbed.cluster.ServerProcess;
import java.io.IOException;
import java.util.Collections;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/**
 * The commands of a gateway in front of two groups. Key {@code b} is in one, {@code a} in the
 * other.
 */
class GatewayCommandsTest {
  @RegisterExtension final Clusters clusters = new Clusters();

  @Test
  void clusterLooksLikeOneServer() throws Exception {
    LocalCluster cluster = startCluster();
    ServerProcess gateway = cluster.startGateway();
    TextConnection client = connect(gateway);

    checkStandaloneHandshake(client);
    checkKeysInSeveralSlots(client);
    checkTransactions(client, connect(gateway));
    checkListings(client, cluster);
  }

  @Test
  void namespaceRunsAnyKeysAtomicallyAndSeesNoOthers() throws Exception {
    LocalCluster cluster = startCluster();
    TextConnection outside = connect(cluster.startGateway());
    TextConnection client = connect(cluster.startGateway("--namespace", "jobs"));
    outside.call("MSET a outside {jobs}x outside");

    assertThat(client.sendPipeline("WATCH a b", "MULTI", "MSET a 1 b 2", "RENAME b {c}d", "EXEC"))
        .endsWith("[OK, OK]");
    assertThat(outside.call("MGET a {jobs}:0:a {jobs}:0:{c}d")).isEqualTo("[outside, 1, 2]");
    assertThat(client.listKeys("*")).containsExactly("a", "{c}d");
    assertThat(client.scanKeys("MATCH {c}* COUNT 1")).containsExactly("{c}d");
    assertThat(client.call("RANDOMKEY")).isIn("a", "{c}d");
    assertThat(
            client.call("RJ.ONCE a a RJ.TXN b IF a VALUE EQ 1 DO 3 SET e a DO 4 RJ.RANGE  AFTER e"))
        .matches("\\[1, \\[OK, \\[nil, \\[\\[\\{c}d, \\d+, 2]]]]]");
    assertThat(client.call("RJ.TXN h IF h NOFIELD f DO 4 RJ.RANGE  BEFORE e"))
        .matches("\\[1, \\[\\[nil, \\[\\[a, \\d+, 1]]]]]");
    assertThat(client.sendPipeline("SET  ", "GETDEL ", "RPUSH l 1", "LMPOP 2 m l LEFT"))
        .containsExactly("OK", "", "1", "[l, [1]]");
    assertThat(client.call("WATCH " + String.join(" ", listKeys(5_000)))).isEqualTo("OK");
    assertThat(client.sendPipeline("SELECT 1", "SET key1 1", "SELECT 0", "MULTI", "PING", "EXEC"))
        .endsWith("[PONG]");
    assertThat(client.call("GET e")).isEqualTo("a");
    assertThat(client.call("RJ.TXN a DO 9 GET a")).startsWith("ERR the count of DO");
    assertThat(client.sendPipeline("RJ.OWNED a DBSIZE", "RJ.ONCE a t RJ.BATCH a DO 2 GET a"))
        .allMatch(reply -> reply.contains("addresses one group"));

    assertThat(client.sendPipeline("COPY a f DB 3", "SELECT 3", "MGET a f", "DBSIZE", "SELECT 16"))
        .containsExactly("1", "OK", "[nil, 1]", "1", "ERR DB index is out of range");
    client.call("MSET " + formatPairs(listKeys(2_500)));
    assertThat(client.scanKeys("COUNT 300")).hasSize(2_501).doesNotHaveDuplicates();
    assertThat(client.sendPipeline("DBSIZE", "FLUSHDB", "DBSIZE", "RANDOMKEY", "RESET", "DBSIZE"))
        .containsExactly("2501", "OK", "0", "nil", "RESET", "3");
    assertThat(client.call("FLUSHALL")).isEqualTo("OK");
    assertThat(outside.listKeys("*")).containsExactlyInAnyOrder("a", "{jobs}x");
  }

  @Test
  void scriptsRunInPipelinesTransactionsAndNamespaces() throws Exception {
    LocalCluster cluster = startCluster();
    TextConnection outside = connect(cluster.startGateway());
    TextConnection client = connect(cluster.startGateway("--namespace", "jobs"));
    String script = "return{KEYS[1],redis.call('incr',KEYS[1]..ARGV[1])}";
    String digest = Script.computeDigest(script.getBytes(UTF_8));
    String call = "EVALSHA " + digest + " 1 {a} b";

    for (TextConnection each : List.of(outside, client)) {
      assertThat(each.sendPipeline(call, "RJ.ONCE {a} token " + call))
          .allMatch(reply -> reply.startsWith("NOSCRIPT"));
      assertThat(
              each.sendPipeline(
                  "MULTI", call, "SCRIPT LOAD " + script, call, "EVAL return(7) 0", "EXEC"))
          .endsWith("[NOSCRIPT No matching script., " + digest + ", [{a}, 1], 7]");
      assertThat(
              each.sendPipeline(
                  call,
                  "RJ.ONCE {a} t" + each.hashCode() + " RJ.TXN {a} DO 5 " + call,
                  "EVAL_RO return(8) 0",
                  "GET {a}b"))
          .containsExactly("[{a}, 2]", "[1, [[{a}, 3]]]", "8", "3");
      assertThat(each.sendPipeline("SCRIPT EXISTS " + digest, "SCRIPT FLUSH", call))
          .containsExactly("[1]", "OK", "NOSCRIPT No matching script.");
    }
    assertThat(outside.call("GET {jobs}:0:{a}b")).isEqualTo("3");
    assertThat(outside.call("EVAL " + script + " 2 a b c")).startsWith("CROSSSLOT");
    assertThat(outside.call("EVAL " + script + " 1 a b")).contains("the same slot");
    assertThat(
            client.call(
                "EVAL redis.call('select',2)redis.call('rpush','l',1)return(redis.call('lmpop',1,'l','left')) 0"))
        .isEqualTo("[l, [1]]");
    assertThat(client.sendPipeline("EVAL redis.call('incr','n')while(1)do\tend 0", "GET n"))
        .containsExactly(
            "ERR the script exceeds the limit on execution time; it has changed nothing", "nil");
  }

  @Test
  void messagesReachSubscribersOfEveryProcess() throws Exception {
    LocalCluster cluster = startCluster();
    ServerProcess gateway = cluster.startGateway();
    ServerProcess namespaceGateway = cluster.startGateway("--namespace", "jobs");
    TextConnection publisher = connect(gateway);
    TextConnection subscriber = connect(gateway);
    TextConnection direct = connect(cluster.getAllProcesses().getFirst());
    TextConnection inside = connect(namespaceGateway);

    assertThat(
            subscriber.sendPipeline("SUBSCRIBE a", "SSUBSCRIBE a", "PING", "GET a").subList(0, 3))
        .containsExactly("[subscribe, a, 1]", "[ssubscribe, a, 1]", "[pong, ]");
    assertThat(direct.sendPipeline("HELLO 3", "PSUBSCRIBE *a", "PING"))
        .endsWith("[psubscribe, *a, 1]", "PONG");
    assertThat(inside.call("SUBSCRIBE a")).isEqualTo("[subscribe, a, 1]");
    assertThat(
            publisher.sendPipeline(
                "RJ.TXN a DO 3 PUBLISH a aborted DO 3 RENAME a a",
                "PUBLISH a 1",
                "SPUBLISH a 2",
                "PUBSUB NUMSUB a b",
                "WAIT 1 0"))
        .endsWith("1", "1", "[a, 1, b, 0]", "1");
    assertThat(List.of(subscriber.readReply(), subscriber.readReply(), direct.readReply()))
        .containsExactly("[message, a, 1]", "[smessage, a, 2]", "[pmessage, *a, a, 1]");

    // The script runs in the slot of b, which is in another group than a.
    publisher.call("EVAL redis.call('publish','a',3) 1 b");
    assertThat(List.of(subscriber.readReply(), direct.readReply()))
        .containsExactly("[message, a, 3]", "[pmessage, *a, a, 3]");
    assertThat(
            connect(namespaceGateway)
                .sendPipeline("SELECT 1", "MULTI", "INCR n", "PUBLISH a 4", "EXEC"))
        .endsWith("[1, 1]");
    assertThat(List.of(inside.readReply(), direct.readReply()))
        .containsExactly("[message, a, 4]", "[pmessage, *a, {jobs}:0:a, 4]");

    // The slots of a and of the namespace change their groups, and one group its leader.
    for (String group : List.of("0", "1")) {
      String slots =
          HashSlots.computeSlot("a".getBytes(UTF_8))
              + ","
              + HashSlots.computeSlot("jobs".getBytes(UTF_8));
      Cli.assertSucceeds(
          "move-slots", "--config", cluster.getConfig().getFile(), "--slots", slots, "--to", group);
    }
    cluster.getProcess(cluster.waitForLeader(new GroupId(1))).kill();
    publisher.sendPipeline("PUBLISH a moved", "PUBLISH {jobs}:0:a moved");
    assertThat(List.of(subscriber.readReply(), inside.readReply()))
        .containsOnly("[message, a, moved]");

    assertThat(
            subscriber.sendPipeline("UNSUBSCRIBE", "RESET", "PUBLISH a 5", "PUBSUB SHARDCHANNELS"))
        .containsExactly("[unsubscribe, a, 0]", "RESET", "0", "[]");
  }

  @Test
  void namespaceIsFlushedIfDeletingAPageExceedsTheLimitOnWrittenBytes() throws Exception {
    TextConnection client =
        connect(startCluster().startGateway("--namespace=jobs", "--timeout=1m"));
    String elements = " element".repeat(200);
    client.sendPipeline(
        listKeys(1_000).stream().map(key -> "RPUSH " + key + elements).toArray(String[]::new));

    assertThat(client.sendPipeline("DBSIZE", "FLUSHDB", "DBSIZE"))
        .containsExactly("1000", "OK", "0");
  }

  /** BullMQ adds a flow with one such call for each child. */
  @Test
  void transactionCallsALargeScript1000Times() throws Exception {
    LocalCluster cluster = startCluster();
    for (String option : List.of("--threads=1", "--namespace=jobs")) {
      TextConnection client = connect(cluster.startGateway("--timeout=1m", option));
      String digest = client.call("SCRIPT LOAD return(1)--" + "x".repeat(22 << 10));
      client.sendPipeline("MULTI", "EVAL return(2) 1 a", "GET a");
      client.sendPipeline(
          Collections.nCopies(1_000, "EVALSHA " + digest + " 1 a").toArray(String[]::new));

      assertThat(client.call("EXEC")).startsWith("[2, nil, 1, 1, ");
    }
  }

  /** Celery subscribes to one channel for each task of a group. */
  @Test
  void connectionSubscribesTo25000Channels() throws Exception {
    TextConnection client = connect(startCluster().startGateway());

    assertThat(client.call("SUBSCRIBE " + String.join(" ", listKeys(25_000))))
        .startsWith("[subscribe, ");
  }

  @Test
  void pageOfSmallHitsIsNotRefusedForLargeRecordsBehindIt() throws Exception {
    TextConnection client = connect(startCluster().startGateway("--timeout=1m"));
    client.call("FT.CREATE orders SCHEMA rank NUMERIC");
    String note = "n".repeat(7 << 20);
    for (int number = 0; number < 5; number++) {
      client.call("HSET {a}" + number + " rank 1");
      client.call("HSET {b}" + number + " rank 2 note " + note);
    }

    assertThat(client.call("FT.SEARCH orders * SORTBY rank LIMIT 0 5")).startsWith("[10, {a}");
  }

  private static void checkStandaloneHandshake(TextConnection client) throws IOException {
    assertThat(client.call("INFO")).contains("redis_mode:standalone", "cluster_enabled:0");
    assertThat(client.call("CLUSTER SLOTS")).contains("cluster support disabled");
    assertThat(client.call("SELECT 1")).contains("--namespace");
    assertThat(client.sendPipeline("HSET h f 1", "HGETALL h", "HELLO 3", "HGETALL h", "HELLO 2"))
        .contains("[f, 1]", "map[f, 1]")
        .anyMatch(reply -> reply.contains("mode, standalone"));
    assertThat(client.sendPipeline("INCR h", "DEL h", "RJ.ONCE h t INCR h", "RJ.ONCE h t INCR h"))
        .endsWith("1", "1", "1")
        .first()
        .asString()
        .startsWith("WRONGTYPE");
  }

  private static void checkKeysInSeveralSlots(TextConnection client) throws IOException {
    assertThat(
            client.sendPipeline(
                "MSET a 1 b 2 {a}c 3 a 4",
                "MGET b x a {a}c b",
                "EXISTS a b x b",
                "UNLINK {a}c b x",
                "DEL a b h",
                "MSET a 1 b"))
        .containsExactly(
            "OK",
            "[2, nil, 4, 3, 2]",
            "3",
            "2",
            "2",
            "ERR wrong number of arguments for 'mset' command");
    assertThat(client.sendPipeline("MSETNX a 1 b 2", "RENAME a b", "RJ.TXN a DO 3 SET b 1"))
        .allMatch(reply -> reply.startsWith("CROSSSLOT"));
    String largeValue = "x".repeat(3 << 20);
    assertThat(client.sendPipeline("SET a " + largeValue, "GET a", "SET a 1", "GETDEL a"))
        .containsExactly("OK", largeValue, "OK", "1");
  }

  private static void checkTransactions(TextConnection client, TextConnection other)
      throws IOException {
    assertThat(
            client.sendPipeline("WATCH a", "MULTI", "INCR a", "PING", "HGET a f", "EXEC").getLast())
        .startsWith("[1, PONG, WRONGTYPE");
    client.call("WATCH a {a}missing");
    other.sendPipeline("SET {a}missing 1", "DEL {a}missing");
    assertThat(client.sendPipeline("MULTI", "INCR a", "EXEC")).endsWith("nil-array");
    client.call("WATCH a");
    other.call("INCR a");
    assertThat(client.sendPipeline("MULTI", "EXEC", "MULTI", "EXEC"))
        .containsExactly("OK", "nil-array", "OK", "[]");

    assertThat(client.sendPipeline("MULTI", "INCR a", "INCR b", "EXEC").getLast())
        .startsWith("CROSSSLOT");
    assertThat(client.sendPipeline("WATCH a", "MULTI", "INCR b", "EXEC").getLast())
        .startsWith("CROSSSLOT");
    assertThat(client.sendPipeline("WATCH a b", "MULTI", "INCR a", "EXEC").getLast())
        .startsWith("EXECABORT");
    assertThat(client.sendPipeline("MULTI", "INCR a", "FLUSHALL", "EXEC").getLast())
        .startsWith("EXECABORT");
    assertThat(client.sendPipeline("MGET a b", "DEL a")).containsExactly("[2, nil]", "1");
  }

  /** The gateway's slot map lacks the added group until a listing finds it. */
  private static void checkListings(TextConnection client, LocalCluster cluster) throws Exception {
    List<String> keys = listKeys(500);
    assertThat(client.sendPipeline("MSET " + formatPairs(keys), "DBSIZE")).endsWith("500");
    cluster.addGroups(3);
    Cli.assertSucceeds(
        "move-slots", "--config", cluster.getConfig().getFile(), "--slots=7000-9000", "--to=2");

    assertThat(client.call("DBSIZE")).isEqualTo("500");
    assertThat(client.listKeys("*")).containsExactlyInAnyOrderElementsOf(keys);
    assertThat(client.scanKeys("COUNT 7")).containsExactlyInAnyOrderElementsOf(keys);
    assertThat(client.call("SCAN 0 MATCH key499 COUNT 1000")).isEqualTo("[0, [key499]]");
    assertThat(client.call("RANDOMKEY")).isIn(keys);
    assertThat(client.sendPipeline("FLUSHALL NOW", "FLUSHALL", "SET a 1", "KEYS *", "SCAN x"))
        .containsExactly("ERR syntax error", "OK", "OK", "[a]", "ERR invalid cursor");
  }

  private static List<String> listKeys(int keyCount) {
    return IntStream.range(0, keyCount).mapToObj(index -> "key" + index).toList();
  }

  private static String formatPairs(List<String> keys) {
    return keys.stream().map(key -> key + " 1").collect(Collectors.joining(" "));
  }

  private LocalCluster startCluster() throws Exception {
    return clusters.start(
        clusters.create(new ClusterLayout("orders", 2, 3, 0), 0, Clusters.STABLE_LEADER));
  }

  private TextConnection connect(ServerProcess gateway) throws IOException {
    return clusters.closeLater(new TextConnection(gateway));
  }
}

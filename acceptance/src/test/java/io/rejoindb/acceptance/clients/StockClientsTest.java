package io.rejoindb.acceptance.clients;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.lettuce.core.RedisException;
import io.lettuce.core.api.sync.RedisCommands;
import io.lettuce.core.cluster.api.StatefulRedisClusterConnection;
import io.lettuce.core.codec.ByteArrayCodec;
import io.lettuce.core.output.ArrayOutput;
import io.rejoindb.acceptance.fixture.Cli;
import io.rejoindb.acceptance.fixture.Clusters;
import io.rejoindb.acceptance.fixture.Conditions;
import io.rejoindb.acceptance.fixture.ExternalPrograms;
import io.rejoindb.config.ClusterLayout;
import io.rejoindb.consensus.model.Address;
import io.rejoindb.consensus.model.GroupId;
import io.rejoindb.consensus.model.MemberName;
import io.rejoindb.testbed.cluster.LocalCluster;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.ToIntFunction;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.springframework.data.redis.connection.lettuce.LettuceConnection;
import org.springframework.data.redis.connection.lettuce.LettuceConnectionFactory;
import redis.clients.jedis.HostAndPort;
import redis.clients.jedis.RedisClusterClient;
import redis.clients.jedis.exceptions.JedisMovedDataException;
import redis.clients.jedis.params.ScanParams;
import redis.clients.jedis.util.JedisClusterCRC16;

/** Unmodified Redis clients against real processes. */
class StockClientsTest {
  private static final ClusterLayout LAYOUT = new ClusterLayout("orders", 2, 3, 0);
  private static final List<String> KEY_OF_EACH_GROUP = List.of("b", "a");

  @RegisterExtension final Clusters clusters = new Clusters();

  @Test
  void jedisSeesNoErrorInRollingRestart() throws Exception {
    LocalCluster cluster = startCluster();

    verifyRollingRestart(cluster, CounterClient.connectJedis(getAddresses(cluster)));
  }

  @Test
  void jedisScansTheCluster() throws Exception {
    LocalCluster cluster = clusters.start(clusters.create(LAYOUT, 0, Clusters.STABLE_LEADER));
    Address seed = getAddresses(cluster).getFirst();
    var seeds = Set.of(new HostAndPort(seed.host(), seed.port()));
    try (var client = RedisClusterClient.builder().nodes(seeds).build()) {
      KEY_OF_EACH_GROUP.forEach(client::incr);

      assertThat(client.scanIteration(100, "*").collect(new HashSet<>()))
          .containsExactlyInAnyOrderElementsOf(KEY_OF_EACH_GROUP);
    }
  }

  @Test
  @ExpectedToFail(
      value = "a pipeline uses a pooled connection to the stopped process, and does not retry",
      withExceptions = IllegalStateException.class)
  void jedisPipelineGetsAReplyOrARedirectionAfterARestart() throws Exception {
    LocalCluster cluster = startCluster();
    String key = KEY_OF_EACH_GROUP.getFirst();
    try (var client = RecoveringClients.createJedisClient(getAddresses(cluster))) {
      // While the connection is borrowed, the pool's periodic check cannot evict it.
      try (var connection = client.getConnectionFromSlot(JedisClusterCRC16.getSlot(key))) {
        MemberName name =
            LAYOUT.getAllProcesses().stream()
                .filter(member ->
                    cluster.getAddresses().getAddress(member).port()
                        == connection.getHostAndPort().getPort())
                .findFirst()
                .orElseThrow();
        assertThat(cluster.getProcess(name).stop()).isZero();
        cluster.start(name);
        cluster.waitUntilHealthy();
      }

      try (var pipeline = client.pipelined()) {
        var response = pipeline.incr(key);
        pipeline.sync();
        assertThat(response.get()).isOne();
      } catch (JedisMovedDataException _) {
        // The write was not applied, and the application can repeat it.
      }
    }
  }

  @Test
  @ExpectedToFail(
      value = "a former leader redirects commands without a key",
      withExceptions = AssertionError.class)
  void redisPyScansTheClusterAfterALeaderChange() throws Exception {
    assertThat(callRedisPyAfterLeaderChange("count_keys")).isEqualTo("1");
  }

  @Test
  @ExpectedToFail(
      value = "the library sends the two commands to different nodes",
      withExceptions = AssertionError.class)
  void redisPyPipelineKeepsItsOrderWhileAnotherThreadUpdatesTheSlotMap() throws Exception {
    assertThat(callRedisPyAfterLeaderChange("set_and_get")).isEqualTo("2");
  }

  @Test
  @ExpectedToFail(
      value = "nothing makes the library reload its slot map",
      withExceptions = AssertionError.class)
  void redisPyScansAGroupThatHasGotItsFirstSlots() throws Exception {
    LocalCluster cluster = startStableCluster();
    moveSlots(cluster, "8192-16383", 0);

    assertThat(callRedisPy(cluster, "count_keys", () -> moveSlots(cluster, "3000-3999", 1)))
        .isEqualTo("1");
  }

  @Test
  @ExpectedToFail(
      value = "redis-py 7.4 keeps the roles of known nodes when it reloads its slot map",
      withExceptions = AssertionError.class)
  void redisPyAsyncioWritesWhileTheFormerLeaderIsDown() throws Exception {
    ClusterLayout layout = new ClusterLayout("orders", 1, 3, 0);
    GroupId group = layout.getGroups().getFirst();
    LocalCluster cluster = clusters.start(clusters.create(layout, 0, Clusters.STABLE_LEADER));
    var leader = cluster.getProcess(cluster.waitForLeader(group));

    String result =
        runPythonAroundChange(
            "async_write_after_change.py",
            Stream.of(leader.getAddress().toString()),
            () -> {
              leader.kill();
              return cluster.waitForLeader(group);
            });

    assertThat(result).isEqualTo("OK");
  }

  @Test
  @ExpectedToFail(
      value = "the library asks its default node for the command's keys, and never replaces that",
      withExceptions = AssertionError.class)
  void redisPyReadsAStreamWhileAnotherGroupsLeaderIsStopped() throws Exception {
    LocalCluster cluster = startStableCluster();
    var leader = cluster.getProcess(cluster.waitForLeader(LAYOUT.getGroups().getFirst()));

    String result =
        runPythonAroundChange(
            "call_after_change.py",
            Stream.of("read_stream", leader.getAddress().toString()),
            leader::stop);

    assertThat(result).isEqualTo("[]");
  }

  @Test
  @ExpectedToFail(
      value = "the library prefixes only the keys of commands that it knows",
      withExceptions = AssertionError.class)
  void ioredisAppliesItsKeyPrefixToAConditionalTransaction() throws Exception {
    assertThat(runNodeAroundChange(startStableCluster(), "key-prefix.js", () -> null))
        .isEqualTo("second");
  }

  @Test
  @ExpectedToFail(
      value = "a new call has the same bytes as the rest of a redirected pipeline",
      withExceptions = AssertionError.class)
  void ioredisSeesNoErrorIfASlotReturnsBehindItsRedirection() throws Exception {
    assertThat(runRelayScenario("blockingPopAfterReturn")).isEqualTo("y");
  }

  @Test
  @ExpectedToFail(
      value = "by default, the library has no timeout for a command that it has sent",
      withExceptions = AssertionError.class)
  void nodeRedisWithItsDefaultsLeavesAPausedLeader() throws Exception {
    LocalCluster cluster = startStableCluster();
    GroupId group = LAYOUT.getGroups().getFirst();
    MemberName leader = cluster.waitForLeader(group);

    String result =
        runNodeAroundChange(
            cluster,
            "node-redis-write-after-change.js",
            () -> {
              assumeTrue(leader.equals(cluster.waitForLeader(group)), "the leader is unchanged");
              cluster.getProcess(leader).pause();
              return cluster.waitForLeader(group);
            });

    assertThat(result).isEqualTo("OK");
  }

  @Test
  void lettuceSendsAWriteForAKilledLeaderToItsSuccessor() throws Exception {
    var commands = killLeaderOfConnection(_ -> 1);

    assertThat(commands.incr(KEY_OF_EACH_GROUP.get(1))).isEqualTo(2);
  }

  @Test
  @SuppressWarnings("deprecation") // Before Lettuce 7, this was the only form of KEYS.
  void lettuceSendsALegacyKeysCommandForAKilledLeaderToNoOtherGroup() throws Exception {
    var commands = killLeaderOfConnection(_ -> 1);

    // It is rerouted to group 0, which owns the slot of its pattern.
    assertThatThrownBy(() -> commands.keysLegacy("*"))
        .isInstanceOf(RedisException.class)
        .hasMessageContaining("may have rerouted");
  }

  @Test
  @SuppressWarnings("deprecation") // Before Lettuce 7, this was the only form of KEYS.
  void lettuceSendsALegacyKeysCommandForAClusterAtNewAddressesToNoOtherGroup() throws Exception {
    LocalCluster cluster = startStableCluster();
    GroupId group = LAYOUT.getGroups().get(1);
    List<MemberName> names = cluster.getLocalNames();
    List<Address> seeds = new ArrayList<>(getAddresses(cluster));
    names.forEach(name -> seeds.add(cluster.getAddresses().getSpareAddress(name)));
    var client = clusters.closeLater(CounterClient.createLettuceClient(seeds));
    var connection = client.connect();
    KEY_OF_EACH_GROUP.forEach(connection.sync()::incr);
    Address leaderAddress = cluster.getProcess(cluster.waitForLeader(group)).getAddress();
    var leaderConnection = connection.getConnection(leaderAddress.host(), leaderAddress.port());

    cluster.killAll();
    await().until(() -> !leaderConnection.isOpen());
    var keys = leaderConnection.async().keysLegacy("*");
    names.forEach(cluster.getAddresses()::moveToSpareAddress);
    cluster.getAddresses().publishAddresses(names);
    cluster.start(names);

    // It is rerouted to group 0, which owns the slot of its pattern.
    assertThatThrownBy(keys::get).hasCauseInstanceOf(RedisException.class);
  }

  @Test
  @ExpectedToFail(
      value = "the library reroutes a waiting KEYS to its default connection, which refuses it",
      withExceptions = RedisException.class)
  void lettuceSendsAKeylessCommandForAKilledLeaderToItsGroup() throws Exception {
    AtomicInteger groupIndex = new AtomicInteger();
    var commands =
        killLeaderOfConnection(connection -> {
          byte[] defaultNodeId = HexFormat.of().parseHex(connection.sync().clusterMyId());
          groupIndex.set(new String(defaultNodeId, UTF_8).startsWith("orders-0-") ? 1 : 0);
          return groupIndex.get();
        });

    assertThat(commands.keys("*")).containsExactly(KEY_OF_EACH_GROUP.get(groupIndex.get()));
  }

  /** Returns Lettuce's commands for the killed leader of the group with the selected index. */
  private RedisCommands<String, String> killLeaderOfConnection(
      ToIntFunction<StatefulRedisClusterConnection<String, String>> groupSelector)
      throws Exception {
    LocalCluster cluster = startStableCluster();
    var client = clusters.closeLater(CounterClient.createLettuceClient(getAddresses(cluster)));
    var connection = client.connect();
    KEY_OF_EACH_GROUP.forEach(connection.sync()::incr);
    var leader =
        cluster.getProcess(
            cluster.waitForLeader(LAYOUT.getGroups().get(groupSelector.applyAsInt(connection))));
    var leaderConnection =
        connection.getConnection(leader.getAddress().host(), leader.getAddress().port());

    leader.kill();

    return leaderConnection.sync();
  }

  @Test
  @ExpectedToFail(
      value = "the library rejects a queued pipeline whose keys no longer have one owner",
      withExceptions = AssertionError.class)
  void ioredisAutoPipeliningSeesNoErrorInASlotMove() throws Exception {
    assertThat(runNodeScriptAroundMove("auto-pipeline-after-move.js")).isEqualTo("1,2,1");
  }

  @Test
  @ExpectedToFail(
      value = "the library sends the second call to the new owner before the first arrives",
      withExceptions = AssertionError.class)
  void ioredisKeepsTheOrderOfUnawaitedCallsInASlotMove() throws Exception {
    assertThat(runNodeScriptAroundMove("unawaited-calls-after-move.js")).isEqualTo("1,2");
  }

  @Test
  void ioredisPipelineKeepsItsOrderWithReplicaReadsInALeaderChange() throws Exception {
    LocalCluster cluster = startStableCluster();
    String seed = getAddresses(cluster).getFirst().toString();

    String result =
        runAroundChange(
            ClientLibrary.createNodeCommand("replica-reads-after-transfer.js", seed).toList(),
            () -> moveFirstLeader(cluster));

    assertThat(result).isEqualTo("ordered");
  }

  @Test
  @ExpectedToFail(
      value = "the library sends the second call to the new owner before it resends the first",
      withExceptions = AssertionError.class)
  void nodeRedisKeepsTheOrderOfUnawaitedCallsInASlotMove() throws Exception {
    assertThat(runNodeScriptAroundMove("node-redis-calls-after-move.js")).isEqualTo("1,2");
  }

  @Test
  @ExpectedToFail(
      value = "the library discards the promise of its ASKING",
      withExceptions = AssertionError.class)
  void ioredisHasNoUnhandledRejectionIfItsConnectionBreaksAfterAsk() throws Exception {
    assertThat(runNodeAroundChange(startStableCluster(), "disconnect-during-ask.js", () -> null))
        .isEqualTo("0");
  }

  @Test
  void redisPyNeitherContinuesNorRepeatsAPipelineThatStallsBehindARefusal() throws Exception {
    assertThat(callRedisPy(startStableCluster(), "append_in_stalled_pipeline", () -> null))
        .isEqualTo("failed, length 2");
  }

  @Test
  void redisPyKeepsTheOrderOfAPipelineThatStallsWhileItsSlotReturns() throws Exception {
    LocalCluster cluster = startStableCluster();
    String seed = getAddresses(cluster).getFirst().toString();
    var command = ClientLibrary.createPythonCommand("stalled_pipeline.py");

    String result =
        runAroundChanges(
            Stream.concat(command, Stream.of(seed)).toList(),
            List.of(() -> moveSlots(cluster, "3300", 1), () -> moveSlots(cluster, "3300", 0)));

    assertThat(result).isEqualTo("012345 abcdefghijklmnopqrstuvwxyz");
  }

  @Test
  void ioredisDoesNotContinueAPipelineThatStallsBehindARefusal() throws Exception {
    assertThat(runNodeAroundChange(startStableCluster(), "stalled-pipeline.js", () -> null))
        .isEqualTo("1,ERR,NOTAPPLIED,NOTAPPLIED then 2");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = ':',
      value = {
        "stall: 1,2 12",
        "transactionBehindRedirection: 1 2",
        "replicaReadBehindRedirection: 2 2"
      })
  void ioredisKeepsItsOrderWithoutAnErrorWhileItsSlotLeavesAndReturns(
      String scenario, String expectedResult) throws Exception {
    assertThat(runRelayScenario(scenario)).isEqualTo(expectedResult);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = ':',
      value = {
        "stallBehindRedirection: 1,NOTAPPLIED 1",
        "learnOwner: NOTAPPLIED,OK",
        "blockingPop: x,NOTAPPLIED,y"
      })
  void ioredisFailsOneCallIfASlotReturnsBehindItsRedirection(String scenario, String expectedResult)
      throws Exception {
    assertThat(runRelayScenario(scenario)).isEqualTo(expectedResult);
  }

  @ParameterizedTest
  @CsvSource({
    "delayRedirections, 1 2 3",
    "delayRedirectionsAcrossRefusal, 1 2 3",
    "interleaveRedirections, 1 2 3 4"
  })
  void ioredisKeepsTheOrderOfAPipelineThatIsRedirectedTwice(String scenario, String expectedResult)
      throws Exception {
    LocalCluster cluster = startStableCluster();

    String result =
        runAroundChange(createRelayCommand(cluster, scenario), () -> moveSlotAndLeader(cluster));

    assertThat(result).isEqualTo(expectedResult);
  }

  @Test
  @ExpectedToFail(
      value = "a command that the library resends alone has the same bytes as a new call",
      withExceptions = AssertionError.class)
  void ioredisDoesNotContinueARedirectedPipelineBehindAFailedCommand() throws Exception {
    LocalCluster cluster = startStableCluster();

    String result =
        runAroundChanges(
            createRelayCommand(cluster, "delayRedirectionsUntilReturn"),
            List.of(() -> moveSlotAndLeader(cluster), () -> moveSlots(cluster, "3300", 0)));

    assertThat(result).isEqualTo("1 2 NOTAPPLIED NOTAPPLIED");
  }

  @Test
  @ExpectedToFail(
      value = "the failure of another call ends the stop of the returned slot",
      withExceptions = AssertionError.class)
  void ioredisKeepsTheOrderOfARedirectedPipelineBehindAnotherCallsFailure() throws Exception {
    LocalCluster cluster = startStableCluster();

    String result =
        runAroundChanges(
            createRelayCommand(cluster, "delayRedirectionsUntilOtherFailure"),
            List.of(() -> moveSlotAndLeader(cluster), () -> moveSlots(cluster, "3300", 0)));

    assertThat(result).startsWith("1 2 ");
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void countersStayExactWhileTheirSlotAndLeadershipReturn(boolean isRedisPy) throws Exception {
    LocalCluster cluster = startStableCluster();
    GroupId group = LAYOUT.getGroups().getFirst();
    String seed = cluster.getAddresses().getAddress(cluster.waitForLeader(group)).toString();
    Callable<?> change =
        () -> {
          for (int round = 1; round <= 6; round++) {
            moveSlots(cluster, "3300", round % 2);
            Thread.sleep(500);
          }
          for (int round = 1; round <= 6; round++) {
            Cli.assertSucceeds(
                "move-leader",
                "--config",
                cluster.getConfig().getFile(),
                LAYOUT.getMemberName(group, round % 2));
            Thread.sleep(800);
          }
          return null;
        };

    String result =
        isRedisPy
            ? runPythonAroundChange("counters_during_change.py", Stream.of(seed), change)
            : runNodeAroundChange(cluster, "counters-during-change.js", change);

    assertThat(result).isEqualTo("OK");
  }

  private String runNodeScriptAroundMove(String scriptName) throws Exception {
    LocalCluster cluster = startStableCluster();
    return runNodeAroundChange(cluster, scriptName, () -> moveSlots(cluster, "3000-3999", 1));
  }

  private String runNodeAroundChange(LocalCluster cluster, String scriptName, Callable<?> change)
      throws Exception {
    MemberName leader = cluster.waitForLeader(LAYOUT.getGroups().getFirst());
    String seed = cluster.getAddresses().getAddress(leader).toString();
    var command = ClientLibrary.createNodeCommand(scriptName, seed).toList();
    return runAroundChange(command, change);
  }

  @Test
  void jedisPipelinesFindTheNewOwnerWithoutASingleCommand() throws Exception {
    LocalCluster cluster = startStableCluster();
    try (var client = RecoveringClients.createRefreshingJedisClient(getAddresses(cluster))) {
      moveSlots(cluster, "3000-3999", 1);

      Conditions.waitUntil(
          "a pipeline without MOVED",
          () -> {
            try (var pipeline = client.pipelined()) {
              var response = pipeline.incr("b");
              pipeline.sync();
              return response.get() == 1;
            } catch (JedisMovedDataException _) {
              return false;
            }
          });
    }
  }

  @Test
  @ExpectedToFail(
      value = "the library routes each command by the slot map of the moment",
      withExceptions = AssertionError.class)
  void jedisPipelineHasNoHoleAfterATopologyRefresh() throws Exception {
    LocalCluster cluster = startStableCluster();
    try (var client = RecoveringClients.createJedisClient(getAddresses(cluster))) {
      try (var pipeline = client.pipelined()) {
        pipeline.append("b", "1");
        moveSlots(cluster, "3000-3999", 1);
        client.exists("b"); // Its MOVED reloads the slot map.
        pipeline.append("b", "2");
      }

      assertThat(client.get("b")).isNotEqualTo("2");
    }
  }

  @Test
  void jedisPublishesAfterALeaderChange() throws Exception {
    LocalCluster cluster = startStableCluster();
    try (var client = RecoveringClients.createJedisClient(getAddresses(cluster))) {
      KEY_OF_EACH_GROUP.forEach(client::incr);
      moveFirstLeader(cluster);
      Thread.sleep(1_000); // Until then, a former leader forwards requests.

      for (int count = 0; count < 10; count++) {
        assertThat(client.publish("news", "message")).isZero();
      }
    }
  }

  @Test
  void jedisScansAPartitionAfterItsSlotHasMoved() throws Exception {
    LocalCluster cluster = startStableCluster();
    try (var client = RecoveringClients.createJedisClient(getAddresses(cluster))) {
      client.incr("{b}:1");

      moveSlots(cluster, "3000-3999", 1);

      assertThat(client.scan("0", new ScanParams().match("{b}:*")).getResult())
          .containsExactly("{b}:1");
    }
  }

  @Test
  @ExpectedToFail(
      value = "the library routes each command by the slot map of the moment",
      withExceptions = AssertionError.class)
  void lettucePipelineKeepsItsOrderAcrossATopologyRefresh() throws Exception {
    LocalCluster cluster = startStableCluster();
    var client = clusters.closeLater(CounterClient.createLettuceClient(getAddresses(cluster)));
    var connection = client.connect();
    connection.setTimeout(LocalCluster.TIMEOUT);
    KEY_OF_EACH_GROUP.forEach(connection.sync()::incr);
    String key = KEY_OF_EACH_GROUP.getFirst();
    int slot = JedisClusterCRC16.getSlot(key);
    var source = connection.getPartitions().getPartitionBySlot(slot).getUri();
    var sourceConnection = connection.getConnection(source.getHost(), source.getPort());
    sourceConnection.setTimeout(LocalCluster.TIMEOUT);
    // Simulates network latency to the source group.
    sourceConnection.setAutoFlushCommands(false);

    var firstWrite = connection.async().set(key, "first");
    moveSlots(cluster, "3000-3999", 1);
    Conditions.waitUntil(
        "the new slot map",
        () -> {
          client.refreshPartitions();
          return connection.getPartitions().getPartitionBySlot(slot).getUri().getPort()
              != source.getPort();
        });
    connection.async().set(key, "second").get();
    sourceConnection.flushCommands();
    firstWrite.get();

    assertThat(connection.sync().get(key)).isEqualTo("second");
  }

  @Test
  void lettuceSeesNoErrorInRollingRestart() throws Exception {
    LocalCluster cluster = startCluster();

    verifyRollingRestart(cluster, CounterClient.connectLettuce(getAddresses(cluster)));
  }

  @Test
  void lettuceWithTheDefaultTimeoutLeavesALeaderThatDoesNotReturn() throws Exception {
    LocalCluster cluster = startCluster();
    CounterClient client = clusters.closeLater(CounterClient.connectLettuce(getAddresses(cluster)));
    String key = KEY_OF_EACH_GROUP.getFirst();
    assertThat(client.increment().incrementCounter(key)).isOne();

    cluster.getProcess(cluster.waitForLeader(LAYOUT.getGroups().getFirst())).kill();

    assertThatCode(() -> assertThat(client.increment().incrementCounter(key)).isEqualTo(2))
        .doesNotThrowAnyException();
  }

  /** A short timeout ends a queued command before the library reroutes it. */
  @Test
  void lettuceLeavesALeaderThatDoesNotReturn() throws Exception {
    LocalCluster cluster = startCluster();
    var client =
        clusters.closeLater(
            RecoveringClients.createLettuceClient(getAddresses(cluster), Duration.ofSeconds(1)));
    var commands = client.connect().sync();
    String key = KEY_OF_EACH_GROUP.getFirst();
    assertThat(commands.incr(key)).isOne();

    cluster.getProcess(cluster.waitForLeader(LAYOUT.getGroups().getFirst())).kill();

    await()
        .atMost(LocalCluster.TIMEOUT)
        .ignoreExceptionsInstanceOf(RedisException.class)
        .until(() -> commands.get(key).equals("1"));
    assertThat(commands.incr(key)).isEqualTo(2);
  }

  @Test
  void ioredisSeesNoErrorInRollingRestart() throws Exception {
    LocalCluster cluster = startCluster();
    List<Address> seeds = getAddresses(cluster).subList(0, 1);

    verifyRollingRestart(
        cluster,
        CounterClient.startProgram(ClientLibrary.IOREDIS.createShortTimeoutCommand(seeds)));
  }

  @Test
  void springDataRedisRunsAConditionalTransaction() throws Exception {
    LettuceConnectionFactory factory =
        RecoveringClients.startSpringFactory(getAddresses(startCluster()));
    clusters.closeLater(factory::destroy);

    for (String key : KEY_OF_EACH_GROUP) {
      String[] words = {key, "IF", key, "MISSING", "DO", "4", "HINCRBY", key, "capacity", "17"};
      assertThat(runTransaction(factory, words)).isEqualTo(List.of(1L, List.of(17L)));
      assertThat(runTransaction(factory, words)).isEqualTo(List.of(0L, 0L));
    }
  }

  @Test
  void redisCliSeesNoErrorInRollingRestart() throws Exception {
    ExternalPrograms.requireOnPath("redis-cli");
    LocalCluster cluster = startCluster();
    Address seed = getAddresses(cluster).getFirst();

    verifyRollingRestart(
        cluster,
        CounterClient.startProgram(
            List.of("redis-cli", "-c", "-h", seed.host(), "-p", "" + seed.port())));
  }

  @Test
  void valkeyBenchmarkRunsInClusterMode() throws Exception {
    ExternalPrograms.requireOnPath("valkey-benchmark");
    Address seed = getAddresses(startCluster()).getFirst();
    String command =
        "valkey-benchmark --cluster -h %s -p %d -t set,get,incr,hset,mset -n 2000 -c 8 -P 4 -r 1000 --csv"
            .formatted(seed.host(), seed.port());

    Process process = new ProcessBuilder(command.split(" ")).redirectErrorStream(true).start();
    clusters.closeLater(process::destroyForcibly);

    assertThat(process.waitFor(LocalCluster.TIMEOUT)).isTrue();
    assertThat(new String(process.getInputStream().readAllBytes(), UTF_8))
        .contains("\"SET\"", "\"GET\"", "\"INCR\"", "\"HSET\"", "\"MSET")
        .doesNotContainIgnoringCase("error", "warning");
    assertThat(process.exitValue()).isZero();
  }

  /** The recipe of {@code docs/clients.md}. */
  private static List<?> runTransaction(LettuceConnectionFactory factory, String... words) {
    byte[][] arguments = Stream.of(words).map(word -> word.getBytes(UTF_8)).toArray(byte[][]::new);
    try (var connection = (LettuceConnection) factory.getConnection()) {
      return (List<?>)
          connection.execute("RJ.TXN", new ArrayOutput<>(ByteArrayCodec.INSTANCE), arguments);
    }
  }

  private String callRedisPyAfterLeaderChange(String callName) throws Exception {
    LocalCluster cluster = startStableCluster();
    GroupId group = LAYOUT.getGroups().getFirst();
    MemberName firstMember = LAYOUT.getMemberName(group, 0);
    MemberName successor =
        cluster.waitForLeader(group).equals(firstMember)
            ? LAYOUT.getMemberName(group, 1)
            : firstMember;
    return callRedisPy(
        cluster,
        callName,
        () ->
            Cli.assertSucceeds(
                "move-leader", "--config", cluster.getConfig().getFile(), successor));
  }

  /** Returns the line that {@code call_after_change.py} prints for {@code callName}. */
  private String callRedisPy(LocalCluster cluster, String callName, Callable<?> change)
      throws Exception {
    MemberName leader = cluster.waitForLeader(LAYOUT.getGroups().getFirst());
    Stream<String> arguments =
        Stream.of(callName, cluster.getAddresses().getAddress(leader).toString());
    return runPythonAroundChange("call_after_change.py", arguments, change);
  }

  private String runPythonAroundChange(
      String scriptName, Stream<String> arguments, Callable<?> change) throws Exception {
    return runAroundChange(
        Stream.concat(ClientLibrary.createPythonCommand(scriptName), arguments).toList(), change);
  }

  private String runAroundChange(List<String> command, Callable<?> change) throws Exception {
    return runAroundChanges(command, List.of(change));
  }

  /** Calls each change once the program is ready for it, and returns the program's next line. */
  private String runAroundChanges(List<String> command, List<Callable<?>> changes)
      throws Exception {
    Process process = new ProcessBuilder(command).redirectErrorStream(true).start();
    clusters.closeLater(process::destroyForcibly);
    for (Callable<?> change : changes) {
      String line = process.inputReader(UTF_8).readLine();
      if (!"ready".equals(line)) {
        throw new IOException("expected \"ready\" from " + command + ", got " + line);
      }

      change.call();
      // Until then, a former leader forwards requests.
      Thread.sleep(1_000);
      process.outputWriter(UTF_8).append('\n').flush();
    }
    return process.inputReader(UTF_8).readLine();
  }

  private String runRelayScenario(String scenario) throws Exception {
    LocalCluster cluster = startStableCluster();
    return runAroundChanges(
        createRelayCommand(cluster, scenario),
        List.of(() -> moveSlots(cluster, "3300", 1), () -> moveSlots(cluster, "3300", 0)));
  }

  private static List<String> createRelayCommand(LocalCluster cluster, String scenario) {
    String seed = getAddresses(cluster).getFirst().toString();
    var command = ClientLibrary.createNodeCommand("relayed-calls.js", seed);
    return Stream.concat(command, Stream.of(scenario)).toList();
  }

  private static String moveSlotAndLeader(LocalCluster cluster) throws Exception {
    moveSlots(cluster, "3300", 1);
    return moveFirstLeader(cluster);
  }

  /** Moves the leadership of group 0 to another member. */
  private static String moveFirstLeader(LocalCluster cluster) throws Exception {
    GroupId group = LAYOUT.getGroups().getFirst();
    boolean isFirstLeading = cluster.waitForLeader(group).equals(LAYOUT.getMemberName(group, 0));
    MemberName target = LAYOUT.getMemberName(group, isFirstLeading ? 1 : 0);
    return Cli.assertSucceeds("move-leader", "--config", cluster.getConfig().getFile(), target);
  }

  private static String moveSlots(LocalCluster cluster, String slots, int groupNumber)
      throws Exception {
    return Cli.assertSucceeds(
        "move-slots",
        "--config",
        cluster.getConfig().getFile(),
        "--slots",
        slots,
        "--to",
        groupNumber);
  }

  private LocalCluster startStableCluster() throws Exception {
    return clusters.start(clusters.create(LAYOUT, 0, Clusters.STABLE_LEADER));
  }

  private LocalCluster startCluster() throws Exception {
    return clusters.start(clusters.create(LAYOUT, 0, Map.of()));
  }

  private static List<Address> getAddresses(LocalCluster cluster) {
    return LAYOUT.getAllProcesses().stream().map(cluster.getAddresses()::getAddress).toList();
  }

  /** Restarts every member, and so every leader, while each reply must be the next integer. */
  private void verifyRollingRestart(LocalCluster cluster, CounterClient client) throws Exception {
    clusters.closeLater(client);
    AtomicLong roundCount = new AtomicLong();
    AtomicBoolean isRunning = new AtomicBoolean(true);
    FutureTask<Long> traffic =
        new FutureTask<>(() -> incrementCounters(client, roundCount, isRunning));
    Thread.ofPlatform().daemon().start(traffic);

    for (int memberIndex = 0; memberIndex < LAYOUT.groupSize(); memberIndex++) {
      waitForProgress(roundCount, traffic);
      for (GroupId group : LAYOUT.getGroups()) {
        MemberName name = LAYOUT.getMemberName(group, memberIndex);
        assertThat(cluster.getProcess(name).stop()).isZero();
        cluster.start(name);
      }
      cluster.waitUntilHealthy();
    }
    waitForProgress(roundCount, traffic);
    isRunning.set(false);

    assertThat(traffic).succeedsWithin(LocalCluster.TIMEOUT);
  }

  private static long incrementCounters(
      CounterClient client, AtomicLong roundCount, AtomicBoolean isRunning) throws IOException {
    while (isRunning.get()) {
      for (String key : KEY_OF_EACH_GROUP) {
        assertThat(client.increment().incrementCounter(key)).isEqualTo(roundCount.get() + 1);
      }
      roundCount.incrementAndGet();
    }
    return roundCount.get();
  }

  private static void waitForProgress(AtomicLong roundCount, FutureTask<Long> traffic) {
    long expectedCount = roundCount.get() + 20;
    Conditions.waitUntil("replies", () -> traffic.isDone() || roundCount.get() >= expectedCount);
  }
}

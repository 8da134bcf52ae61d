package io.rejoindb.acceptance.clients;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.lettuce.core.RedisException;
import io.lettuce.core.cluster.RedisClusterClient;
import io.rejoindb.acceptance.fixture.Cli;
import io.rejoindb.acceptance.fixture.Clusters;
import io.rejoindb.acceptance.fixture.Conditions;
import io.rejoindb.config.ClusterLayout;
import io.rejoindb.consensus.model.Address;
import io.rejoindb.consensus.model.GroupId;
import io.rejoindb.consensus.model.MemberName;
import io.rejoindb.testbed.cluster.LocalCluster;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import redis.clients.jedis.Jedis;

/** Calls for which a stock library chooses several nodes. */
class ClientRoutingTest {
  private static final ClusterLayout LAYOUT = new ClusterLayout("orders", 2, 3, 0);
  private static final List<String> KEY_OF_EACH_GROUP = List.of("b", "a");

  @RegisterExtension final Clusters clusters = new Clusters();

  @Test
  void lettuceOmitsNoGroupAfterALeaderIsKilled() throws Exception {
    LocalCluster cluster = clusters.start(clusters.create(LAYOUT, 0, Map.of()));
    RedisClusterClient client =
        clusters.closeLater(
            RecoveringClients.createLettuceClient(
                LAYOUT.getAllProcesses().stream().map(cluster.getAddresses()::getAddress).toList(),
                Duration.ofSeconds(10)));
    var commands = client.connect().sync();
    KEY_OF_EACH_GROUP.forEach(commands::incr);
    assertThat(commands.keys("*")).hasSameElementsAs(KEY_OF_EACH_GROUP);

    // For one of the groups, the default connection leads to the other one.
    for (GroupId group : LAYOUT.getGroups()) {
      cluster.getProcess(cluster.waitForLeader(group)).kill();
      try {
        assertThat(commands.keys("*")).hasSameElementsAs(KEY_OF_EACH_GROUP);
      } catch (RedisException _) {
        // The application can repeat the call.
      }
    }
  }

  @Test
  void redisPyPipelineKeepsItsOrderWithReplicaReads() throws Exception {
    LocalCluster cluster = startStableCluster();
    Process program = startRedisPy(cluster);

    assertThat(callFunction(program, "count_reordered_pipelines")).isEqualTo("0");
    assertThat(callFunction(program, "count_seeds")).isEqualTo("6");

    GroupId group = LAYOUT.getGroups().getFirst();
    MemberName leader = cluster.waitForLeader(group);
    MemberName successor =
        LAYOUT.getMembers(group).stream()
            .filter(name -> !name.equals(leader))
            .findFirst()
            .orElseThrow();
    Cli.assertSucceeds("move-leader", "--config", cluster.getConfig().getFile(), successor);
    assertThat(callFunction(program, "count_reordered_pipelines")).isEqualTo("0");
    waitForSlotMaps(cluster, LAYOUT.getGroups().size());
    assertThat(callFunction(program, "reload_and_count_keys")).isEqualTo("0");
  }

  @Test
  void redisPyScansAGroupThatHasGotItsFirstSlotsAfterAReload() throws Exception {
    LocalCluster cluster = startStableCluster();
    moveUpperSlots(cluster, 0);
    Process program = startRedisPy(cluster);
    assertThat(callFunction(program, "set_keys")).isEqualTo("True");
    moveUpperSlots(cluster, 1);

    assertThat(callFunction(program, "reload_and_count_keys")).isEqualTo("2");
  }

  /** Returns once every member lists the new owner. */
  private static void moveUpperSlots(LocalCluster cluster, int targetGroup) throws Exception {
    Cli.assertSucceeds(
        "move-slots",
        "--config",
        cluster.getConfig().getFile(),
        "--slots=8192-16383",
        "--to",
        targetGroup);
    waitForSlotMaps(cluster, targetGroup + 1);
  }

  /** Waits until every member lists {@code ownerCount} groups with slots, and their leaders. */
  private static void waitForSlotMaps(LocalCluster cluster, int ownerCount) throws Exception {
    List<Integer> expectedPorts = new ArrayList<>();
    for (GroupId group : LAYOUT.getGroups().subList(0, ownerCount)) {
      expectedPorts.add(cluster.getAddresses().getAddress(cluster.waitForLeader(group)).port());
    }
    for (MemberName name : LAYOUT.getAllProcesses()) {
      Address address = cluster.getAddresses().getAddress(name);
      Conditions.waitUntil(
          "the slot map of " + name, () -> fetchLeaderPorts(address).equals(expectedPorts));
    }
  }

  private static List<Integer> fetchLeaderPorts(Address address) {
    try (var connection = new Jedis(address.host(), address.port())) {
      return connection.clusterShards().stream()
          .filter(shard -> !shard.getSlots().isEmpty())
          .map(shard -> shard.getNodes().getFirst().getPort().intValue())
          .toList();
    }
  }

  private LocalCluster startStableCluster() throws Exception {
    LocalCluster cluster = clusters.start(clusters.create(LAYOUT, 0, Clusters.STABLE_LEADER));
    waitForSlotMaps(cluster, LAYOUT.getGroups().size());
    return cluster;
  }

  private Process startRedisPy(LocalCluster cluster) throws IOException {
    Address seed = cluster.getAddresses().getAddress(LAYOUT.getAllProcesses().getFirst());
    List<String> command =
        Stream.concat(
                ClientLibrary.createPythonCommand("cluster_calls.py"), Stream.of(seed.toString()))
            .toList();
    Process program = new ProcessBuilder(command).redirectErrorStream(true).start();
    clusters.closeLater(program::destroyForcibly);
    return program;
  }

  private static String callFunction(Process program, String functionName) throws IOException {
    program.outputWriter(UTF_8).append(functionName).append('\n').flush();
    return program.inputReader(UTF_8).readLine();
  }
}

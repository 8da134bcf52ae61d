package io.rejoindb.acceptance.faults;

import static io.rejoindb.acceptance.faults.GroupAssertions.GROUP;
import static io.rejoindb.acceptance.faults.GroupAssertions.KEY;
import static io.rejoindb.acceptance.faults.GroupAssertions.assertValue;
import static org.assertj.core.api.Assertions.assertThat;

import io.rejoindb.acceptance.fixture.Cli;
import io.rejoindb.acceptance.fixture.Clusters;
import io.rejoindb.client.Commands;
import io.rejoindb.client.RejoinClient;
import io.rejoindb.config.ClusterLayout;
import io.rejoindb.consensus.model.MemberName;
import io.rejoindb.testbed.cluster.LocalCluster;
import io.rejoindb.testbed.cluster.Volumes;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** An operator interrupts {@code force-recover} from a stale copy, and finds the intact volumes. */
@Execution(ExecutionMode.CONCURRENT)
class AbandonedForceRecoverTest {
  /** A forced recovery waits this long for the stopped member, which lets the test interrupt it. */
  private static final Map<String, Object> SETTINGS =
      Map.of("timing.witness_delay", "10m", "timing.election_timeout", "1s");

  /** Other groups learn a commit position within a second. */
  private static final Duration WATERMARK_DELAY = Duration.ofSeconds(3);

  private static final Duration RECOVERY_TIMEOUT = Duration.ofSeconds(40);

  /** How long the group runs beside the abandoned volume. */
  private static final Duration OBSERVATION_TIME = Duration.ofSeconds(10);

  @RegisterExtension final Clusters clusters = new Clusters();

  @ParameterizedTest(name = "{0} groups of {1}, {2} witnesses, neighbor down: {3}")
  @CsvSource({"1, 5, 1, false", "2, 3, 0, false", "2, 5, 1, true"})
  void theIntactVolumesServeAndOutlastTheAbandonedOne(
      int groupCount, int groupSize, int witnessCount, boolean isNeighborDown) throws Exception {
    var layout = new ClusterLayout("orders", groupCount, groupSize, witnessCount);
    LocalCluster cluster = clusters.start(clusters.create(layout, 0, SETTINGS));
    Volumes volumes = cluster.getVolumes();
    List<MemberName> members = layout.getMembers(GROUP);
    List<MemberName> processes = layout.getProcesses(List.of(GROUP));
    MemberName source = members.getFirst();
    cluster.getProcess(source).stop();
    Path staleVolume = volumes.copyIdleVolume(source, volumes.getVolume(source));
    cluster.start(source).waitForEvent("PROVEN", LocalCluster.TIMEOUT);
    cluster.waitUntilHealthy();
    writeKeys(cluster, "before");

    List<MemberName> crashed = isNeighborDown ? cluster.getLocalNames() : processes;
    cluster.kill(crashed);
    Map<MemberName, Path> intactVolumes = new HashMap<>();
    for (MemberName name : members.subList(0, groupSize - 1)) {
      intactVolumes.put(name, volumes.getVolume(name));
      volumes.attachVolume(
          name, name.equals(source) ? staleVolume : volumes.createEmptyVolume(name));
    }
    List<MemberName> running =
        processes.stream().filter(name -> !name.equals(members.getLast())).toList();
    cluster.start(running);
    Stream<String> lostMemberOptions =
        crashed.stream()
            .filter(name -> !running.contains(name))
            .map(name -> "--lost-member=" + name);
    Stream<String> command =
        Stream.of(
            "force-recover",
            "--config=" + cluster.getConfig().getFile(),
            "--group=" + GROUP,
            "--accept-data-loss");
    try (Cli _ = Cli.start(Stream.concat(command, lostMemberOptions).toArray())) {
      cluster.getProcess(source).waitForEvent("FORCED_RECOVERY", LocalCluster.TIMEOUT);
      Thread.sleep(WATERMARK_DELAY);
      cluster.kill(running);
    }

    for (MemberName name : intactVolumes.keySet()) {
      volumes.attachVolume(name, intactVolumes.get(name));
    }
    restoreDefaultWitnessDelay(cluster.getConfig().getFile());
    cluster.start(crashed);
    cluster.getAdmin().waitUntilHealthy(RECOVERY_TIMEOUT);
    assertKeys(cluster, "before");
    writeKeys(cluster, "after");

    cluster.getProcess(source).stop();
    volumes.attachVolume(source, staleVolume);
    cluster.start(source).waitForEvent("PROVEN", LocalCluster.TIMEOUT);
    Thread.sleep(OBSERVATION_TIME);
    cluster.waitUntilHealthy();
    assertThat(processes)
        .noneMatch(name -> cluster.getProcess(name).hasLoggedEvent("HISTORY_REPLACED"));
    assertKeys(cluster, "before");
    assertKeys(cluster, "after");
  }

  private static void restoreDefaultWitnessDelay(Path configFile) throws IOException {
    String text = Files.readString(configFile);
    assertThat(text).containsOnlyOnce("witness_delay = \"10m\"");
    Files.writeString(configFile, text.replace("witness_delay = \"10m\"", ""));
  }

  private void writeKeys(LocalCluster cluster, String prefix) throws Exception {
    RejoinClient client = clusters.connect(cluster);
    streamKeys(prefix).forEach(key -> client.execute(Commands.set(key, key)));
  }

  private void assertKeys(LocalCluster cluster, String prefix) throws Exception {
    RejoinClient client = clusters.connect(cluster);
    streamKeys(prefix).forEach(key -> assertValue(client, key, key));
  }

  private static Stream<String> streamKeys(String prefix) {
    return IntStream.range(0, 100).mapToObj(index -> "{" + KEY + "}" + prefix + index);
  }
}

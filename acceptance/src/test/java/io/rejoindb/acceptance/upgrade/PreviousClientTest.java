package io.rejoindb.acceptance.upgrade;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.rejoindb.acceptance.fixture.Cli;
import io.rejoindb.acceptance.fixture.Clusters;
import io.rejoindb.acceptance.fixture.Conditions;
import io.rejoindb.client.Commands;
import io.rejoindb.client.RejoinClient;
import io.rejoindb.config.ClusterLayout;
import io.rejoindb.testbed.cluster.LocalCluster;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The Java client of an earlier release, against a cluster of this build. */
class PreviousClientTest {
  /** The key {@code b} has slot 3300, in group 0, and {@code a} has slot 15495, in group 1. */
  private static final List<String> KEYS = List.of("a", "b");

  @RegisterExtension final Clusters clusters = new Clusters();

  @ParameterizedTest
  @ValueSource(strings = {Installation.PREVIOUS_VARIABLE, Installation.LATEST_VARIABLE})
  void writesDuringAndAfterSlotMoves(String launcherVariable) throws Exception {
    Path launcher = Installation.getLauncherOf(launcherVariable);
    LocalCluster cluster =
        clusters.start(
            clusters.create(
                new ClusterLayout("orders", 2, 3, 0),
                0,
                Clusters.STABLE_LEADER,
                Cli.getLauncher()));
    RejoinClient client = clusters.connect(cluster);

    try (var load = new PreviousClientLoad(launcher, cluster, clusters.createDirectory())) {
      waitForRounds(client, load);
      // Both keys change their group, and the index of a slot range no longer equals its group's
      // id.
      moveSlots(cluster, "0-3999", 1);
      moveSlots(cluster, "15000-15999", 0);
      waitForRounds(client, load);
      load.verifyNoFailedRequest();
    }

    KEYS.forEach(key -> client.execute(Commands.delete(key)));
    try (var load = new PreviousClientLoad(launcher, cluster, clusters.createDirectory())) {
      waitForRounds(client, load);
      load.verifyNoFailedRequest();
    }
  }

  private static void moveSlots(LocalCluster cluster, String slots, int targetGroup)
      throws Exception {
    Cli.assertSucceeds(
        "move-slots",
        "--config",
        cluster.getConfig().getFile(),
        "--slots",
        slots,
        "--to",
        targetGroup);
  }

  private static void waitForRounds(RejoinClient client, PreviousClientLoad load) {
    long expectedCount = readRoundCount(client) + PreviousClientLoad.MIN_ROUND_COUNT;
    Conditions.waitUntil(
        expectedCount + " rounds",
        () -> !load.isRunning() || readRoundCount(client) >= expectedCount);
  }

  private static long readRoundCount(RejoinClient client) {
    return client
        .execute(Commands.get(KEYS.getLast()))
        .map(value -> Long.parseLong(new String(value, UTF_8)))
        .orElse(0L);
  }
}

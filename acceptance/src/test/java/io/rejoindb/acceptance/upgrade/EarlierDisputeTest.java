package io.rejoindb.acceptance.upgrade;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.rejoindb.acceptance.fixture.Cli;
import io.rejoindb.acceptance.fixture.Clusters;
import io.rejoindb.client.Commands;
import io.rejoindb.client.RejoinClient;
import io.rejoindb.config.ClusterLayout;
import io.rejoindb.consensus.model.GroupId;
import io.rejoindb.testbed.cluster.LocalCluster;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Volumes on which release 0.2.0 has left a slot with two owners, each with a write of its own. */
@Execution(ExecutionMode.CONCURRENT)
class EarlierDisputeTest {
  private static final ClusterLayout LAYOUT = new ClusterLayout("orders", 2, 3, 0);
  private static final GroupId RETURNED_GROUP = new GroupId(0);

  /** In slot 3300. */
  private static final String DISPUTED_KEY = "b";

  /** In slot 7365, which the returned group keeps. */
  private static final String OTHER_KEY = "c";

  @RegisterExtension final Clusters clusters = new Clusters();
  private LocalCluster cluster;

  @ParameterizedTest
  @CsvSource({"0, claimed", "1, original"})
  void bothCopiesSurviveUntilTheOperatorDiscardsOne(int discardingGroup, String expectedValue)
      throws Exception {
    Path previousLauncher = Installation.getLauncherOf(Installation.PREVIOUS_VARIABLE);
    Installation installation = new Installation(clusters.createDirectory(), previousLauncher);
    cluster =
        clusters.start(
            clusters.create(LAYOUT, 0, Clusters.STABLE_LEADER, installation.getLauncher()));
    Path configFile = cluster.getConfig().getFile();
    clusters.connect(cluster).execute(Commands.set(DISPUTED_KEY, "original"));
    clusters.connect(cluster).execute(Commands.set(OTHER_KEY, "kept"));
    cluster.kill(LAYOUT.getMembers(RETURNED_GROUP));
    try (Cli claim =
        new Cli(
            installation.getLauncher(),
            "claim-slots",
            "--config",
            configFile,
            "--group=1",
            "--orphaned-slots=3300",
            "--lost-group=0")) {
      Cli.Result result = claim.waitForExit();
      assertThat(result.exitCode()).as(result.toString()).isZero();
    }
    clusters.connect(cluster).execute(Commands.set(DISPUTED_KEY, "claimed"));
    cluster.start(LAYOUT.getMembers(RETURNED_GROUP));
    cluster.waitUntilHealthy();
    // That release logs a dispute 1 s after it has found it, and shows no sign of the entry.
    Thread.sleep(Duration.ofSeconds(6));

    cluster.stopAll();
    installation.selectThisBuild();
    cluster.startAll();

    cluster.waitUntil(
        RETURNED_GROUP,
        status -> status.advice().contains("finalize-upgrade, and: rejoindb assign-slots"));
    assertThat(Cli.run("finalize-upgrade", "--config", configFile).errorOutput())
        .contains("group 0 has a copy of slots 3300", "--discard-copy");
    Cli.assertSucceeds("assign-slots", "--config", configFile, "--discard-copy", discardingGroup);

    RejoinClient client = clusters.connect(cluster);
    assertThat(client.execute(Commands.get(DISPUTED_KEY)).orElseThrow())
        .asString(UTF_8)
        .isEqualTo(expectedValue);
    assertThat(client.execute(Commands.get(OTHER_KEY)).orElseThrow())
        .asString(UTF_8)
        .isEqualTo("kept");
    cluster.waitUntilHealthy();
    Cli.assertSucceeds("verify", "--config", configFile);
  }
}

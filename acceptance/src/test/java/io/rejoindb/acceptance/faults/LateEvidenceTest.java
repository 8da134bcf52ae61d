package io.rejoindb.acceptance.faults;

import static io.rejoindb.acceptance.faults.GroupAssertions.GROUP;
import static io.rejoindb.acceptance.faults.GroupAssertions.KEY;
import static io.rejoindb.acceptance.faults.GroupAssertions.assertGroupRefuses;
import static io.rejoindb.acceptance.faults.GroupAssertions.assertValue;
import static org.assertj.core.api.Assertions.assertThat;

import io.rejoindb.acceptance.fixture.Cli;
import io.rejoindb.acceptance.fixture.Clusters;
import io.rejoindb.client.Commands;
import io.rejoindb.client.RejoinClient;
import io.rejoindb.consensus.model.MemberName;
import io.rejoindb.consensus.status.RecoveryObstacle;
import io.rejoindb.testbed.cluster.LocalCluster;
import io.rejoindb.testbed.cluster.Volumes;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A single group recovers from old copies of its volumes, and then its witness starts. */
class LateEvidenceTest {
  @RegisterExtension final Clusters clusters = new Clusters();

  @ParameterizedTest(name = "the operator keeps the original volumes: {0}")
  @ValueSource(booleans = {false, true})
  void groupStopsUntilTheOperatorChoosesALog(boolean keepsOriginals) throws Exception {
    LocalCluster cluster = clusters.start(1, 1);
    List<MemberName> members = cluster.getLayout().getMembers(GROUP);
    Map<MemberName, Path> originals = serveFromCopies(cluster, members);
    Path config = cluster.getConfig().getFile();

    cluster.start(cluster.getLayout().getAllWitnesses());

    requireStop(cluster, members);
    Cli.Result status = Cli.run("status", "--config", config, "--check");
    assertThat(status.exitCode()).isNotZero();
    assertThat(status.output()).contains("two different logs", "force-recover");
    cluster.killAll();
    cluster.start(members);
    requireStop(cluster, members);

    if (keepsOriginals) {
      cluster.kill(members);
      for (MemberName name : members) {
        cluster.getVolumes().attachVolume(name, originals.get(name));
      }
      cluster.start(members);
    }
    cluster.start(cluster.getLayout().getAllWitnesses());
    Cli.Result force =
        Cli.run("force-recover", "--config", config, "--group", "0", "--accept-data-loss");
    assertThat(force.exitCode()).as(force.toString()).isZero();
    assertValue(clusters.connect(cluster), KEY, keepsOriginals ? "original" : "copy");
    cluster.waitUntilHealthy();
  }

  /** Both logs have a recovery at the same position. Returns the detached original volumes. */
  private Map<MemberName, Path> serveFromCopies(LocalCluster cluster, List<MemberName> members)
      throws Exception {
    Volumes volumes = cluster.getVolumes();
    cluster.killAll();
    Map<MemberName, Path> detached = new HashMap<>();
    for (MemberName name : members) {
      detached.put(name, volumes.copyIdleVolume(name, volumes.getVolume(name)));
    }
    cluster.startAll();
    cluster.waitUntilHealthy();
    writeRepeatedly(cluster, "original", 20);
    cluster.stopAll();
    for (Map.Entry<MemberName, Path> entry : detached.entrySet()) {
      entry.setValue(volumes.attachVolume(entry.getKey(), entry.getValue()));
    }
    cluster.start(members);
    writeRepeatedly(cluster, "copy", 200);
    return detached;
  }

  /** Uses a client of its own, since one that has seen the other log reports the rollback. */
  private void writeRepeatedly(LocalCluster cluster, String value, int writeCount)
      throws Exception {
    try (RejoinClient client = clusters.connect(cluster)) {
      for (int i = 0; i < writeCount; i++) {
        client.execute(Commands.set(KEY, value));
      }
    }
  }

  private static void requireStop(LocalCluster cluster, List<MemberName> members) throws Exception {
    cluster.waitUntil(GROUP, status -> status.obstacle() == RecoveryObstacle.Kind.DIVERGED);
    assertGroupRefuses(cluster, members);
  }
}

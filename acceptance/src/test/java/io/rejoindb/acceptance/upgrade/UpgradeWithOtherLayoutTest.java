package io.rejoindb.acceptance.upgrade;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.rejoindb.acceptance.fixture.Cli;
import io.rejoindb.acceptance.fixture.Clusters;
import io.rejoindb.config.ClusterLayout;
import io.rejoindb.consensus.model.GroupId;
import io.rejoindb.consensus.model.MemberName;
import io.rejoindb.testbed.cluster.Launcher;
import io.rejoindb.testbed.cluster.LocalCluster;
import io.rejoindb.testbed.cluster.ServerProcess;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Release 0.1.0 names no layout in its handshake. */
class UpgradeWithOtherLayoutTest {
  private static final ClusterLayout LAYOUT = new ClusterLayout("orders", 2, 3, 0);
  private static final MemberName MEMBER = LAYOUT.getMemberName(new GroupId(1), 1);

  @RegisterExtension final Clusters clusters = new Clusters();

  @Test
  void aMemberWithAnotherGroupCountRejoinsOnlyOnceItsFileIsCorrected() throws Exception {
    String earlierLauncher = System.getenv(RollingUpgradeTest.LAUNCHER_VARIABLE);
    assumeTrue(earlierLauncher != null, RollingUpgradeTest.LAUNCHER_VARIABLE + " is not set");
    Path launcherLink = clusters.createDirectory().resolve("rejoindb");
    Files.createSymbolicLink(launcherLink, Path.of(earlierLauncher).toRealPath());
    LocalCluster cluster =
        clusters.start(
            clusters.create(LAYOUT, 0, Clusters.STABLE_LEADER, new Launcher(launcherLink)));
    Path configFile = cluster.getConfig().getFile();
    String originalText = Files.readString(configFile);
    cluster.getProcess(MEMBER).stop();
    Files.delete(launcherLink);
    Files.createSymbolicLink(launcherLink, Cli.getLauncher().script());

    Files.writeString(configFile, originalText.replace("groups = 2", "groups = 3"));
    ServerProcess process = cluster.start(MEMBER);
    process.waitForEvent("PEER_REJECTED", LocalCluster.TIMEOUT, "PROVEN");

    assertThat(process.readLog()).contains("which has groups = 2");
    assertThat(process.hasLoggedEvent("ADMITTED")).isFalse();
    process.stop();
    Files.writeString(configFile, originalText);
    cluster.start(MEMBER).waitForEvent("PROVEN", LocalCluster.TIMEOUT);
  }
}

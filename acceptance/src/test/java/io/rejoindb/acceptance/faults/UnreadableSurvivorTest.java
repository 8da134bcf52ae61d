package io.rejoindb.acceptance.faults;

import static io.rejoindb.acceptance.faults.GroupAssertions.GROUP;
import static org.assertj.core.api.Assertions.assertThat;

import io.rejoindb.acceptance.fixture.Cli;
import io.rejoindb.acceptance.fixture.Clusters;
import io.rejoindb.acceptance.fixture.Conditions;
import io.rejoindb.acceptance.fixture.ReadFaults;
import io.rejoindb.consensus.model.MemberName;
import io.rejoindb.platform.disk.Directories;
import io.rejoindb.testbed.cluster.LocalCluster;
import io.rejoindb.testbed.cluster.ServerProcess;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** A forced recovery from the only remaining volume, on which a redundant file fails with EIO. */
class UnreadableSurvivorTest {
  /** Large enough for RocksDB's blob files and for several log segments. */
  private static final BulkRecords RECORDS = new BulkRecords(300, 20 << 10);

  @RegisterExtension final Clusters clusters = new Clusters();

  private ReadFaults faults;
  private LocalCluster cluster;
  private MemberName survivor;

  @BeforeEach
  void loseOtherVolumes() throws Exception {
    faults = new ReadFaults(clusters.createDirectory());
    cluster =
        clusters.start(
            clusters.create(Clusters.createLayout(1, 1), 0, Map.of(), faults.createLauncher()));
    RECORDS.writeAll(clusters.connect(cluster));
    // Flushes the stores.
    Cli.assertSucceeds(
        "verify", "--config", cluster.getConfig().getFile(), "--request-timeout", "30s");
    List<MemberName> members = cluster.getLayout().getMembers(GROUP);
    survivor = members.getFirst();
    cluster.getProcess(survivor).stop();
    cluster.killAll();
    for (MemberName member : members.subList(1, members.size())) {
      cluster.getVolumes().attachVolume(member, cluster.getVolumes().createEmptyVolume(member));
    }
  }

  @Test
  void wholeLogReplacesAnUnreadableStore() throws Exception {
    assertRecoversWithoutFirstFile(".blob");
  }

  @Test
  void intactStoreReplacesAnUnreadableSegment() throws Exception {
    assertRecoversWithoutFirstFile(".log");
  }

  private void assertRecoversWithoutFirstFile(String suffix) throws Exception {
    cluster.startAll();
    cluster.waitUntil(GROUP, status -> status.advice().contains("force-recover"));
    ServerProcess process = cluster.getProcess(survivor);
    faults.failReads(
        Directories.listTree(process.getVolume()).stream()
            .filter(file -> file.toString().endsWith(suffix))
            .min(Path::compareTo)
            .orElseThrow());
    process.expectExit();

    Path configFile = cluster.getConfig().getFile();
    try (Cli _ =
        Cli.start(
            "force-recover", "--config", configFile, "--group", GROUP, "--accept-data-loss")) {
      Conditions.waitUntil(
          "a forced recovery or an exit",
          () -> process.hasLoggedEvent("FORCED_RECOVERY") || !process.isAlive());
      assertThat(process.isAlive()).as("the survivor is running").isTrue();
      cluster.waitUntilHealthy();
    }
    process.stop();
    RECORDS.assertIntact(clusters.connect(cluster));
  }
}

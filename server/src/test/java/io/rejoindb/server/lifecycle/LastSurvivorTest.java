package io.rejoindb.server.lifecycle;

import static io.rejoindb.server.lifecycle.CorruptRecoverySourceTest.BLOB_VALUE;
import static io.rejoindb.server.lifecycle.CorruptRecoverySourceTest.damageFiles;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.rejoindb.admin.operation.ForcedRecovery;
import io.rejoindb.admin.protocol.AdminAction;
import io.rejoindb.admin.status.GroupStatus;
import io.rejoindb.admin.status.Observation;
import io.rejoindb.config.ClusterLayout;
import io.rejoindb.consensus.status.RecoveryObstacle;
import io.rejoindb.server.node.LifecycleEvent;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The only member that still has its volume has a damaged store, and its log from index 1. */
class LastSurvivorTest {
  private static final String SURVIVOR = "t-0-0";
  private static final int RECORD_COUNT = 64;

  @TempDir Path directory;
  private InProcessCluster cluster;
  private Path store;

  @AfterEach
  void stopCluster() throws Exception {
    cluster.abortAll();
  }

  @Test
  void keepsItsLogWhenAReadFindsTheStoreCorrupt() throws Exception {
    loseOtherVolumes("24h");
    // Every value is damaged, so the sample with which the store estimates its garbage fails.
    for (int i = 0; i < RECORD_COUNT; i++) {
      damageFiles(store, "*.blob", i * BLOB_VALUE.length() + BLOB_VALUE.length() / 2);
    }
    cluster.startAll();
    cluster.getRun(SURVIVOR).awaitEvent(LifecycleEvent.VOLUME_CORRUPT);

    assertRecoversAllRecords();
  }

  @Test
  void isNotScrubbedWithoutALeader() throws Exception {
    loseOtherVolumes("1s");
    cluster.startAll();
    cluster.awaitGroup(group -> group.obstacle() == RecoveryObstacle.Kind.TOO_FEW_MATCHING_VOLUMES);

    damageFiles(store.resolveSibling("log"), "000000000001-*.log", 10);
    Thread.sleep(Duration.ofSeconds(4)); // Several scrub intervals.

    assertRecoversAllRecords();
  }

  @Test
  void keepsItsLogWhenTheStoreCannotBeOpened() throws Exception {
    loseOtherVolumes("24h");
    damageFiles(store, "CURRENT", 10);
    cluster.startAll();
    cluster.getRun(SURVIVOR).awaitEvent(LifecycleEvent.VOLUME_CORRUPT);
    ForcedRecovery recovery = new ForcedRecovery(cluster.getAdmin(), Set.of());
    await()
        .atMost(InProcessCluster.TIMEOUT)
        .until(() -> recovery.findEligibleGroups().contains(InProcessCluster.GROUP));

    assertRecoversAllRecords();
  }

  @Test
  void keepsItsStoreWhenTheLogCannotBeOpened() throws Exception {
    loseOtherVolumes("24h");
    damageFiles(store.resolveSibling("log"), "*.log", 10);
    cluster.startAll();
    cluster.getRun(SURVIVOR).awaitEvent(LifecycleEvent.VOLUME_CORRUPT);

    assertRecoversAllRecords();
  }

  /** An accepted request restarts the core, which ends a forced recovery that it has begun. */
  @Test
  void rejectsADuplicateRequestToRestoreItsLog() throws Exception {
    loseOtherVolumes("24h");
    damageFiles(store, "CURRENT", 10);
    cluster.startAll();
    await().atMost(InProcessCluster.TIMEOUT).ignoreExceptions().until(this::requestLogRestore);
    cluster.awaitGroup(group -> group.obstacle() == RecoveryObstacle.Kind.TOO_FEW_MATCHING_VOLUMES);

    assertThat(requestLogRestore()).isFalse();

    assertRecoversAllRecords();
  }

  private boolean requestLogRestore() {
    Observation survivor =
        cluster.getAdmin().observeGroup(InProcessCluster.GROUP).getResponders().stream()
            .filter(responder -> responder.name().value().equals(SURVIVOR))
            .findFirst()
            .orElseThrow()
            .observation();
    return cluster
        .getAdmin()
        .send(survivor, InProcessCluster.GROUP, new AdminAction.RestoreLog())
        .accepted();
  }

  private void loseOtherVolumes(String scrubInterval) throws Exception {
    cluster =
        new InProcessCluster(
            directory,
            new ClusterLayout("t", 1, 3, 0),
            Map.of("leaders.balance", false, "records.scrub_interval", scrubInterval));
    cluster.initialize();
    for (int i = 0; i < RECORD_COUNT; i++) {
      assertThat(cluster.execute("SET key" + i + " " + BLOB_VALUE)).isEqualTo("+OK");
    }
    cluster.awaitGroup(ServerProcessTest::hasNoLag);
    cluster.getRun(SURVIVOR).stop(); // Flushes its store.
    cluster.abortAll();
    for (String name : List.of("t-0-1", "t-0-2")) {
      ServerProcessTest.replaceByEmptyDirectory(cluster.getVolume(name));
    }
    store = cluster.getVolume(SURVIVOR).resolve("data-1/store");
  }

  private void assertRecoversAllRecords() throws Exception {
    InProcessCluster.forceRecovery(cluster.getAdmin(), Set.of(), _ -> {});
    cluster.awaitGroup(GroupStatus::healthy);
    for (int i = 0; i < RECORD_COUNT; i++) {
      assertThat(cluster.execute("GET key" + i)).isEqualTo(BLOB_VALUE);
    }
  }
}

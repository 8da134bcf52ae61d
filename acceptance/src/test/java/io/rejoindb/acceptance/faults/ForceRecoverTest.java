package io.rejoindb.acceptance.faults;

import static io.rejoindb.acceptance.faults.GroupAssertions.GROUP;
import static io.rejoindb.acceptance.faults.GroupAssertions.KEY;
import static io.rejoindb.acceptance.faults.GroupAssertions.assertValue;
import static org.assertj.core.api.Assertions.assertThat;

import io.rejoindb.acceptance.fixture.BackgroundLoad;
import io.rejoindb.acceptance.fixture.Cli;
import io.rejoindb.acceptance.fixture.Clusters;
import io.rejoindb.acceptance.fixture.Conditions;
import io.rejoindb.client.Commands;
import io.rejoindb.consensus.model.LogPosition;
import io.rejoindb.consensus.model.MemberName;
import io.rejoindb.consensus.status.RecoveryObstacle;
import io.rejoindb.platform.disk.LocalDisk;
import io.rejoindb.storage.StorageOptions;
import io.rejoindb.storage.VolumeInspector;
import io.rejoindb.storage.log.LogRange;
import io.rejoindb.store.rocks.RocksStoreFactory;
import io.rejoindb.testbed.cluster.LocalCluster;
import java.io.IOException;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Three of five volumes are lost. The best log survives, so the new history lacks no write. */
@Execution(ExecutionMode.CONCURRENT)
class ForceRecoverTest {

  /** A forced recovery waits this long for a silent member, which lets a test interrupt it. */
  private static final Map<String, Object> SETTINGS =
      Map.of("timing.witness_delay", "10m", "timing.election_timeout", "1s");

  @RegisterExtension final Clusters clusters = new Clusters();

  private LocalCluster cluster;
  private BackgroundLoad load;
  private List<MemberName> members;

  @BeforeEach
  void loseThreeVolumes() throws Exception {
    cluster = clusters.start(clusters.create(Clusters.createLayout(1, 1), 0, SETTINGS));
    load = clusters.startLoad(cluster);
    clusters.connect(cluster).execute(Commands.set(KEY, "before the loss"));
    load.waitForWrites();
    cluster.killAll();
    members = listBestLogFirst();
    for (MemberName member : members.subList(2, 5)) {
      cluster.getVolumes().attachVolume(member, cluster.getVolumes().createEmptyVolume(member));
    }
    cluster.startAll();
    cluster.waitUntil(
        GROUP, status -> status.obstacle() == RecoveryObstacle.Kind.TOO_FEW_MATCHING_VOLUMES);
  }

  @Test
  void groupServesTheBestLogAndASecondRunChangesNothing() throws Exception {
    assertThat(runForceRecover()).contains("serves a new history");
    assertRecovered();
  }

  @ParameterizedTest(name = "the other survivor has set its data aside: {0}")
  @ValueSource(booleans = {false, true})
  void interruptedRecoveryCompletesWhenItIsRunAgain(boolean isDataSetAside) throws Exception {
    List<MemberName> survivors = members.subList(0, 2);
    MemberName stopped = isDataSetAside ? members.getLast() : members.get(1);
    cluster.kill(List.of(stopped));
    try (Cli _ = Cli.start(listArguments("--group", GROUP, "--lost-member", stopped))) {
      String event = isDataSetAside ? "HISTORY_REPLACED" : "FORCED_RECOVERY";
      Conditions.waitUntil(
          event,
          () ->
              survivors.stream().anyMatch(name -> cluster.getProcess(name).hasLoggedEvent(event)));
      cluster.killAll();
    }
    cluster.startAll();
    cluster.waitUntil(GROUP, status -> status.advice().contains("force-recover"));

    assertThat(runForceRecover()).contains("serves a new history");
    assertRecovered();
  }

  /** The leader's log need not be the best: three followers can commit before it has synced. */
  private List<MemberName> listBestLogFirst() throws IOException {
    List<MemberName> names = cluster.getLayout().getMembers(GROUP);
    Map<MemberName, LogPosition> lastPositions = new HashMap<>();
    for (MemberName name : names) {
      try (LocalDisk disk = LocalDisk.lock(cluster.getVolumes().getVolume(name))) {
        LogRange log =
            VolumeInspector.inspectVolume(
                    disk, RocksStoreFactory.createOffline(), StorageOptions.DEFAULT)
                .log();
        lastPositions.put(name, log.getPosition(log.lastIndex()));
      }
    }
    return names.stream().sorted(Comparator.comparing(lastPositions::get)).toList().reversed();
  }

  private void assertRecovered() throws Exception {
    cluster.waitUntilHealthy();
    assertThat(runForceRecover("--group", GROUP)).contains("nothing was changed");
    load.waitForWrites();
    cluster.killAll();
    cluster.startAll();
    assertValue(clusters.connect(cluster), KEY, "before the loss");
    load.verify();
  }

  private String runForceRecover(Object... options) throws Exception {
    return Cli.assertSucceeds(listArguments(options));
  }

  private Object[] listArguments(Object... options) {
    return Stream.concat(
            Stream.of(
                "force-recover", "--config", cluster.getConfig().getFile(), "--accept-data-loss"),
            Stream.of(options))
        .toArray();
  }
}

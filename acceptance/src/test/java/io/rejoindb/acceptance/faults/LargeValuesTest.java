package io.rejoindb.acceptance.faults;

import static io.rejoindb.acceptance.faults.GroupAssertions.GROUP;
import static io.rejoindb.acceptance.faults.GroupAssertions.waitForOtherLeader;
import static org.assertj.core.api.Assertions.assertThat;

import io.rejoindb.acceptance.fixture.BackgroundLoad;
import io.rejoindb.acceptance.fixture.Cli;
import io.rejoindb.acceptance.fixture.Clusters;
import io.rejoindb.acceptance.fixture.Conditions;
import io.rejoindb.acceptance.fixture.RespConnection;
import io.rejoindb.acceptance.fixture.StoreDirectories;
import io.rejoindb.config.ClusterLayout;
import io.rejoindb.consensus.model.MemberName;
import io.rejoindb.resp.Reply;
import io.rejoindb.store.RowFamily;
import io.rejoindb.testbed.cluster.LocalCluster;
import io.rejoindb.testbed.load.LoadOptions;
import io.rejoindb.testbed.load.LoadOptions.WorkloadKind;
import io.rejoindb.testbed.load.Pacing;
import io.rejoindb.testbed.load.ValueSizes;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksIterator;

/** A closed loop of large writes is nearly always between two chunks when its leader is killed. */
class LargeValuesTest {
  private static final int KILL_COUNT = 3;
  private static final int WRITES_BETWEEN_KILLS = 4;

  @RegisterExtension final Clusters clusters = new Clusters();

  @ParameterizedTest
  @CsvSource({"KEY_VALUE, 2000000", "ORDERS, 300000"})
  void leaderKillsLoseNoValueAndLeaveNoChunk(WorkloadKind workload, int valueSize)
      throws Exception {
    LocalCluster cluster =
        clusters.start(clusters.create(new ClusterLayout("orders", 1, 3, 1), 0, Map.of()));
    LoadOptions options =
        LoadOptions.builder()
            .workload(workload)
            .pacing(new Pacing.ClosedLoop(3, 0.3))
            .keysPerGroup(4)
            .valueSizes(new ValueSizes.Fixed(valueSize))
            .build();
    Path historyFile = clusters.createDirectory().resolve("history");
    BackgroundLoad load = clusters.closeLater(new BackgroundLoad(cluster, options, historyFile));

    for (int count = 1; count <= KILL_COUNT; count++) {
      long expectedCount = load.getWriteCount() + WRITES_BETWEEN_KILLS;
      Conditions.waitUntil("acknowledged writes", () -> load.getWriteCount() >= expectedCount);
      MemberName leader = cluster.waitForLeader(GROUP);
      cluster.kill(List.of(leader));
      waitForOtherLeader(cluster, leader);
      if (count == KILL_COUNT) {
        cluster.getVolumes().attachVolume(leader, cluster.getVolumes().createEmptyVolume(leader));
      }
      cluster.start(leader);
      cluster.waitUntilHealthy();
    }
    Cli.assertSucceeds(
        "verify", "--config", cluster.getConfig().getFile(), "--request-timeout", "30s");
    load.verify();

    MemberName leader = cluster.waitForLeader(GROUP);
    deleteKeysOneByOne(cluster, leader);
    cluster.stopAll();
    assertHasNoChunk(cluster.getProcess(leader).getVolume());
  }

  /** {@code FLUSHALL} would also delete the chunks that nothing refers to. */
  private static void deleteKeysOneByOne(LocalCluster cluster, MemberName leader) throws Exception {
    try (RespConnection connection = new RespConnection(cluster.getProcess(leader).getAddress())) {
      for (Reply key : ((Reply.Array) connection.call("KEYS", "*")).elements()) {
        assertThat(connection.call("DEL", ((Reply.Bulk) key).toText())).isEqualTo(Reply.integer(1));
      }
      assertThat(connection.call("DBSIZE")).isEqualTo(Reply.integer(0));
    }
  }

  private static void assertHasNoChunk(Path volume) throws Exception {
    RocksDB.loadLibrary();
    try (RocksDB database = RocksDB.openReadOnly(StoreDirectories.findInVolume(volume).toString());
        RocksIterator rows = database.newIterator()) {
      rows.seek(new byte[] {RowFamily.CHUNK.getPrefix()});
      assertThat(rows.key()).containsExactly(RowFamily.GROUP_SETTINGS.getPrefix());
    }
  }
}

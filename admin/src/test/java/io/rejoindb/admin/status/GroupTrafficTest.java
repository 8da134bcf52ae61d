package io.rejoindb.admin.status;

import static org.assertj.core.api.Assertions.assertThat;

import io.rejoindb.admin.FakeCluster;
import io.rejoindb.admin.protocol.RecentTraffic;
import io.rejoindb.consensus.model.GroupId;
import io.rejoindb.consensus.model.MemberName;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class GroupTrafficTest {
  private static final GroupId GROUP = new GroupId(0);

  @Test
  void rateIsCorrectOrUnknownAfterTheLeaderIsKilled(@TempDir Path directory) throws IOException {
    FakeCluster cluster = FakeCluster.createHealthy(directory, 1);
    // Of 3,000 writes a second, the successor has answered the last third of the window.
    cluster.reportWrites("orders-0-0", 2_000, 1);
    cluster.reportWrites("orders-0-1", 1_000, 1);
    cluster.setLeader(GROUP, new MemberName("orders-0-1"));

    cluster.stopProcess("orders-0-0");

    GroupTraffic traffic = cluster.client.getGroupStatus(GROUP).traffic();
    assertThat(traffic == null ? null : (Double) traffic.writesPerSecond()).isIn(null, 3_000.0);
  }

  @Test
  void rateIsThatOfTheSuccessorWhileTheFormerLeaderLacksItsCounts(@TempDir Path directory)
      throws IOException {
    FakeCluster cluster = FakeCluster.createHealthy(directory, 1);
    cluster.setLeader(GROUP, new MemberName("orders-0-1"));
    cluster.getProcess("orders-0-1").traffic =
        new RecentTraffic(12_000, Map.of(), Map.of(1_000L, 12_000L), 0, 4_000L);

    cluster.getProcess("orders-0-0").traffic =
        new RecentTraffic(2_000, Map.of(), Map.of(), 0, null);
    assertThat(cluster.client.getGroupStatus(GROUP).traffic().writesPerSecond()).isEqualTo(3_000);

    cluster.stopProcess("orders-0-0");
    assertThat(cluster.client.getGroupStatus(GROUP).traffic().writesPerSecond()).isEqualTo(3_000);
  }
}

package io.rejoindb.admin.status;

import static org.assertj.core.api.Assertions.assertThat;

import io.rejoindb.admin.FakeCluster;
import io.rejoindb.consensus.model.GroupId;
import io.rejoindb.consensus.model.MemberName;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;

class GroupTrafficTest {
  private static final GroupId GROUP = new GroupId(0);

  @Test
  @ExpectedToFail(
      value = "The requests of a member that does not answer count as 0",
      withExceptions = AssertionError.class)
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
}

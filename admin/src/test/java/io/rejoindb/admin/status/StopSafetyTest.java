package io.rejoindb.admin.status;

import static org.assertj.core.api.Assertions.assertThat;

import io.rejoindb.admin.FakeCluster;
import io.rejoindb.admin.FakeProcess;
import io.rejoindb.admin.protocol.ProcessStatus;
import io.rejoindb.admin.protocol.ResourceUsage;
import io.rejoindb.config.ClusterLayout;
import io.rejoindb.consensus.model.MemberName;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;

class StopSafetyTest {
  @Test
  void memberWithAFullDiskThatAnswersLateIsNoSpare(@TempDir Path directory) throws IOException {
    FakeCluster cluster =
        FakeCluster.createHealthy(directory, new ClusterLayout("orders", 1, 3, 0));
    FakeProcess full = cluster.getProcess("orders-0-1");
    full.state = ProcessStatus.State.DISK_FULL;
    full.failureKind = StatusFailure.Kind.NO_ANSWER;

    assertThat(cluster.client.checkSafeToStop(Set.of(new MemberName("orders-0-2"))).safe())
        .isFalse();
  }

  @Test
  @ExpectedToFail(
      value = "A member reports a full disk only once a write has needed space",
      withExceptions = AssertionError.class)
  void memberWithoutFreeSpaceIsNoSpareBeforeItsNextWrite(@TempDir Path directory)
      throws IOException {
    FakeCluster cluster =
        FakeCluster.createHealthy(directory, new ClusterLayout("orders", 1, 3, 0));
    cluster.getProcess("orders-0-1").usage =
        new ResourceUsage(new ResourceUsage.Disk(1 << 20, 1 << 20, 0, 1 << 30), null, null, null);

    assertThat(cluster.client.checkSafeToStop(Set.of(new MemberName("orders-0-2"))).safe())
        .isFalse();
  }

  /** An apply backlog is reported as slow syncs. */
  @Test
  @ExpectedToFail(
      value = "A degraded member counts, because its log is current",
      withExceptions = AssertionError.class)
  void degradedMemberIsNoSpare(@TempDir Path directory) throws IOException {
    FakeCluster cluster =
        FakeCluster.createHealthy(directory, new ClusterLayout("orders", 1, 3, 0));
    cluster.reportSlowSyncs("orders-0-1", 3);

    assertThat(cluster.client.checkSafeToStop(Set.of(new MemberName("orders-0-2"))).safe())
        .isFalse();
  }
}

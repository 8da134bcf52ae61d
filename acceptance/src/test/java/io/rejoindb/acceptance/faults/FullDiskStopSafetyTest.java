package io.rejoindb.acceptance.faults;

import static io.rejoindb.acceptance.faults.GroupAssertions.moveLeaderTo;
import static io.rejoindb.acceptance.faults.GroupAssertions.waitForReason;
import static org.assertj.core.api.Assertions.assertThat;

import io.rejoindb.acceptance.fixture.Clusters;
import io.rejoindb.acceptance.fixture.SmallFileSystem;
import io.rejoindb.config.ClusterLayout;
import io.rejoindb.consensus.model.MemberName;
import io.rejoindb.testbed.cluster.LocalCluster;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A member of a group of three reports a full disk, long before its storage timeout. */
@Execution(ExecutionMode.CONCURRENT)
class FullDiskStopSafetyTest {
  @RegisterExtension final Clusters clusters = new Clusters();

  @ParameterizedTest(name = "the member leads: {0}")
  @ValueSource(booleans = {false, true})
  void onlyTheMemberWithTheFullDiskIsSafeToStop(boolean isLeader) throws Exception {
    SmallFileSystem fileSystem =
        clusters.closeLater(new SmallFileSystem(clusters.createDirectory(), 128));
    Map<String, Object> settings = new HashMap<>(Clusters.STABLE_LEADER);
    settings.put("timing.storage_timeout", "10m");
    LocalCluster cluster = clusters.create(new ClusterLayout("orders", 1, 3, 0), 0, settings);
    List<MemberName> names = cluster.getLocalNames();
    MemberName fullName = names.getFirst();
    MemberName otherName = names.getLast();
    cluster.getVolumes().attachVolume(fullName, fileSystem.createVolume(fullName));
    moveLeaderTo(clusters.start(cluster), isLeader ? fullName : names.get(1));
    GroupAssertions.waitForStopProbe(cluster, otherName, "safe to stop");

    fileSystem.fillFreeSpace();
    CompletableFuture<Void> writes =
        new BulkRecords(96, 128 << 10).submitWrites(clusters.connect(cluster));
    waitForReason(cluster, fullName, "Its disk is full");

    GroupAssertions.waitForStopProbe(cluster, otherName, "group 0 would lose its quorum");
    assertThat(cluster.getAdmin().checkSafeToStop(Set.of(otherName)).safe()).isFalse();
    GroupAssertions.waitForStopProbe(cluster, fullName, "safe to stop");

    fileSystem.releaseSpace();
    writes.join();
    GroupAssertions.waitForStopProbe(cluster, otherName, "safe to stop");
  }
}

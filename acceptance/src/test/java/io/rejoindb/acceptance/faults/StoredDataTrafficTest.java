package io.rejoindb.acceptance.faults;

import static org.assertj.core.api.Assertions.assertThat;

import io.rejoindb.acceptance.fixture.Clusters;
import io.rejoindb.consensus.model.Address;
import io.rejoindb.testbed.cluster.LocalCluster;
import io.rejoindb.testbed.hostile.StoredDataPattern;
import io.rejoindb.testbed.hostile.StoredDataTraffic;
import java.net.InetSocketAddress;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/**
 * Small requests meet more data than the heap holds. {@code -Dhostile.seed} selects other sizes.
 */
class StoredDataTrafficTest {
  @RegisterExtension final Clusters clusters = new Clusters();

  @ParameterizedTest
  @EnumSource
  void leaderWithASmallHeapAnswersRight(StoredDataPattern pattern) throws Exception {
    LocalCluster cluster = clusters.startGroupWithSmallHeaps();
    Address leader = cluster.getProcess(cluster.waitForLeader(GroupAssertions.GROUP)).getAddress();

    new StoredDataTraffic(
            new InetSocketAddress(leader.host(), leader.port()), Long.getLong("hostile.seed", 1))
        .runPattern(pattern);

    assertThat(cluster.getAllProcesses())
        .noneMatch(process -> process.readLog().contains("OutOfMemoryError"));
  }
}

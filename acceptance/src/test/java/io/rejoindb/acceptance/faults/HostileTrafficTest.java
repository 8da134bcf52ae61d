package io.rejoindb.acceptance.faults;

import static org.assertj.core.api.Assertions.assertThat;

import io.rejoindb.acceptance.fixture.Clusters;
import io.rejoindb.acceptance.fixture.Conditions;
import io.rejoindb.acceptance.fixture.RespConnection;
import io.rejoindb.consensus.model.Address;
import io.rejoindb.testbed.cluster.LocalCluster;
import io.rejoindb.testbed.hostile.HostileOptions;
import io.rejoindb.testbed.hostile.HostileReport;
import io.rejoindb.testbed.hostile.HostileTraffic;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** The traffic asks for many times the heap at once. {@code -Dhostile.seed} selects another run. */
class HostileTrafficTest {
  @RegisterExtension final Clusters clusters = new Clusters();

  @Test
  void leaderWithASmallHeapAnswersRightAndFreesAllMemory() throws Exception {
    LocalCluster cluster = clusters.startGroupWithSmallHeaps();
    Address leader = cluster.getProcess(cluster.waitForLeader(GroupAssertions.GROUP)).getAddress();

    HostileReport report =
        HostileTraffic.run(
            new InetSocketAddress(leader.host(), leader.port()),
            HostileOptions.createDefault(Long.getLong("hostile.seed", 1)));

    System.out.println(report);
    assertThat(cluster.getAllProcesses())
        .noneMatch(process -> process.readLog().contains("OutOfMemoryError"));
    assertThat(report.violations()).isEmpty();
    assertThat(report.completedCount()).isPositive();
    // Only a wait for the execution of a write may end in a refusal, not one for memory.
    assertThat(report.probeRefusals()).noneMatch(refusal -> refusal.contains("memory"));
    Conditions.waitUntil(
        "no client memory is reserved",
        () -> readMemoryInfo(leader).contains("mem_clients_normal:0\r"));
  }

  private static String readMemoryInfo(Address address) {
    try (RespConnection connection = new RespConnection(address)) {
      return connection.call("INFO", "memory").toString();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}

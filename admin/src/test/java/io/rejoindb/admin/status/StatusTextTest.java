package io.rejoindb.admin.status;

import static org.assertj.core.api.Assertions.assertThat;

import io.rejoindb.admin.FakeCluster;
import io.rejoindb.admin.FakeProcess;
import io.rejoindb.admin.protocol.ProcessConfiguration;
import io.rejoindb.admin.protocol.ResourceUsage;
import io.rejoindb.consensus.model.Address;
import io.rejoindb.consensus.model.GroupFormat;
import io.rejoindb.consensus.model.GroupId;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class StatusTextTest {
  @TempDir Path directory;

  @Test
  void printsOneLineForALargeHealthyCluster() throws IOException {
    assertThat(formatStatus(FakeCluster.createHealthy(directory, 400)))
        .isEqualTo("Cluster orders: 400 of 400 groups available, 400 fully healthy.\n");
  }

  @Test
  void printsTheWorstGroupsFirstAndOneCommandForAllWaitingGroups() throws IOException {
    FakeCluster cluster = FakeCluster.createHealthy(directory, 400);
    IntStream.range(0, 300)
        .forEach(group -> cluster.getProcess("orders-" + group + "-4").running = false);
    IntStream.range(380, 400)
        .forEach(group -> cluster.loseQuorum(new GroupId(group), "orders-" + group + "-2"));

    List<String> lines = formatStatus(cluster).lines().toList();

    assertThat(lines).hasSizeLessThan(90);
    assertThat(lines.stream().filter(line -> line.startsWith("Group ")).findFirst().orElseThrow())
        .startsWith("Group 380 ")
        .contains("UNAVAILABLE", "waits for orders-380-2");
    assertThat(lines).anyMatch(line -> line.contains("unreachable members (320)"));
    assertThat(lines.getLast())
        .contains("declare-lost --config c.toml orders-380-2 ")
        .endsWith(" orders-399-2");
  }

  @Test
  void doesNotSuggestDeclaringARunningMemberLost() throws IOException {
    FakeCluster cluster = FakeCluster.createHealthy(directory, 1);
    cluster.loseQuorum(new GroupId(0), "orders-0-2");
    cluster.getProcess("orders-0-2").running = true;

    assertThat(formatStatus(cluster))
        .contains("waits for orders-0-2")
        .doesNotContain("rejoindb declare-lost");

    cluster.getProcess("orders-0-2").failureKind = StatusFailure.Kind.OTHER_LAYOUT;
    assertThat(formatStatus(cluster)).doesNotContain("rejoindb declare-lost");
  }

  @Test
  void ranksGroupsByLatencyAndLoadOverAllTheirMembers() throws IOException {
    FakeCluster cluster = FakeCluster.createHealthy(directory, 20);
    IntStream.range(0, 20).forEach(group -> cluster.reportWrites("orders-" + group + "-0", 100, 2));
    cluster.reportWrites("orders-7-1", 2, 80);
    cluster.reportWrites("orders-8-1", 1, 500);
    cluster.reportWrites("orders-12-0", 3_000, 3);

    assertThat(formatStatus(cluster))
        .containsPattern("Slowest groups.*\n.*\n +7 +80.0 +- +102.0 .* orders-7-0\n +12 +3.0 ")
        .containsPattern("Busiest groups.*\n.*\n +12 .* 3000.0 .*\n +7 .*\n +8 +2.0 ");
  }

  @Test
  void listsAStoppedWitnessOnceAndNamesAMemberThatMostPeersFindSlow() throws IOException {
    FakeCluster cluster = FakeCluster.createHealthy(directory, 50);
    cluster.stopProcess("orders-witness-0");
    cluster.reportSlowSyncs("orders-40-2", 3);

    assertThat(formatStatus(cluster))
        .containsOnlyOnce("unreachable: orders-witness-0 on 127.0.0.1 (50 groups).")
        .contains("slow: orders-40-2 on 127.0.0.1. It is slow: its syncs take 90 ms.", "Group 40 ")
        .doesNotContain("Group 1 ");
  }

  @Test
  void countsGroupsWithASlowMemberInTheFirstLine() throws IOException {
    FakeCluster cluster = FakeCluster.createHealthy(directory, 2);
    cluster.reportSlowSyncs("orders-1-2", 3);

    assertThat(formatStatus(cluster).lines())
        .first()
        .asString()
        .endsWith(" Slow members in 1 group.");
  }

  @Test
  void listsADnsFailureOnceForAllHosts() throws IOException {
    FakeCluster cluster = FakeCluster.createHealthy(directory, 1);
    for (FakeProcess process : cluster.getProcesses(new GroupId(0))) {
      process.address = new Address(process.name + ".test", 7000);
      process.failureKind = StatusFailure.Kind.UNRESOLVED;
      cluster.readAddresses().put(process.name, process.address);
    }

    assertThat(formatStatus(cluster))
        .containsOnlyOnce("unreachable: ")
        .contains("Check DNS on this machine")
        .doesNotContain("paused");
  }

  @Test
  void suggestsFinalizingOnlyOnceEveryMemberIsUpgraded() throws IOException {
    FakeCluster cluster = FakeCluster.createHealthy(directory, 1);
    var upgraded =
        new ProcessConfiguration(
            GroupFormat.LATEST,
            cluster.config.getLayout().getDimensions(),
            600_000,
            GroupFormat.INITIAL,
            null);
    cluster.getProcesses(new GroupId(0)).forEach(process -> process.configuration = upgraded);
    assertThat(formatStatus(cluster)).contains("finalize-upgrade");

    // Release 0.1.0 reports no configuration, and supports a format above the initial one too.
    cluster.getProcess("orders-0-3").configuration = null;

    assertThat(formatStatus(cluster)).doesNotContain("finalize-upgrade");
  }

  @Test
  void warnsOfResourcesThatAreNearlyExhausted() throws IOException {
    FakeCluster cluster = FakeCluster.createHealthy(directory, 1);
    cluster.getProcess("orders-0-1").usage = createUsage(11, 79, Duration.ofDays(8));
    cluster.getProcess("orders-0-2").usage = createUsage(9, 81, Duration.ofDays(6));

    assertThat(formatStatus(cluster))
        .contains(
            "low disk space: orders-0-2 on",
            "token limit: orders-0-2.",
            "expiring certificate: orders-0-2.");
  }

  private static ResourceUsage createUsage(
      int freePercent, int tokenPercent, Duration certificateValidity) {
    return new ResourceUsage(
        new ResourceUsage.Disk(0, 0, freePercent, 100),
        null,
        new ResourceUsage.Keyspace(0, tokenPercent, 100),
        Instant.now().plus(certificateValidity));
  }

  private static String formatStatus(FakeCluster cluster) {
    return StatusText.formatCluster(cluster.client.getStatus(), "c.toml", false);
  }
}

package io.rejoindb.admin.status;

import static org.assertj.core.api.Assertions.assertThat;

import io.rejoindb.admin.FakeCluster;
import io.rejoindb.consensus.model.GroupId;
import java.io.IOException;
import java.nio.file.Path;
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
    assertThat(lines.get(2))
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
  }

  private static String formatStatus(FakeCluster cluster) {
    return StatusText.formatCluster(cluster.client.getStatus(), "c.toml", false);
  }
}

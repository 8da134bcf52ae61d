package io.rejoindb.topology;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.rejoindb.consensus.model.GroupId;
import io.rejoindb.consensus.model.LogIndex;
import io.rejoindb.consensus.model.LogPosition;
import io.rejoindb.consensus.model.MemberName;
import io.rejoindb.consensus.model.Term;
import io.rejoindb.consensus.model.Watermark;
import io.rejoindb.platform.disk.LocalDisk;
import io.rejoindb.topology.GossipCluster.Member;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class GossipTest {
  private static final Duration LONG_TIMEOUT = Duration.ofSeconds(40);
  private static final Watermark WATERMARK =
      new Watermark(GossipCluster.HISTORY_ID, 0, new LogPosition(new Term(3), new LogIndex(700)));

  @Test
  void spreadsLeaderChangeAtNearlyTheSameCostInSmallAndLargeClusters() {
    double smallClusterBytes = measureBytesPerProcessOfLeaderChange(10);
    double largeClusterBytes = measureBytesPerProcessOfLeaderChange(400);

    assertThat(largeClusterBytes).isLessThan(2 * smallClusterBytes);
  }

  @Test
  void tellsRestartedProcessAllLeadersIncludingItsOwn() {
    try (GossipCluster cluster = new GossipCluster(4)) {
      cluster.startAll();
      electLeader(cluster, "orders-1-3", 2);
      electLeader(cluster, "orders-2-4", 5);
      cluster.getMember("orders-2-0").stop();

      Member restarted = cluster.listen(new MemberName("orders-2-0"));
      restarted.gossip.start();

      await().until(() -> restarted.topology.findOwnLeader() != null);
      assertThat(restarted.topology.findOwnLeader().name().value()).isEqualTo("orders-2-4");
      assertThat(getLeaderName(restarted, new GroupId(1))).isEqualTo("orders-1-3");
    }
  }

  @Test
  void replacesViewOfHigherTermAfterGroupWasRestored() {
    try (GossipCluster cluster = new GossipCluster(4)) {
      cluster.startAll();
      electLeader(cluster, "orders-1-3", 90);
      cluster
          .layout
          .getMembers(new GroupId(1))
          .forEach(name -> cluster.getMember(name.value()).stop());

      cluster.listen(new MemberName("orders-1-2")).gossip.start();

      electLeader(cluster, "orders-1-2", 4);
    }
  }

  @Test
  void answersWatermarkAfterColdRestartOfEveryProcess(@TempDir Path directory) throws IOException {
    List<LocalDisk> disks = new ArrayList<>();
    try (GossipCluster cluster = new GossipCluster(3)) {
      cluster.startAll();
      for (Member member : cluster.getMembers()) {
        disks.add(LocalDisk.lock(Files.createDirectory(directory.resolve(member.name.value()))));
        member.gossip.attachVolume(disks.getLast(), Runnable::run);
      }
      Member leader = cluster.getMember("orders-1-0");
      leader.startLeading(3, 700);
      await().until(() -> leader.fetchWatermarks(Duration.ofMillis(500)).contains(WATERMARK));
    }
    try (GossipCluster cluster = new GossipCluster(3)) {
      cluster.startAll();
      Member coordinator = cluster.getMember("orders-1-4");
      assertThat(coordinator.fetchWatermarks(LONG_TIMEOUT)).isEmpty();

      var diskIterator = disks.iterator();
      cluster.getMembers().forEach(m -> m.gossip.attachVolume(diskIterator.next(), Runnable::run));

      assertThat(coordinator.fetchWatermarks(LONG_TIMEOUT)).containsExactly(WATERMARK);
      assertThat(cluster.getMember("orders-2-0").fetchWatermarks(LONG_TIMEOUT)).isEmpty();
    }
    for (LocalDisk disk : disks) {
      disk.close();
    }
  }

  @Test
  void answersWatermarkBeforeTheVolumeIsOpen(@TempDir Path directory) throws IOException {
    try (LocalDisk disk = LocalDisk.lock(directory);
        GossipCluster cluster = new GossipCluster(2)) {
      new WatermarkFile(disk, 2).write(List.of(new GroupWatermark(new GroupId(0), WATERMARK)));
      cluster.startAll();

      cluster.getMember("orders-1-2").gossip.readVolume(disk);

      assertThat(cluster.getMember("orders-0-0").fetchWatermarks(LONG_TIMEOUT))
          .containsExactly(WATERMARK);
    }
  }

  @Test
  void storedWatermarkNamesAnObserverThatTheLayoutLacks(@TempDir Path directory)
      throws IOException {
    try (LocalDisk disk = LocalDisk.lock(directory);
        GossipCluster cluster = new GossipCluster(1)) {
      new WatermarkFile(disk, 1).write(List.of(new GroupWatermark(new GroupId(1), WATERMARK)));
      cluster.startAll();
      Member member = cluster.getMember("orders-0-0");

      member.gossip.readVolume(disk);

      assertThat(member.topology.findUnconfiguredObserver()).contains(new GroupId(1));
    }
  }

  @Test
  void endsFetchAtTimeoutWithAnswersSoFarIfNeighborIsSilent() {
    try (GossipCluster cluster = new GossipCluster(2)) {
      cluster.startAll();
      cluster.getMember("orders-1-1").stop();
      cluster.listen(new MemberName("orders-1-1"));
      Member leader = cluster.getMember("orders-0-0");
      leader.startLeading(3, 700);

      await().until(() -> leader.fetchWatermarks(Duration.ofMillis(200)).contains(WATERMARK));
    }
  }

  @Test
  void fetchFromQuorumDoesNotWaitForASilentObserver() {
    try (GossipCluster cluster = new GossipCluster(2)) {
      cluster.startAll();
      cluster.getMember("orders-1-1").stop();
      cluster.listen(new MemberName("orders-1-1"));

      assertThat(cluster.getMember("orders-0-0").fetchFromQuorum(Duration.ofHours(1)).hasQuorum())
          .isTrue();
    }
  }

  private static double measureBytesPerProcessOfLeaderChange(int groupCount) {
    try (GossipCluster cluster = new GossipCluster(groupCount)) {
      cluster.startAll();
      electLeader(cluster, "orders-3-1", 1);
      long bytesBefore = sumReceivedBytes(cluster);

      electLeader(cluster, "orders-7-2", 1);

      assertThat(cluster.getMembers())
          .allSatisfy(member -> assertThat(member.getConnectionCount()).isBetween(3, 16));
      return (sumReceivedBytes(cluster) - bytesBefore) / (double) cluster.getMembers().size();
    }
  }

  private static long sumReceivedBytes(GossipCluster cluster) {
    return cluster.getMembers().stream().mapToLong(member -> member.receivedByteCount).sum();
  }

  /** Makes a member lead, and waits until every process knows. */
  private static void electLeader(GossipCluster cluster, String name, long term) {
    Member leader = cluster.getMember(name);
    leader.startLeading(term, 1);
    GroupId group = leader.topology.getOwnGroup();
    await()
        .atMost(LONG_TIMEOUT)
        .until(() ->
            cluster.getMembers().stream().allMatch(m -> getLeaderName(m, group).equals(name)));
  }

  private static String getLeaderName(Member member, GroupId group) {
    return member.topology.getMembers(group).getFirst().name().value();
  }
}

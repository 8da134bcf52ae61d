package io.rejoindb.server.lifecycle;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.rejoindb.admin.status.GroupStatus;
import io.rejoindb.config.ClusterLayout;
import io.rejoindb.consensus.model.MemberName;
import io.rejoindb.consensus.status.RecoveryObstacle;
import io.rejoindb.server.node.LifecycleEvent;
import io.rejoindb.store.rocks.RocksStateStore;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** {@code force-recover} with two survivors, of which the one with the best log is corrupt. */
class CorruptRecoverySourceTest {
  static final String BLOB_VALUE =
      RandomGenerator.getDefault()
          .ints(2L * RocksStateStore.MIN_BLOB_BYTES, 'a', 'z')
          .mapToObj(Character::toString)
          .collect(Collectors.joining());

  @TempDir Path directory;
  private InProcessCluster cluster;

  @AfterEach
  void stopCluster() throws Exception {
    cluster.abortAll();
  }

  @Test
  void recoversFromTheIntactSurvivorOnlyIfTheCorruptOneIsNamed() throws Exception {
    loseThreeVolumes();
    cluster.startAll();
    cluster.awaitGroup(group -> group.obstacle() == RecoveryObstacle.Kind.TOO_FEW_MATCHING_VOLUMES);
    Path data = cluster.getVolume("t-0-0").resolve("data-1");
    damageFiles(data.resolve("store"), "*.blob", RocksStateStore.MIN_BLOB_BYTES);
    // Stands for a compaction: an intact log from index 1 would replace the store.
    damageFiles(data.resolve("log"), "*.log", 10);

    String laterLog = "t-0-0 has set corrupt data aside, with a later log";
    assertThatThrownBy(() -> forceRecovery(Set.of())).hasMessageContaining(laterLog);
    cluster.getRun("t-0-0").awaitEvent(LifecycleEvent.VOLUME_CORRUPT);
    cluster.getRun("t-0-0").stop();
    cluster.start("t-0-0");
    assertThatThrownBy(() -> forceRecovery(Set.of())).hasMessageContaining("--lost-member t-0-0");

    assertThat(forceRecovery(Set.of(new MemberName("t-0-0"))))
        .contains("from the log of t-0-1", laterLog);
    cluster.awaitGroup(GroupStatus::healthy);
    assertThat(cluster.execute("GET order")).isEqualTo(BLOB_VALUE);
  }

  @Test
  void restoresTheLaterLogOfAStoreThatCannotBeOpened() throws Exception {
    loseThreeVolumes();
    damageFiles(cluster.getVolume("t-0-0").resolve("data-1/store"), "CURRENT", 10);
    cluster.startAll();

    assertThat(forceRecovery(Set.of())).doesNotContain("corrupt");

    cluster.awaitGroup(GroupStatus::healthy);
    assertThat(cluster.execute("GET later")).isEqualTo("write");
  }

  @Test
  void recoversFromTheWholeLogBesideACorruptStore() throws Exception {
    loseThreeVolumes();
    damageFiles(
        cluster.getVolume("t-0-0").resolve("data-1/store"),
        "*.blob",
        RocksStateStore.MIN_BLOB_BYTES);
    cluster.startAll();
    cluster.awaitGroup(group -> group.obstacle() == RecoveryObstacle.Kind.TOO_FEW_MATCHING_VOLUMES);

    assertThat(forceRecovery(Set.of())).contains("from the log of t-0-0");

    cluster.awaitGroup(GroupStatus::healthy);
    cluster.getRun("t-0-0").stop(); // The other members must have intact copies.
    assertThat(cluster.execute("GET order")).isEqualTo(BLOB_VALUE);
    assertThat(cluster.execute("GET later")).isEqualTo("write");
  }

  /** Leaves all members stopped, t-0-0 with every write, and t-0-1 without the last. */
  private void loseThreeVolumes() throws Exception {
    cluster =
        new InProcessCluster(
            directory, new ClusterLayout("t", 1, 5, 0), Map.of("leaders.balance", false));
    cluster.initialize();
    assertThat(cluster.execute("SET order " + BLOB_VALUE)).isEqualTo("+OK");
    cluster.awaitGroup(ServerProcessTest::hasNoLag);
    cluster.getRun("t-0-1").stop();
    cluster.getRun("t-0-2").stop();
    // The remaining quorum includes t-0-0, whose log is then the best.
    assertThat(cluster.execute("SET later write")).isEqualTo("+OK");
    cluster.getRun("t-0-0").stop(); // Flushes its store.
    cluster.abortAll();
    for (String name : List.of("t-0-2", "t-0-3", "t-0-4")) {
      ServerProcessTest.replaceByEmptyDirectory(cluster.getVolume(name));
    }
  }

  private String forceRecovery(Set<MemberName> lostMembers) {
    return InProcessCluster.forceRecovery(cluster.getAdmin(), lostMembers, _ -> {});
  }

  static void damageFiles(Path parent, String glob, long offset) throws IOException {
    try (DirectoryStream<Path> paths = Files.newDirectoryStream(parent, glob)) {
      for (Path path : paths) {
        try (RandomAccessFile file = new RandomAccessFile(path.toFile(), "rwd")) {
          file.seek(offset);
          int original = file.read();
          file.seek(offset);
          file.write(~original);
        }
      }
    }
  }
}

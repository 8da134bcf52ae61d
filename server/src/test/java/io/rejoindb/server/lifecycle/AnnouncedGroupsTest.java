package io.rejoindb.server.lifecycle;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.rejoindb.admin.operation.ForcedRecovery;
import io.rejoindb.admin.protocol.AdminAction;
import io.rejoindb.admin.status.GroupStatus;
import io.rejoindb.config.ClusterLayout;
import io.rejoindb.consensus.status.RecoveryObstacle;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The replicas learn of a second group only from an administrator's announcement. */
class AnnouncedGroupsTest {
  @Test
  void recoveredGroupWaitsForAnAnnouncedGroup(@TempDir Path directory) throws Exception {
    var cluster = new InProcessCluster(directory, new ClusterLayout("t", 1, 3, 0), Map.of());
    try {
      cluster.initialize();
      cluster.awaitGroup(GroupStatus::healthy);
      cluster.abortAll();
      for (String name : List.of("t-0-1", "t-0-2")) {
        ServerProcessTest.replaceByEmptyDirectory(cluster.getVolume(name));
      }
      cluster.startAll();
      cluster.awaitGroup(
          group -> group.obstacle() == RecoveryObstacle.Kind.TOO_FEW_MATCHING_VOLUMES);
      var admin = cluster.getAdmin();
      var replicas =
          await()
              .atMost(InProcessCluster.TIMEOUT)
              .until(
                  () -> admin.observeGroup(InProcessCluster.GROUP).getResponders(),
                  responders -> responders.size() == 3);
      for (var replica : replicas) {
        admin.send(
            replica.observation(), InProcessCluster.GROUP, new AdminAction.AnnounceGroups(2));
      }

      new ForcedRecovery(admin, Set.of())
          .recoverGroups(List.of(InProcessCluster.GROUP), InProcessCluster.TIMEOUT, _ -> {});
      Thread.sleep(Duration.ofSeconds(1)); // A group without others confirms its slots at once.

      assertThat(cluster.awaitGroup(GroupStatus::hasLeader).available()).isFalse();
    } finally {
      cluster.abortAll();
    }
  }
}

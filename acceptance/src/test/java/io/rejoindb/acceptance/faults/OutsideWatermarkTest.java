package io.rejoindb.acceptance.faults;

import static org.assertj.core.api.Assertions.assertThat;

import io.rejoindb.acceptance.fixture.Cli;
import io.rejoindb.acceptance.fixture.Clusters;
import io.rejoindb.acceptance.fixture.RespConnection;
import io.rejoindb.consensus.model.GroupId;
import io.rejoindb.consensus.model.MemberName;
import io.rejoindb.consensus.status.RecoveryObstacle;
import io.rejoindb.resp.Reply;
import io.rejoindb.testbed.cluster.LocalCluster;
import io.rejoindb.testbed.cluster.PortRange;
import java.io.IOException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junitpioneer.jupiter.ExpectedToFail;

/** All five volumes of a group agree with one another, and only other groups know better. */
class OutsideWatermarkTest {
  private static final GroupId RESTORED_GROUP = new GroupId(0);
  private static final GroupId OTHER_GROUP = new GroupId(1);

  @RegisterExtension final Clusters clusters = new Clusters();

  @Test
  void groupRestoredFromOldCopiesRefusesWhileOtherGroupsRun() throws Exception {
    LocalCluster cluster = clusters.start(2, 0);
    List<MemberName> members = cluster.getLayout().getMembers(RESTORED_GROUP);
    assertThat(callLeader(cluster, RESTORED_GROUP, "SET", "b", "old")).isEqualTo(Reply.OK);
    cluster.kill(members);
    Map<MemberName, Path> volumes = new HashMap<>();
    for (MemberName name : members) {
      volumes.put(
          name, cluster.getVolumes().copyIdleVolume(name, cluster.getVolumes().getVolume(name)));
    }
    cluster.start(members);
    cluster.waitUntilHealthy();
    assertThat(callLeader(cluster, RESTORED_GROUP, "SET", "b", "new")).isEqualTo(Reply.OK);

    // A stopping process reports its commit position, and saves those that it has been told.
    for (MemberName name : members) {
      cluster.getProcess(name).stop();
    }
    exchangeVolumes(cluster, volumes);
    cluster.start(members);
    verifyRefusal(cluster);

    // After a restart of the whole site, the watermark exists only on the other group's volumes.
    cluster.stopAll();
    cluster.start(members);
    cluster.waitUntil(
        RESTORED_GROUP, group -> group.obstacle() == RecoveryObstacle.Kind.WAITING_FOR_OBSERVERS);
    cluster.start(cluster.getLayout().getMembers(OTHER_GROUP));
    verifyRefusal(cluster);

    cluster.kill(members);
    exchangeVolumes(cluster, volumes);
    cluster.start(members);
    assertThat(callLeader(cluster, RESTORED_GROUP, "GET", "b")).isEqualTo(Reply.bulk("new"));
  }

  @Test
  @ExpectedToFail(
      value = "a group that was never created cannot be distinguished from a stopped one",
      withExceptions = AssertionError.class)
  void groupRecoversBeforeAnAddedGroupIsCreated() throws Exception {
    LocalCluster cluster = clusters.start(1, 0);
    Cli.assertSucceeds(
        "add-groups",
        "--config=" + cluster.getConfig().getFile(),
        "--total=2",
        "--no-wait",
        "--base-port=" + clusters.closeLater(PortRange.reserve(30)).getBasePort());
    List<MemberName> members = cluster.getLayout().getMembers(RESTORED_GROUP);
    cluster.kill(members);

    cluster.start(members);

    var status =
        cluster.waitUntil(
            RESTORED_GROUP,
            group ->
                group.available()
                    || group.obstacle() == RecoveryObstacle.Kind.WAITING_FOR_OBSERVERS);

    assertThat(status.available()).isTrue();
  }

  private static void verifyRefusal(LocalCluster cluster) throws IOException {
    var status =
        cluster.waitUntil(
            RESTORED_GROUP,
            group ->
                group.available() || group.obstacle() == RecoveryObstacle.Kind.BEHIND_WATERMARK);
    assertThat(status.available()).isFalse();
    MemberName member = cluster.getLayout().getMemberName(RESTORED_GROUP, 0);
    assertThat(callMember(cluster, member, "GET", "b"))
        .isInstanceOfSatisfying(
            Reply.SimpleError.class, error -> assertThat(error.code()).isIn("NOTAPPLIED", "MOVED"));
    assertThat(cluster.waitUntil(RESTORED_GROUP, _ -> true).available()).isFalse();
    assertThat(callLeader(cluster, OTHER_GROUP, "SET", "a", "1")).isEqualTo(Reply.OK);
  }

  /** Attaches {@code volumes}, and replaces them in the map by those that were attached. */
  private static void exchangeVolumes(LocalCluster cluster, Map<MemberName, Path> volumes)
      throws IOException {
    for (Map.Entry<MemberName, Path> entry : volumes.entrySet()) {
      entry.setValue(cluster.getVolumes().attachVolume(entry.getKey(), entry.getValue()));
    }
  }

  private static Reply callLeader(LocalCluster cluster, GroupId group, String... command)
      throws IOException {
    return callMember(cluster, cluster.waitForLeader(group), command);
  }

  private static Reply callMember(LocalCluster cluster, MemberName member, String... command)
      throws IOException {
    cluster.getProcess(member).waitForEvent("GENERATION_OPENED", LocalCluster.TIMEOUT);
    try (RespConnection connection =
        new RespConnection(cluster.getAddresses().getAddress(member))) {
      return connection.call(command);
    }
  }
}

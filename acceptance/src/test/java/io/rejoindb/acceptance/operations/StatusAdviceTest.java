package io.rejoindb.acceptance.operations;

import static io.rejoindb.testbed.cluster.LocalCluster.TIMEOUT;
import static org.assertj.core.api.Assertions.assertThat;

import io.rejoindb.acceptance.fixture.Cli;
import io.rejoindb.acceptance.fixture.Clusters;
import io.rejoindb.admin.status.GroupStatus;
import io.rejoindb.config.AccessRole;
import io.rejoindb.consensus.model.GroupId;
import io.rejoindb.consensus.model.MemberName;
import io.rejoindb.testbed.cluster.LocalCluster;
import java.nio.file.Files;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** {@code status} gives no advice that would stop or duplicate a working process. */
class StatusAdviceTest {
  private static final GroupId GROUP = new GroupId(0);

  @RegisterExtension final Clusters clusters = new Clusters();

  @Test
  void pausedMemberAndWrongPasswordGiveAnUnknownState() throws Exception {
    LocalCluster cluster = clusters.startWithStableLeaders(1, 0);
    MemberName follower = findFollower(cluster);
    cluster.getProcess(follower).pause();
    waitForReason(cluster, follower, "Its state is unknown: it may be paused");

    for (AccessRole role : AccessRole.values()) {
      Files.writeString(cluster.getConfig().getSecrets().getPasswordFile(role), "a".repeat(43));
    }
    Cli.Result status =
        Cli.run("status", "--config", cluster.getConfig().getFile(), "--request-timeout", "5s");

    assertThat(status.output())
        .as(status.toString())
        .contains("UNKNOWN", "the password is missing or wrong")
        .doesNotContainIgnoringCase("start it", "not running", "declare-lost");
  }

  @Test
  void processOnTheLeadersVolumeIsToldToLeaveTheLeaderRunning() throws Exception {
    LocalCluster cluster = clusters.startWithStableLeaders(1, 0);
    MemberName leader = cluster.waitForLeader(GROUP);
    MemberName follower = findFollower(cluster);
    cluster.getProcess(follower).stop();
    cluster.getVolumes().attachVolume(follower, cluster.getProcess(leader).getVolume());

    cluster.start(follower);
    waitForReason(cluster, follower, "it belongs to member " + leader, "leave the holder running");

    cluster.getAddresses().moveToSpareAddress(leader);
    cluster.getAddresses().publishAddresses(List.of(leader));
    cluster.start(leader).waitForEvent("WAITING_FOR_LOCK", TIMEOUT);
    assertThat(waitForReason(cluster, leader, "leave the admitted process").available()).isTrue();
  }

  private static MemberName findFollower(LocalCluster cluster) {
    MemberName leader = cluster.waitForLeader(GROUP);
    return cluster.getLayout().getMembers(GROUP).stream()
        .filter(name -> !name.equals(leader))
        .findFirst()
        .orElseThrow();
  }

  private static GroupStatus waitForReason(LocalCluster cluster, MemberName name, String... texts) {
    return cluster.waitUntil(
        GROUP,
        group ->
            List.of(texts).stream()
                .allMatch(group.findMember(name).orElseThrow().reason()::contains));
  }
}

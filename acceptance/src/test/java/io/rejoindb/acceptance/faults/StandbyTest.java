package io.rejoindb.acceptance.faults;

import static io.rejoindb.acceptance.fixture.Conditions.assertWithin;
import static org.assertj.core.api.Assertions.assertThat;

import io.rejoindb.acceptance.fixture.BackgroundLoad;
import io.rejoindb.acceptance.fixture.Clusters;
import io.rejoindb.acceptance.fixture.Conditions;
import io.rejoindb.consensus.model.MemberName;
import io.rejoindb.consensus.model.Peer;
import io.rejoindb.consensus.model.Report;
import io.rejoindb.testbed.cluster.LocalCluster;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;

/** The succession of a leader, under checked load. */
@Execution(ExecutionMode.CONCURRENT)
class StandbyTest {
  @RegisterExtension final Clusters clusters = new Clusters();

  @Test
  void restartedMemberBecomesTheStandbyAndThenTheLeader() throws Exception {
    Map<String, Object> settings = new HashMap<>(Clusters.createSettings(Duration.ofSeconds(3)));
    settings.put("timing.warm_up_time", "2s");
    LocalCluster cluster =
        clusters.start(clusters.create(Clusters.createLayout(1, 0), 0, settings));
    BackgroundLoad load = clusters.startLoad(cluster);
    List<MemberName> members = GroupAssertions.listLeaderFirst(cluster);
    MemberName leader = members.getFirst();
    Conditions.waitUntil("a standby", () -> findStandby(cluster, leader).isPresent());
    MemberName firstStandby = findStandby(cluster, leader).orElseThrow();
    MemberName restarted = members.get(members.get(1).equals(firstStandby) ? 2 : 1);
    load.waitForWrites();
    load.waitForWrites();

    cluster.getProcess(restarted).stop();
    cluster.start(restarted);
    Conditions.waitUntil(
        restarted + " to be the warm standby",
        () ->
            findStandby(cluster, leader).equals(Optional.of(restarted))
                && GroupAssertions.findStatus(cluster, restarted)
                    .filter(status -> status.report().has(Report.Flag.WARM))
                    .isPresent());
    assertWithin(Duration.ofSeconds(3), () -> cluster.getProcess(leader).stop());

    assertThat(cluster.waitForLeader(GroupAssertions.GROUP)).isEqualTo(restarted);
    load.verify();
  }

  private static Optional<MemberName> findStandby(LocalCluster cluster, MemberName leader) {
    return GroupAssertions.findStatus(cluster, leader)
        .map(status -> status.report().standby())
        .map(Peer::name);
  }
}

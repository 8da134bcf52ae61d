package io.rejoindb.acceptance.faults;

import static io.rejoindb.acceptance.faults.GroupAssertions.GROUP;
import static io.rejoindb.acceptance.faults.GroupAssertions.KEY;
import static io.rejoindb.acceptance.faults.GroupAssertions.assertGroupRefuses;
import static io.rejoindb.acceptance.faults.GroupAssertions.assertValue;
import static io.rejoindb.acceptance.faults.GroupAssertions.listLeaderFirst;
import static io.rejoindb.acceptance.faults.WitnessTest.declareLostOnceAwaited;
import static org.assertj.core.api.Assertions.assertThat;

import io.rejoindb.acceptance.fixture.BackgroundLoad;
import io.rejoindb.acceptance.fixture.Cli;
import io.rejoindb.acceptance.fixture.Clusters;
import io.rejoindb.client.Commands;
import io.rejoindb.client.RejoinClient;
import io.rejoindb.consensus.model.MemberName;
import io.rejoindb.consensus.status.RecoveryObstacle;
import io.rejoindb.testbed.cluster.LocalCluster;
import io.rejoindb.testbed.cluster.Volumes;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * A write is durable on A, B and C only. Everything crashes; A, or A and B, come back rolled back,
 * D and E come back intact, and C is slow to start.
 */
@Execution(ExecutionMode.CONCURRENT)
class RollbackTest {
  @RegisterExtension final Clusters clusters = new Clusters();

  @ParameterizedTest(name = "{0} witnesses, {1} rolled back, trusted: {2}")
  @CsvSource({"0, 1, false", "0, 2, false", "1, 1, false", "1, 2, false", "1, 2, true"})
  void refusesUntilTheSlowMemberReturns(
      int witnessCount, int rolledBackCount, boolean isWitnessTrusted) throws Exception {
    LocalCluster cluster =
        isWitnessTrusted
            ? clusters.startGroupWithTrustedWitness()
            : clusters.start(1, witnessCount);
    RejoinClient client = clusters.connect(cluster);
    BackgroundLoad load = clusters.startLoad(cluster);
    List<MemberName> members = listLeaderFirst(cluster);
    MemberName slowMember = members.getFirst();

    crashAndRollBack(cluster, client, members, rolledBackCount);

    cluster.waitUntil(GROUP, status -> status.waitingFor().equals(List.of(slowMember)));
    assertGroupRefuses(cluster, members.subList(1, 5));
    assertThat(Cli.run("status", "--config", cluster.getConfig().getFile()).output())
        .containsPattern("(?i)wait[^\\n]*" + slowMember);
    cluster.start(slowMember);
    assertValue(client, KEY, "on three members");
    cluster.waitUntilHealthy();
    load.verify();
  }

  @Test
  void witnessLetsRecoveryProceedIfAnIntactMemberHasTheWrite() throws Exception {
    LocalCluster cluster = clusters.startGroupWithTrustedWitness();
    RejoinClient client = clusters.connect(cluster);

    crashAndRollBack(cluster, client, listLeaderFirst(cluster), 1);

    assertValue(client, KEY, "on three members");
  }

  @Test
  void declarationLetsRecoveryProceedIfAnIntactMemberHasTheWrite() throws Exception {
    LocalCluster cluster = clusters.start(1, 1);
    RejoinClient client = clusters.connect(cluster);
    List<MemberName> members = listLeaderFirst(cluster);

    crashAndRollBack(cluster, client, members, 1);
    declareLostOnceAwaited(cluster, members.getFirst());

    assertValue(client, KEY, "on three members");
  }

  @ParameterizedTest(name = "its own volume returns: {0}")
  @ValueSource(booleans = {true, false})
  void anEmptyVolumeDoesNotStandInForTheSlowMember(boolean doesVolumeReturn) throws Exception {
    LocalCluster cluster = clusters.start(1, 0);
    RejoinClient client = clusters.connect(cluster);
    List<MemberName> members = listLeaderFirst(cluster);
    MemberName slowMember = members.getFirst();
    crashAndRollBack(cluster, client, members, doesVolumeReturn ? 2 : 1);
    Volumes volumes = cluster.getVolumes();
    Path intactVolume = volumes.attachVolume(slowMember, volumes.createEmptyVolume(slowMember));

    cluster.start(slowMember);

    cluster.waitUntil(
        GROUP, status -> status.obstacle() == RecoveryObstacle.Kind.WAITING_FOR_VOLUMES);
    assertGroupRefuses(cluster, members);
    if (doesVolumeReturn) {
      cluster.kill(List.of(slowMember));
      volumes.attachVolume(slowMember, intactVolume);
      cluster.start(slowMember);
    } else {
      declareLostOnceAwaited(cluster, slowMember);
    }
    assertValue(client, KEY, "on three members");
    cluster.waitUntilHealthy();
  }

  /** {@code members} is C, A, B, D, E. Afterwards every process but C runs. */
  private static void crashAndRollBack(
      LocalCluster cluster, RejoinClient client, List<MemberName> members, int rolledBackCount)
      throws Exception {
    client.execute(Commands.set(KEY, "on all members"));
    Volumes volumes = cluster.getVolumes();
    for (MemberName member : members.subList(1, 1 + rolledBackCount)) {
      volumes.attachVolume(member, volumes.copyVolume(cluster.getProcess(member)));
    }
    for (MemberName member : members.subList(3, 5)) {
      cluster.getProcess(member).pause();
    }
    client.execute(Commands.set(KEY, "on three members"));
    cluster.killAll();
    cluster.start(members.subList(1, 5));
    cluster.start(cluster.getLayout().getAllWitnesses());
  }
}

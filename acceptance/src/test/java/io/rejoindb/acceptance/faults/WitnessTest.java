package io.rejoindb.acceptance.faults;

import static io.rejoindb.acceptance.faults.GroupAssertions.GROUP;
import static io.rejoindb.acceptance.faults.GroupAssertions.KEY;
import static io.rejoindb.acceptance.faults.GroupAssertions.assertGroupRefuses;
import static io.rejoindb.acceptance.faults.GroupAssertions.assertValue;
import static io.rejoindb.acceptance.faults.GroupAssertions.listLeaderFirst;
import static io.rejoindb.acceptance.fixture.Conditions.assertWithin;
import static org.assertj.core.api.Assertions.assertThat;

import io.rejoindb.acceptance.fixture.BackgroundLoad;
import io.rejoindb.acceptance.fixture.Cli;
import io.rejoindb.acceptance.fixture.Clusters;
import io.rejoindb.admin.protocol.Json;
import io.rejoindb.admin.status.ClusterStatus;
import io.rejoindb.admin.status.GroupStatus;
import io.rejoindb.client.Commands;
import io.rejoindb.client.RejoinClient;
import io.rejoindb.consensus.model.GroupId;
import io.rejoindb.consensus.model.MemberName;
import io.rejoindb.consensus.status.RecoveryObstacle;
import io.rejoindb.testbed.cluster.LocalCluster;
import io.rejoindb.testbed.cluster.Volumes;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** What a witness adds: if it is trusted, recovery without a member that never returns. */
@Execution(ExecutionMode.CONCURRENT)
class WitnessTest {
  private static final Duration RECOVERY_LIMIT = Duration.ofSeconds(10);

  @RegisterExtension final Clusters clusters = new Clusters();

  enum Damage {
    NONE,
    EMPTY,
    ROLLED_BACK
  }

  /** The lost member is the leader and the damaged one dies just before it: they know the most. */
  @ParameterizedTest(name = "{0} ms between kills, damage {1}, trusted: {2}")
  @CsvSource({
    "0, NONE, true",
    "0, EMPTY, true",
    "0, ROLLED_BACK, true",
    "700, NONE, true",
    "700, EMPTY, true",
    "700, ROLLED_BACK, true",
    "0, NONE, false",
    "0, EMPTY, false",
    "0, ROLLED_BACK, false"
  })
  void recoversWithoutAMemberThatIsGone(int killGapMillis, Damage damage, boolean isWitnessTrusted)
      throws Exception {
    LocalCluster cluster =
        isWitnessTrusted ? clusters.startGroupWithTrustedWitness() : clusters.start(1, 1);
    RejoinClient client = clusters.connect(cluster);
    BackgroundLoad load = clusters.startLoad(cluster);
    List<MemberName> members = listLeaderFirst(cluster);
    prepareDamage(cluster, members.get(1), damage);
    client.execute(Commands.set(KEY, "acknowledged"));
    List<MemberName> killOrder = new ArrayList<>(members.reversed());
    killOrder.addAll(2, cluster.getLayout().getAllWitnesses());

    for (MemberName name : killOrder) {
      cluster.getProcess(name).requestKill();
      Thread.sleep(killGapMillis);
    }
    cluster.killAll();
    cluster.start(killOrder.subList(0, killOrder.size() - 1));
    cluster.waitUntilVolumesOpen();
    if (!isWitnessTrusted) {
      declareLostOnceAwaited(cluster, members.getFirst());
    }
    if (damage == Damage.EMPTY) {
      // A trusted witness stands in for only one of the two members.
      cluster.waitUntil(
          GROUP, status -> status.obstacle() == RecoveryObstacle.Kind.WAITING_FOR_VOLUMES);
      assertGroupRefuses(cluster, members.subList(1, 5));
      Cli.assertSucceeds(
          "declare-lost", "--config=" + cluster.getConfig().getFile(), members.get(1).value());
    }
    Instant startTime = Instant.now();

    assertValue(client, KEY, "acknowledged");
    assertThat(Duration.between(startTime, Instant.now())).isLessThan(RECOVERY_LIMIT);
    load.verify();
  }

  @Test
  void writesContinueWhenAnyTwoOfSixFail() throws Exception {
    LocalCluster cluster = clusters.start(1, 1);
    RejoinClient client = clusters.connect(cluster);
    BackgroundLoad load = clusters.startLoad(cluster);
    List<MemberName> names = cluster.getLocalNames();
    long expectedCount = 0;

    for (int first = 0; first < names.size(); first++) {
      for (int second = first + 1; second < names.size(); second++) {
        List<MemberName> failed = List.of(names.get(first), names.get(second));
        cluster.kill(failed);
        long expected = ++expectedCount;
        assertWithin(
            Duration.ofMillis(300),
            () -> assertThat(client.execute(Commands.increment(KEY, 1))).isEqualTo(expected));
        cluster.start(failed);
        cluster.waitUntilHealthy();
      }
    }

    assertThat(expectedCount).isEqualTo(15);
    load.verify();
  }

  @Test
  void groupsServeAndRecoverWithEveryWitnessDown() throws Exception {
    LocalCluster cluster = clusters.start(2, 1);
    RejoinClient client = clusters.connect(cluster);
    BackgroundLoad load = clusters.startLoad(cluster);
    List<MemberName> witnesses = cluster.getLayout().getAllWitnesses();
    List<MemberName> dataMembers = new ArrayList<>(cluster.getLocalNames());
    dataMembers.removeAll(witnesses);
    List<String> keysOfBothGroups = List.of(KEY, "a");

    cluster.kill(witnesses);
    keysOfBothGroups.forEach(key -> client.execute(Commands.set(key, "without a witness")));
    cluster.killAll();
    cluster.start(dataMembers);

    keysOfBothGroups.forEach(key -> assertValue(client, key, "without a witness"));
    cluster.start(witnesses);
    cluster.waitUntilHealthy();
    load.verify();
  }

  @Test
  void oneDeclarationClearsEveryGroupThatLostTwoMembers() throws Exception {
    LocalCluster cluster = clusters.start(2, 1);
    BackgroundLoad load = clusters.startLoad(cluster);
    Path configFile = cluster.getConfig().getFile();
    List<MemberName> lost =
        Stream.of("orders-0-0", "orders-0-3", "orders-1-1", "orders-1-2")
            .map(MemberName::new)
            .toList();
    cluster.killAll();
    cluster.start(cluster.getLocalNames().stream().filter(name -> !lost.contains(name)).toList());
    for (GroupId group : cluster.getLayout().getGroups()) {
      cluster.waitUntil(
          group,
          status -> status.waitingFor().size() == 2 && lost.containsAll(status.waitingFor()));
    }
    assertGroupRefuses(cluster, List.of(new MemberName("orders-0-1")));

    ClusterStatus status =
        Json.parse(
            Cli.run("status", "--config", configFile, "--json").output(), ClusterStatus.class);
    assertThat(status.availableGroupCount()).isZero();
    assertThat(status.groups())
        .flatMap(GroupStatus::waitingFor)
        .containsExactlyInAnyOrderElementsOf(lost);
    Cli.Result declaration =
        Cli.run(
            Stream.concat(Stream.of("declare-lost", "--config", configFile), lost.stream())
                .toArray());

    assertThat(declaration.exitCode()).as(declaration.toString()).isZero();
    cluster.getLayout().getGroups().forEach(cluster::waitForLeader);
    load.verify();
  }

  /** Asserts that the group waits for {@code lost} alone, and then declares it lost. */
  static void declareLostOnceAwaited(LocalCluster cluster, MemberName lost) throws Exception {
    cluster.waitUntil(GROUP, status -> status.waitingFor().equals(List.of(lost)));
    assertGroupRefuses(
        cluster,
        cluster.getLayout().getMembers(GROUP).stream().filter(name -> !name.equals(lost)).toList());
    Cli.Result declaration =
        Cli.run("declare-lost", "--config", cluster.getConfig().getFile(), lost);
    assertThat(declaration.exitCode()).as(declaration.toString()).isZero();
  }

  private static void prepareDamage(LocalCluster cluster, MemberName member, Damage damage)
      throws Exception {
    Volumes volumes = cluster.getVolumes();
    volumes.attachVolume(
        member,
        switch (damage) {
          case NONE -> volumes.getVolume(member);
          case EMPTY -> volumes.createEmptyVolume(member);
          case ROLLED_BACK -> volumes.copyVolume(cluster.getProcess(member));
        });
  }
}

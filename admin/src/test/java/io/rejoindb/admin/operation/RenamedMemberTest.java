package io.rejoindb.admin.operation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.rejoindb.admin.AdminException;
import io.rejoindb.admin.FakeCluster;
import io.rejoindb.admin.FakeProcess;
import io.rejoindb.admin.protocol.ProcessStatus;
import io.rejoindb.consensus.model.GroupId;
import io.rejoindb.consensus.model.MemberKind;
import io.rejoindb.consensus.model.MemberName;
import io.rejoindb.consensus.model.Role;
import io.rejoindb.consensus.model.Seat;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Commands that need a group's current names while no answer contains its membership. */
class RenamedMemberTest {
  private static final GroupId GROUP = new GroupId(0);
  private static final MemberName NEW_NAME = new MemberName("orders-0-7");

  @TempDir Path directory;
  private FakeCluster cluster;

  @BeforeEach
  void createCluster() throws IOException {
    cluster = FakeCluster.createHealthy(directory, 1);
  }

  @Test
  void rollingRestartIncludesTheNewNameOfAGroupThatIsUnreachableAtFirst() {
    replaceMember(2);
    setRunning(false);

    RollingRestart.Result result = runRestart(Duration.ofMinutes(1), _ -> setRunning(true));

    assertThat(result.restarted()).hasSize(6).contains(NEW_NAME);
  }

  @Test
  void rollingRestartIncludesAMemberThatGetsItsSeatDuringTheRun() {
    RollingRestart.Result result =
        runRestart(
            Duration.ofMinutes(1),
            line -> {
              if (line.startsWith("Restarted orders-0-1")) {
                replaceMember(2);
              }
            });

    assertThat(result.restarted()).hasSize(6).contains(NEW_NAME);
  }

  @Test
  void rollingRestartReportsAGroupThatStaysUnreachable() {
    setRunning(false);

    RollingRestart.Result result = runRestart(Duration.ZERO, _ -> {});

    assertThat(result.restarted()).isEmpty();
    assertThat(result.failures()).singleElement().asString().contains("timed out");
  }

  @Test
  void waitsForTheHostMembersOfAnUnreachableGroupWhoseAddressFileMayBeOutdated() {
    cluster.readAddresses().put(NEW_NAME, replaceMember(2).address);
    setRunning(false);
    assertThatThrownBy(this::findHostMembers).hasMessageContaining("a leader of group 0");

    setRunning(true);
    assertThat(findHostMembers()).containsExactly(NEW_NAME);
  }

  @Test
  void waitsForAHostMembersGroupThatBecomesUnreachableDuringTheMoveOfItsLeader() {
    replaceMember(2);
    cluster.setLeader(GROUP, NEW_NAME);

    assertThatThrownBy(() -> findHostMembers(_ -> setRunning(false)))
        .hasMessageContaining("a leader of group 0");
  }

  @Test
  void returnsTheHostMembersOnlyIfNoneOfThemLeads() {
    replaceMember(2);
    cluster.setLeader(GROUP, NEW_NAME);
    assertThatThrownBy(this::findHostMembers).hasMessageContaining("the leaders to leave");

    assertThat(findHostMembers(_ -> cluster.setLeader(GROUP, new MemberName("orders-0-0"))))
        .containsExactly(NEW_NAME);
  }

  @Test
  void waitsForTheHostMembersOfAnUnreachableGroupThatHasNoAddressFile() {
    cluster.hasAddressFile = false;
    replaceMember(2);
    setRunning(false);
    assertThatThrownBy(this::findHostMembers).hasMessageContaining("a leader of group 0");

    setRunning(true);
    assertThat(findHostMembers()).containsExactly(NEW_NAME);
  }

  @Test
  @ExpectedToFail(
      value = "A group without a leader may have a member on the machine",
      withExceptions = AdminException.class)
  void findsTheHostMembersWhileAGroupOnOtherMachinesHasNoLeader() throws IOException {
    cluster = FakeCluster.createHealthy(directory.resolve("two-groups"), 2);
    replaceMember(2);
    cluster.loseQuorum(new GroupId(1), "orders-1-0");

    assertThat(findHostMembers()).containsExactly(NEW_NAME);
  }

  @Test
  void findsARenamedGroupWhoseWitnessHasRefusedItsVolume() {
    for (int index = 0; index < 5; index++) {
      replaceMember(index);
      cluster.stopProcess("orders-0-" + index);
    }
    cluster.setLeader(GROUP, NEW_NAME);
    FakeProcess witness = getProcess(new MemberName("orders-witness-0"));
    witness.wipe();
    witness.state = ProcessStatus.State.REFUSED;

    assertThat(cluster.client.getGroupStatus(GROUP).available()).isTrue();
  }

  /** Gives the seat of member {@code index} to member {@code index + 5}. */
  private FakeProcess replaceMember(int index) {
    FakeProcess successor = cluster.startUnlistedProcess(new MemberName("orders-0-" + (index + 5)));
    FakeProcess leader = cluster.getProcess("orders-0-0");
    leader.membership =
        leader.membership.replaceSeat(
            new MemberName("orders-0-" + index),
            Seat.createAbsent(successor.name, MemberKind.DATA));
    cluster.admit(GROUP, successor.name, Role.VOTER);
    return successor;
  }

  private void setRunning(boolean isRunning) {
    cluster.getProcesses(GROUP).forEach(process -> process.running = isRunning);
  }

  private FakeProcess getProcess(MemberName name) {
    return cluster.getProcesses(GROUP).stream()
        .filter(process -> process.name.equals(name))
        .findFirst()
        .orElseThrow();
  }

  private Set<MemberName> findHostMembers() {
    return findHostMembers(_ -> {});
  }

  private Set<MemberName> findHostMembers(Consumer<Set<MemberName>> onChange) {
    return HostMemberFinder.findHostMembers(
        cluster.client,
        cluster.getProcess(NEW_NAME.value()).address::equals,
        FakeCluster.createPoller(Duration.ZERO),
        onChange);
  }

  private RollingRestart.Result runRestart(Duration timeout, Consumer<String> progress) {
    RollingRestart.Hook hook =
        member -> {
          getProcess(member.name()).restart();
          cluster.admit(GROUP, member.name(), Role.VOTER);
        };
    return new RollingRestart(cluster.client, hook, timeout, progress)
        .run(List.of(GROUP), _ -> true, 1);
  }
}

package io.rejoindb.admin.operation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.rejoindb.admin.FakeCluster;
import io.rejoindb.admin.FakeProcess;
import io.rejoindb.admin.Poller;
import io.rejoindb.admin.protocol.SlotUsageReport;
import io.rejoindb.config.ClusterLayout;
import io.rejoindb.consensus.model.GroupId;
import io.rejoindb.consensus.model.MemberKind;
import io.rejoindb.consensus.model.MemberName;
import io.rejoindb.consensus.model.Role;
import io.rejoindb.consensus.model.Seat;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;

class MemberReplacerTest {
  private static final GroupId GROUP = new GroupId(0);
  private static final MemberName OLD_NAME = new MemberName("orders-0-2");
  private static final MemberName NEW_NAME = new MemberName("orders-0-5");

  @TempDir Path directory;

  @Test
  void findsANewProcessThroughTheAddressTemplate() throws IOException {
    FakeCluster cluster = FakeCluster.createHealthy(directory, 1);
    cluster.startUnlistedProcess(NEW_NAME);
    cluster.getProcesses(GROUP).forEach(process -> process.addedMembers = List.of(NEW_NAME));

    new MemberReplacer(cluster.client)
        .replaceMember(OLD_NAME, NEW_NAME, FakeCluster.createPoller(Duration.ofSeconds(20)));

    assertThat(cluster.client.getGroupStatus(GROUP).isProvenVoter(NEW_NAME)).isTrue();
  }

  @Test
  void suggestsDeclareLostWhileARecoveryWaitsForTheOldMember() throws IOException {
    FakeCluster cluster = FakeCluster.createHealthy(directory, 1);
    cluster.loseQuorum(GROUP, OLD_NAME.value());
    MemberReplacer replacer = new MemberReplacer(cluster.client);
    Poller poller = FakeCluster.createPoller(Duration.ZERO);

    assertThatThrownBy(() -> replacer.replaceMember(OLD_NAME, NEW_NAME, poller))
        .hasMessageContaining("Only if the volume is gone for good, use declare-lost");
  }

  @Test
  void waitsUntilTheMembersOfASingleGroupListTheNewName() throws IOException {
    FakeCluster cluster = FakeCluster.createHealthy(directory, 1);
    cluster.startUnlistedProcess(NEW_NAME);
    cluster.getProcesses(GROUP).forEach(process -> process.addedMembers = List.of(NEW_NAME));

    assertReplacementWaitsForAddressFiles(cluster, OLD_NAME, NEW_NAME);
  }

  @Test
  void waitsUntilTheMembersOfASingleGroupListAReturningInitialName() throws IOException {
    FakeCluster cluster = FakeCluster.createHealthy(directory, 1);
    cluster.startUnlistedProcess(NEW_NAME);
    cluster.getProcesses(GROUP).forEach(process -> process.addedMembers = List.of(NEW_NAME));
    new MemberReplacer(cluster.client)
        .replaceMember(OLD_NAME, NEW_NAME, FakeCluster.createPoller(Duration.ofSeconds(20)));
    cluster.getProcess(OLD_NAME.value()).wipe();
    cluster.sentActions.clear();

    assertReplacementWaitsForAddressFiles(cluster, NEW_NAME, OLD_NAME);
  }

  private static void assertReplacementWaitsForAddressFiles(
      FakeCluster cluster, MemberName predecessor, MemberName successor) {
    for (FakeProcess process : cluster.getProcesses(GROUP)) {
      process.addedMembers = process.name.equals(predecessor) ? List.of() : List.of(successor);
    }
    FakeProcess outdated = cluster.getProcess("orders-0-3");
    outdated.addedMembers = List.of();
    MemberReplacer replacer = new MemberReplacer(cluster.client);

    assertThatThrownBy(() ->
            replacer.replaceMember(predecessor, successor, FakeCluster.createPoller(Duration.ZERO)))
        .hasMessageContaining("the address files of orders-0-3 to list " + successor);
    assertThat(cluster.sentActions).isEmpty();

    outdated.addedMembers = List.of(successor);
    replacer.replaceMember(
        predecessor, successor, FakeCluster.createPoller(Duration.ofSeconds(20)));

    assertThat(cluster.client.getGroupStatus(GROUP).isProvenVoter(successor)).isTrue();
  }

  @Test
  void aRepeatedCommandSucceedsOnlyWithTheReplacedName() throws IOException {
    FakeCluster cluster = FakeCluster.createHealthy(directory, 1);
    cluster.startUnlistedProcess(NEW_NAME);
    cluster.getProcesses(GROUP).forEach(process -> process.addedMembers = List.of(NEW_NAME));
    MemberReplacer replacer = new MemberReplacer(cluster.client);
    Poller poller = FakeCluster.createPoller(Duration.ofSeconds(20));

    assertThatThrownBy(() -> replacer.replaceMember(NEW_NAME, OLD_NAME, poller))
        .as("with swapped names")
        .hasMessageContaining("orders-0-5 is not a member");
    replacer.replaceMember(OLD_NAME, NEW_NAME, poller);
    replacer.replaceMember(OLD_NAME, NEW_NAME, poller);

    assertThatThrownBy(
            () -> replacer.replaceMember(new MemberName("orders-0-22"), NEW_NAME, poller))
        .hasMessageContaining("orders-0-22 is not a member");
    assertThatThrownBy(() -> replacer.replaceMember(OLD_NAME, new MemberName("orders-0-1"), poller))
        .hasMessageContaining("orders-0-2 is not a member");
  }

  @Test
  void refusesSwappedNamesIfTheMemberIsAnEarlierReplacement() throws IOException {
    FakeCluster cluster = FakeCluster.createHealthy(directory, 2);
    MemberName nextName = new MemberName("orders-0-6");
    cluster.startUnlistedProcess(NEW_NAME);
    cluster.getProcesses(GROUP).forEach(process -> process.addedMembers = List.of(NEW_NAME));
    MemberReplacer replacer = new MemberReplacer(cluster.client);
    Poller poller = FakeCluster.createPoller(Duration.ofSeconds(20));
    replacer.replaceMember(OLD_NAME, NEW_NAME, poller);
    cluster.startUnlistedProcess(nextName);

    assertThatThrownBy(() -> replacer.replaceMember(nextName, NEW_NAME, poller))
        .hasMessageContaining("orders-0-6 is not a member");
  }

  @Test
  void observesAnAbsentSeatThroughTheAddressTemplate() throws IOException {
    FakeCluster cluster = FakeCluster.createHealthy(directory, 1);
    FakeProcess replacement = cluster.startUnlistedProcess(NEW_NAME);
    FakeProcess leader = cluster.getProcess("orders-0-0");
    leader.membership =
        leader.membership.replaceSeat(OLD_NAME, Seat.createAbsent(NEW_NAME, MemberKind.DATA));

    assertThat(cluster.client.observeGroup(GROUP).getObservation(NEW_NAME).address())
        .isEqualTo(replacement.address);
  }

  @Test
  void findsARenamedGroupThroughAProcessWithAnInitialName() throws IOException {
    assertThat(createRenamedGroup(3, 1).client.getGroupStatus(GROUP).available()).isTrue();
  }

  @Test
  void findsARenamedGroupThroughTheAddressTemplateAlone() throws IOException {
    FakeCluster cluster = createRenamedGroup(3, 1);

    cluster.config.getLayout().getMembers(GROUP).forEach(name -> cluster.stopProcess(name.value()));

    assertThat(cluster.client.getGroupStatus(GROUP).available()).isTrue();
  }

  @Test
  void findsAGroupWithHighMemberIndexesThroughAnotherGroup() throws IOException {
    FakeCluster cluster = createRenamedGroup(9, 2);
    cluster.hasAddressFile = false;
    cluster.slotUsage = new SlotUsageReport(2, List.of(), List.of(new MemberName("orders-0-9")));

    cluster.config.getLayout().getMembers(GROUP).forEach(name -> cluster.stopProcess(name.value()));

    assertThat(cluster.client.getGroupStatus(GROUP).available()).isTrue();
    assertThat(cluster.client.observeGroups(cluster.config.getLayout().getGroups()))
        .allMatch(view -> view.findLeader().isPresent());
  }

  @Test
  @ExpectedToFail(
      value = "Only the member indexes below three times the group size are tried",
      withExceptions = AssertionError.class)
  void findsAGroupWithHighMemberIndexesThroughTheAddressTemplateAlone() throws IOException {
    FakeCluster cluster = createRenamedGroup(9, 1);

    cluster.config.getLayout().getMembers(GROUP).forEach(name -> cluster.stopProcess(name.value()));

    assertThat(cluster.client.getGroupStatus(GROUP).available()).isTrue();
  }

  /** Gives every seat to a name that only the template resolves. The former members still run. */
  private FakeCluster createRenamedGroup(int firstIndex, int groupCount) throws IOException {
    FakeCluster cluster =
        FakeCluster.createHealthy(directory, new ClusterLayout("orders", groupCount, 3, 0));
    FakeProcess leader = cluster.getProcess("orders-0-0");
    for (int index = 0; index < 3; index++) {
      MemberName newName = new MemberName("orders-0-" + (firstIndex + index));
      cluster.startUnlistedProcess(newName);
      leader.membership =
          leader.membership.replaceSeat(
              new MemberName("orders-0-" + index), Seat.createAbsent(newName, MemberKind.DATA));
      cluster.admit(GROUP, newName, Role.VOTER);
    }
    cluster.setLeader(GROUP, new MemberName("orders-0-" + (firstIndex + 2)));
    return cluster;
  }
}

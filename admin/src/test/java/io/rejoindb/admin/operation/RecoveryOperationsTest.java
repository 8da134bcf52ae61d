package io.rejoindb.admin.operation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.rejoindb.admin.FakeCluster;
import io.rejoindb.admin.protocol.AdminAction;
import io.rejoindb.admin.protocol.ProcessStatus.SetAsideLog;
import io.rejoindb.admin.status.GroupView;
import io.rejoindb.admin.status.StatusFailure;
import io.rejoindb.consensus.model.GenerationId;
import io.rejoindb.consensus.model.GroupId;
import io.rejoindb.consensus.model.LogPosition;
import io.rejoindb.consensus.model.MemberKind;
import io.rejoindb.consensus.model.MemberName;
import io.rejoindb.consensus.model.Membership;
import io.rejoindb.consensus.model.Seat;
import io.rejoindb.consensus.status.RecoveryObstacle;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RecoveryOperationsTest {
  private static final GroupId GROUP = new GroupId(0);

  @TempDir Path directory;
  private FakeCluster cluster;

  @BeforeEach
  void createClusterWithTwoWaitingGroups() throws IOException {
    cluster = FakeCluster.createHealthy(directory, 3);
    cluster.loseQuorum(GROUP, "orders-0-2");
    cluster.loseQuorum(new GroupId(1), "orders-1-4");
  }

  @Test
  void declaresMembersOfSeveralGroupsLostOnEveryRunningMember() {
    assertThat(declareLost("orders-0-2", "orders-1-4"))
        .hasSize(2)
        .allMatch(LossDeclarer.Outcome::succeeded);

    GenerationId expectedGeneration = cluster.getProcess("orders-0-2").generations.getFirst();
    assertThat(cluster.sentActions)
        .filteredOn(sent -> sent.group().equals(GROUP))
        .hasSize(5)
        .allMatch(sent ->
            ((AdminAction.DeclareLost) sent.action()).generation().id().equals(expectedGeneration));
  }

  @Test
  void doesNotDeclareARunningMemberLost() {
    assertThat(declareLost("orders-0-1")).singleElement().matches(outcome -> !outcome.succeeded());
    assertThat(cluster.sentActions).isEmpty();
  }

  @Test
  void declaresNobodyLostIfOneNameIsMistyped() {
    assertThatThrownBy(() -> declareLost("orders-0-2", "order-1-4"))
        .hasMessageContaining("order-1-4 is not a data member");
    assertThat(cluster.sentActions).isEmpty();
  }

  @Test
  void failsIfFewerThanAMajorityHoldTheDeclaration() {
    cluster.getProcess("orders-0-0").running = false;
    cluster.getProcess("orders-0-1").running = false;

    assertThat(declareLost("orders-0-2").getFirst().detail())
        .contains("2 replicas accepted the declaration, but 3 must");
  }

  @Test
  void forcesRecoveryFromTheMostUpToDateLog() {
    cluster.getProcess("orders-0-3").lastIndex++;

    createForcedRecovery().recoverGroups(List.of(GROUP), Duration.ofSeconds(30), _ -> {});

    assertThat(cluster.sentActions)
        .extracting(sent -> sent.target().value())
        .containsExactly("orders-0-3");
  }

  @Test
  void forcesNoRecoveryFromAMemberWhoseLogEndsBeforeItsSeat() {
    var newMember = cluster.getProcess("orders-0-3");
    newMember.lastIndex += 2;
    newMember.membership =
        newMember.membership.replaceSeat(
            new MemberName("orders-0-3"),
            Seat.createAbsent(new MemberName("orders-0-9"), MemberKind.DATA));
    cluster.getProcess("orders-0-4").lastIndex++;

    createForcedRecovery("orders-0-9")
        .recoverGroups(List.of(GROUP), Duration.ofSeconds(30), _ -> {});

    assertThat(cluster.sentActions.getFirst().target().value()).isEqualTo("orders-0-4");
  }

  @Test
  void namesTheOnlyLogIfItEndsBeforeItsSeat() {
    var newMember = cluster.getProcess("orders-0-3");
    newMember.membership =
        newMember.membership.replaceSeat(
            new MemberName("orders-0-3"),
            Seat.createAbsent(new MemberName("orders-0-9"), MemberKind.DATA));
    List.of(0, 1, 2, 4).forEach(index -> cluster.stopProcess("orders-0-" + index));

    assertThatThrownBy(() ->
            createForcedRecovery("orders-0-0", "orders-0-1", "orders-0-4", "orders-0-9")
                .recoverGroups(List.of(GROUP), Duration.ofSeconds(30), _ -> {}))
        .hasMessageContaining("the log of orders-0-3 ends before replace-member added it");
  }

  @Test
  void forcesNoRecoveryWithoutTheLogOfAMemberThatRejectsTheRequest() {
    cluster.getProcess("orders-0-3").failureKind = StatusFailure.Kind.REJECTED;

    assertThatThrownBy(() ->
            createForcedRecovery().recoverGroups(List.of(GROUP), Duration.ofSeconds(30), _ -> {}))
        .hasMessageContaining("orders-0-3 is running and may have the best log");
    assertThat(cluster.sentActions).isEmpty();
  }

  @Test
  void namesTheSetAsideDataOfAGroupWithoutALog() {
    ForcedRecovery recovery = createForcedRecovery();
    for (var process : cluster.getProcesses(GROUP)) {
      process.wipe();
      process.obstacle = new RecoveryObstacle(RecoveryObstacle.Kind.NO_MEMBERSHIP, List.of(), "");
    }
    cluster.getProcess("orders-0-1").corruptLog = new SetAsideLog(null, null, false, null);
    String expected = "set-aside-N on the volume of orders-0-1";

    var status = cluster.client.getGroupStatus(GROUP);

    assertThat(status.reason()).contains(expected);
    assertThat(status.advice()).doesNotContain("init");
    assertThat(status.members().get(1).reason()).contains("set-aside-N");
    assertThatThrownBy(() -> recovery.recoverGroups(List.of(GROUP), Duration.ZERO, _ -> {}))
        .hasMessageContaining(expected);
  }

  @Test
  void refusesACorruptLogOfUnknownLengthUnlessTheSourceHasReadmittedItsMember() {
    var member = cluster.getProcess("orders-0-1");
    member.corruptLog = new SetAsideLog(member.history.id(), null, false, null);
    var source = cluster.getProcess("orders-0-3");
    source.lastIndex++;
    Membership readmitted = source.membership;
    source.membership =
        readmitted.replaceSeat(member.name, Seat.createAbsent(member.name, MemberKind.DATA));
    ForcedRecovery recovery = createForcedRecovery();

    assertThatThrownBy(() -> recovery.recoverGroups(List.of(GROUP), Duration.ZERO, _ -> {}))
        .hasMessageContaining("orders-0-1 has set corrupt data aside, which may have a later log");

    source.membership = readmitted;
    assertThat(recovery.recoverGroups(List.of(GROUP), Duration.ofSeconds(30), _ -> {})).hasSize(1);
  }

  @Test
  void restoresTheLaterSetAsideLogOfAMemberWhoseRebuildWasInterrupted() {
    var member = cluster.getProcess("orders-0-1");
    var position =
        cluster.client.observeGroup(GROUP).getResponders().getFirst().report().lastPosition();
    member.corruptLog = new SetAsideLog(member.history.id(), position, true, null);
    assertThat(findRestorableLogHolder()).isEmpty();

    cluster.getProcesses(GROUP).forEach(process -> process.lastIndex--);
    assertThat(findRestorableLogHolder()).contains(member.name);
  }

  @Test
  void considersTheLaterLogThatWasSetAsideBeforeASecondCorruption() {
    var member = cluster.getProcess("orders-0-1");
    var historyId = member.history.id();
    var position =
        cluster.client.observeGroup(GROUP).getResponders().getFirst().report().lastPosition();
    cluster.getProcesses(GROUP).forEach(process -> process.lastIndex--);

    member.corruptLog =
        new SetAsideLog(
            historyId, LogPosition.ZERO, false, new SetAsideLog(historyId, position, true, null));
    assertThat(findRestorableLogHolder()).contains(member.name);

    member.corruptLog =
        new SetAsideLog(
            historyId, LogPosition.ZERO, false, new SetAsideLog(historyId, position, false, null));
    assertThatThrownBy(
            () -> createForcedRecovery().recoverGroups(List.of(GROUP), Duration.ZERO, _ -> {}))
        .hasMessageContaining("with a later log up to index " + position.index());
  }

  private Optional<MemberName> findRestorableLogHolder() {
    GroupView view = cluster.client.observeGroup(GROUP);
    return new ForcedRecoveryCheck(view, Set.of())
        .findRestorableLogHolder(view.getResponders().getFirst())
        .map(GroupView.Responder::name);
  }

  @Test
  void namesTheMembersWhoseLogsAForcedRecoveryDidNotCompare() {
    assertThat(
            createForcedRecovery()
                .recoverGroups(List.of(GROUP), Duration.ofSeconds(30), _ -> {})
                .getFirst()
                .detail())
        .contains("[orders-0-2] reported no log");
  }

  @Test
  void reportsTheLossOfEarlierGroupsIfALaterForcedRecoveryFails() {
    cluster.acceptsAction = sent -> sent.group().equals(GROUP);
    ForcedRecovery recovery = createForcedRecovery();

    assertThatThrownBy(
            () -> recovery.recoverGroups(List.of(GROUP, new GroupId(1)), Duration.ZERO, _ -> {}))
        .hasMessageContainingAll("scripted rejection", "Group 0 serves a new history");
  }

  @Test
  void leavesServingAndMerelyWaitingGroupsAlone() {
    ForcedRecovery recovery = new ForcedRecovery(cluster.client, Set.of());

    assertThat(recovery.findEligibleGroups()).isEmpty();
    assertThat(
            recovery
                .recoverGroups(List.of(new GroupId(2)), Duration.ZERO, _ -> {})
                .getFirst()
                .detail())
        .contains("nothing was changed");
    assertThat(cluster.sentActions).isEmpty();
  }

  /** Makes both waiting groups lack writes, and names their stopped members and {@code others}. */
  private ForcedRecovery createForcedRecovery(String... others) {
    var obstacle = new RecoveryObstacle(RecoveryObstacle.Kind.BEHIND_WATERMARK, List.of(), "");
    for (GroupId group : List.of(GROUP, new GroupId(1))) {
      cluster.getProcesses(group).forEach(process -> process.obstacle = obstacle);
    }
    return new ForcedRecovery(
        cluster.client,
        Stream.concat(Stream.of("orders-0-2", "orders-1-4"), Stream.of(others))
            .map(MemberName::new)
            .collect(Collectors.toSet()));
  }

  private List<LossDeclarer.Outcome> declareLost(String... names) {
    return new LossDeclarer(cluster.client)
        .declareLost(Stream.of(names).map(MemberName::new).toList());
  }
}

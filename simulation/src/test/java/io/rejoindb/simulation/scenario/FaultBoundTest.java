package io.rejoindb.simulation.scenario;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.rejoindb.consensus.model.LogEntry;
import io.rejoindb.consensus.model.LogPosition;
import io.rejoindb.consensus.model.MembershipEntry;
import io.rejoindb.consensus.model.Role;
import io.rejoindb.consensus.status.ReplicaEvent;
import io.rejoindb.simulation.control.Group;
import io.rejoindb.simulation.host.CoreHost;
import io.rejoindb.simulation.host.ExitCause;
import io.rejoindb.simulation.host.Member;
import io.rejoindb.simulation.host.ReplicaProcess;
import io.rejoindb.simulation.invariant.BeyondFaultBound;
import io.rejoindb.simulation.invariant.Checkers;
import io.rejoindb.simulation.kernel.Environment;
import io.rejoindb.simulation.kernel.EventLoop;
import io.rejoindb.simulation.kernel.Trace;
import io.rejoindb.simulation.kernel.Violation;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The accounting of "damaged" and "repaired", on which the meaning of a passed seed rests. */
class FaultBoundTest {
  private final Group group =
      Group.create(
          Environment.create(0, Trace.Output.NONE),
          new Group.Shape(5, 0),
          Scenario.SETTINGS,
          Checkers.Scope.ALL);
  private final Script script = new Script(group);

  @BeforeEach
  void createGroup() {
    script.createGroup("A");
  }

  @Test
  void restartsOnOwnVolumesAreNotDamage() {
    script.cutPower("ABCDE");
    script.restart("ABCDE");

    assertThat(listDamagedNames()).isEmpty();
  }

  @Test
  void intactVolumesOnWrongMembersAreNotDamage() {
    script.cutPower("ABCDE");
    script.startSwapped(script.getVolumes("AB"));
    script.startDonor(script.getVolumes("C"), EventLoop.MILLISECOND);
    script.startOnVolumeOfOtherGroup("C");
    script.settle();

    assertThat(listDamagedNames()).isEmpty();
  }

  @Test
  void copyOnWrongMemberDamagesItsOwnerOnceThatRefusesAVolume() {
    script.startDonor(script.copyVolumes("E"), EventLoop.MILLISECOND);
    script.settle();
    assertThat(listDamagedNames()).isEmpty();

    script.startOnVolumeOfOtherGroup("E");
    script.settle();

    assertThat(listDamagedNames()).containsExactly("E");
  }

  @Test
  void rolledBackMemberIsDamagedUntilItVotesAgain() {
    var backup = script.copyVolumes("E");
    script.cutPower("E");
    script.dropEntriesTo("E");
    script.startOn(backup);
    script.requireRole("E", Role.LEARNER);
    script.requireWrite();
    assertThat(listDamagedNames()).containsExactly("E");

    script.requireConvergence();
    script.settle();
    assertThat(listDamagedNames()).isEmpty();
  }

  @Test
  void cloneThatWasNeverAdmittedPreventsRepair() {
    script.startOn(script.copyVolumes("E"));
    List<ReplicaProcess> clone = script.listProcesses("E");
    script.partition(clone);
    script.requireWrite();
    script.settle();
    assertThat(listDamagedNames()).containsExactly("E");

    clone.getFirst().crash(ExitCause.KILLED);
    script.requireWrite();
    script.settle();
    assertThat(listDamagedNames()).isEmpty();
  }

  @Test
  void zombieThatRecoveryDidNotPreparePreventsRepair() {
    script.partition("E");
    script.startOn(script.copyVolumes("E"));
    script.cutPower("ABCD");
    script.restart("ABCD");
    script.requireWrite();
    script.requireWrite();
    script.settle();

    assertThat(listDamagedNames()).containsExactly("E");
  }

  @Test
  void recoveryWithDamagedMajorityEndsRun() {
    var backups = script.copyVolumes("ABC");
    script.cutPower("ABCDE");
    script.startOn(backups);
    script.restart("DE");

    assertThatThrownBy(script::requireWrite).isInstanceOf(BeyondFaultBound.class);
  }

  @Test
  void volumeIsNotIntactAfterItsVoterSetTheDataAside() {
    script.partition("E");
    script.listProcesses("E").getFirst().handleCorruption();
    script.settle();
    script.cutPower("E");
    script.requireWrite();
    script.restart("E");

    assertThat(listDamagedNames()).containsExactly("E");
  }

  @Test
  void powerCutBeforeForcedHistoryCommitsIsNotNewDamage() {
    script.cutPower("ABCDE");
    script.restart("AB");
    script.startEmpty("CDE");
    script.settle();
    group.operator().forceRecover();
    script.requireEvent(ReplicaEvent.Kind.RECOVERY_MEMBERSHIP_APPENDED);
    script.dropEntriesTo("BCDE");
    script.settle();
    script.cutPower("ABCDE");
    script.heal();
    script.restart("ABCDE");

    assertThatCode(script::requireWrite).doesNotThrowAnyException();
  }

  /** A and B are the only damaged members, so the write on A, B and E must survive. */
  @Test
  void declarationOfLiveVoterEndsWithItsHolders() {
    Member declared = group.scheduler().listMembers().getLast();
    script.dropMessages((sender, recipient, _) ->
        (sender.name().value() + recipient.name()).matches("E[BCD]|[BCD]E"));
    group.environment().loop().runFor(3 * EventLoop.SECOND);
    group.operator().declareLost(declared, member -> !member.toString().equals("A"));
    assertThat(listDamagedNames()).containsExactly("E");
    script.requireWrite();
    script.settle();
    assertThat(listDamagedNames()).isEmpty();

    var backups = script.copyVolumes("AB");
    script.cutPower("CD");
    script.requireWrite();
    script.cutPower("ABE");
    script.startOn(backups);
    script.restart("CD");

    script.requireRefusal();
    script.heal();
    script.restart("E");
    script.requireConvergence();
  }

  /**
   * The others cannot tell a dead A and restarted D and E from this, so it must count as damage.
   */
  @Test
  void recoveryThatUsesDeclarationOfServingLeaderEndsRun() {
    List<ReplicaProcess> servingSide = script.listProcesses("ADE");
    script.partition(servingSide);
    script.startOn(script.copyVolumes("DE"));
    group.environment().loop().runFor(3 * EventLoop.SECOND);
    group.operator().declareLost(servingSide.getFirst().getMember(), _ -> true);
    // With the disks of the other side hung, A is repaired before any recovery.
    script.setDisksHung("BCDE", true);
    script.requireWrite();
    script.settle();
    assertThat(listDamagedNames()).containsExactly("D", "E");

    script.setDisksHung("BCDE", false);

    assertThatThrownBy(() -> script.requireEvent(ReplicaEvent.Kind.RECOVERY_MEMBERSHIP_APPENDED))
        .isInstanceOf(BeyondFaultBound.class);
    assertThat(listDamagedNames()).containsExactly("A", "D", "E");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void declarationIsNoExcuseOnceItsHolderHasHeardTheMember(boolean isMemberHeard) {
    Member declared = group.scheduler().listMembers().getLast();
    script.dropMessages(
        (sender, recipient, _) -> (sender.name().value() + recipient.name()).matches("EB|BE"));
    group.environment().loop().runFor(3 * EventLoop.SECOND);
    group.operator().declareLost(declared, member -> member.toString().equals("B"));
    if (isMemberHeard) {
      script.heal();
    }
    script.requireWrite();
    group.environment().loop().runFor(3 * EventLoop.SECOND);
    assertThat(listDamagedNames()).isEmpty();

    group
        .checkers()
        .faultBound()
        .onReplicaEvent(
            script.listProcesses("B").getFirst().getCore(),
            new ReplicaEvent(ReplicaEvent.Kind.RECOVERY_USED_DECLARATION, declared.name(), ""));

    assertThat(listDamagedNames()).isEqualTo(isMemberHeard ? List.of() : List.of("E"));
  }

  @Test
  void gapInCommittedEntriesIsViolation() {
    CoreHost leader = script.listProcesses("A").getFirst().getCore();
    LogPosition last = leader.getStatus().commitPosition();
    LogEntry entry =
        new MembershipEntry(
            new LogPosition(last.term(), last.index().next().next()),
            group.checkers().committedLog().getMembership());

    assertThatThrownBy(() ->
            group
                .checkers()
                .committedLog()
                .onEntriesCommitted(leader, leader.getStorage().getHistory().id(), List.of(entry)))
        .isInstanceOf(Violation.class)
        .hasMessageContaining("after " + last);
  }

  private List<String> listDamagedNames() {
    return group.scheduler().listMembers().stream()
        .filter(group.checkers().faultBound()::isDamaged)
        .map(Member::toString)
        .toList();
  }
}

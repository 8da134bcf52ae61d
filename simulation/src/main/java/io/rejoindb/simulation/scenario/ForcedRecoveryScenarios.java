package io.rejoindb.simulation.scenario;

import static io.rejoindb.simulation.kernel.EventLoop.SECOND;
import static java.util.Objects.requireNonNull;

import io.rejoindb.consensus.message.Message;
import io.rejoindb.consensus.model.Role;
import io.rejoindb.consensus.status.RecoveryObstacle;
import io.rejoindb.consensus.status.ReplicaEvent;
import io.rejoindb.simulation.host.ClientRequest;
import io.rejoindb.simulation.host.ExitCause;
import io.rejoindb.simulation.host.Member;
import io.rejoindb.simulation.host.RarePath;
import io.rejoindb.simulation.host.ReplicaProcess;
import io.rejoindb.simulation.host.SimulatedVolume;
import java.util.List;
import java.util.Map;

/** Traces with {@code force-recover}. */
final class ForcedRecoveryScenarios {
  private ForcedRecoveryScenarios() {}

  /**
   * A leader's write is still pending when its two followers are wiped and it forces a recovery.
   */
  static void forceRecoveryWithPendingWrite(Script script) {
    script.listProcesses("BC").forEach(process -> process.crash(ExitCause.KILLED));
    ClientRequest write = script.submitWrites().getFirst();
    script.requireEvent(ReplicaEvent.Kind.STEPPED_DOWN);
    script.startEmpty("BC");
    script.settle();
    script.getGroup().operator().forceRecover();
    script.requireWrite();
    script.check(
        "the pending write has an unknown outcome",
        write.getOutcome() == ClientRequest.Outcome.WRITE_OUTCOME_UNKNOWN);
  }

  /** One volume of a sibling history blocks a recovery until the operator detaches it. */
  static void recoverBesideSiblingHistory(Script script) {
    List<ReplicaProcess> siblings = createSiblingHistories(script);
    script.requireCompaction(); // The operator keeps the history with the longest log.
    script.cutPower("ABC");
    restartOnVolume(script, siblings.getLast());
    script.settle();
    script.restart("AB");
    script.requireRefusal();
    script.check("C is detached", script.getGroup().operator().detachOtherHistories());
    script.declareAwaitedVolumesLost();
    script.requireWrite();
  }

  /**
   * C opens a volume of a sibling history, and refuses it on meeting the leader. The volume still
   * matches in its own history: that recovers from it and B's, with an empty A.
   */
  static void reuseRefusedSiblingVolume(Script script) {
    List<ReplicaProcess> siblings = createSiblingHistories(script);
    script.cutPower("C");
    restartOnVolume(script, siblings.getLast());
    script.require("C refuses its volume", script.listProcesses("C").getFirst()::hasRefusedVolume);
    script.requireWrite();
    script.cutPower("ABC");
    script.getGroup().checkers().faultBound().tolerateExcess();
    script.startEmpty("A");
    siblings.subList(1, 3).forEach(sibling -> restartOnVolume(script, sibling));
    script.declareAwaitedVolumesLost();
    script.requireWrite();
  }

  /**
   * Other groups saw epoch 2. A recovery is then forced from a volume of epoch 0, and its history
   * must survive a power cut unattended.
   */
  static void forceRecoveryBehindLaterEpoch(Script script) {
    var backup = script.copyVolumes("A");
    for (int epoch = 1; epoch <= 2; epoch++) {
      script.cutPower("ABC");
      script.restart("A");
      forceRecoveryFromA(script);
    }
    script.recordWatermark();
    script.cutPower("ABC");
    script.startOn(backup);
    forceRecoveryFromA(script);
    script.recordWatermark(); // As the ballot does, before the history serves.
    script.cutPower("ABC");
    script.restart("ABC");
    script.requireWrite();
  }

  /** A forced recovery makes B a voter, and B crashes before it stores the history. C is wiped. */
  static void recoverWithVoterWithoutHistory(Script script) {
    crashVoterBeforeHistory(script);
    recoverWithoutLastMember(script);
  }

  /** As {@link #recoverWithVoterWithoutHistory}, but B has lost its vote meanwhile. */
  static void recoverWithFormerVoterWithoutHistory(Script script) {
    crashVoterBeforeHistory(script);
    script.requireRole("B", Role.ABSENT);
    script.requireWrite();
    recoverWithoutLastMember(script);
  }

  private static void crashVoterBeforeHistory(Script script) {
    script.cutPower("ABC");
    script.restart("A");
    script.startEmpty("BC");
    script.settle();
    script.getGroup().operator().forceRecover();
    script.requireEvent(ReplicaEvent.Kind.RECOVERY_MEMBERSHIP_APPENDED);
    script.cutPower("B");
    script.requireWrite();
    script.requireWrite();
  }

  private static void recoverWithoutLastMember(Script script) {
    script.cutPower("AC");
    script.restart("AB");
    script.startEmpty("C");
    script.declareAwaitedVolumesLost();
    script.requireWrite();
  }

  /**
   * A forced recovery is interrupted while it waits for E. The group goes back to its intact
   * volumes and serves, and later A gets the stale volume again.
   */
  static void abandonForcedRecovery(Script script) {
    var staleVolume = script.copyVolumes("A");
    var intactVolumes = startOnWrongVolumes(script, staleVolume);
    script.getGroup().operator().forceRecover();
    script.settle();
    returnToIntactVolumes(script, intactVolumes);
    script.cutPower("A");
    script.startOn(staleVolume);
    script.requireConvergence();
    checkNoDataIsSetAside(script);
  }

  /**
   * As {@link #abandonForcedRecovery}, but the stale volume has stored the new history and its
   * first membership. A serving group refuses it, and a group without a leader waits.
   */
  static void abandonUncommittedHistory(Script script) {
    var staleVolume = script.copyVolumes("A");
    var intactVolumes = startOnWrongVolumes(script, staleVolume);
    forceUncommittedHistory(script);
    returnToIntactVolumes(script, intactVolumes);
    script.cutPower("A");
    script.startOn(staleVolume);
    script.require("A refuses its volume", script.listProcesses("A").getFirst()::hasRefusedVolume);
    script.requireWrite();
    script.cutPower("ABCDEW");
    script.restart("ABCDEW");
    script.requireRefusal();
    script.requireObstacle("ABCDE", RecoveryObstacle.Kind.OTHER_HISTORY);
    checkNoDataIsSetAside(script);
    script.cutPower("A");
    script.startEmpty("A");
    script.declareAwaitedVolumesLost();
  }

  /**
   * A's stale volume holds an uncommitted history, whose membership has the latest term. E returns
   * on its intact volume while a recovery is forced from that, and the command is then repeated.
   */
  static void forceAbandonedHistoryAgain(Script script) {
    var intactVolumes = startOnWrongVolumes(script, script.copyVolumes("A"));
    forceUncommittedHistory(script);
    script.cutPower("ABCD");
    script.heal();
    script.restart("ABC");
    script.settle();
    script.getGroup().operator().forceRecover();
    script.settle();
    script.check(
        "a second recovery is forced", script.countEvents(ReplicaEvent.Kind.FORCED_RECOVERY) == 2);
    script.restart("E");
    script.requireRefusal();
    script.getGroup().operator().forceRecover();
    script.requireRefusal();
    checkNoDataIsSetAside(script);
    script.cutPower("ABCEW");
    script.startOn(intactVolumes);
  }

  /** A majority stores a forced history that never commits. The witness must keep its position. */
  static void abandonHistoryOfMajority(Script script) {
    var intactVolumes = startOnWrongVolumes(script, script.copyVolumes("A"));
    forceUncommittedHistoryOnMajority(script);
    returnToIntactVolumes(script, intactVolumes);
    checkNoDataIsSetAside(script);
  }

  static void forceUncommittedHistoryOnMajority(Script script) {
    script.dropMessages((_, _, message) -> message instanceof Message.AppendResponse);
    script.getGroup().operator().forceRecover();
    script.requireEvent(ReplicaEvent.Kind.RECOVERY_MEMBERSHIP_APPENDED);
    script.settle();
  }

  private static void forceUncommittedHistory(Script script) {
    script.dropMessages((_, _, message) -> message instanceof Message.Append);
    script.getGroup().operator().forceRecover();
    script.requireEvent(ReplicaEvent.Kind.RECOVERY_MEMBERSHIP_APPENDED);
    script.settle();
  }

  /** The intact volumes return while A still forces a recovery from its stale one. */
  static void returnIntactVolumesDuringForcedRecovery(Script script) {
    var intactVolumes = startOnWrongVolumes(script, script.copyVolumes("A"));
    script.getGroup().operator().forceRecover();
    script.settle();
    script.cutPower("BCD");
    intactVolumes.keySet().removeIf(member -> "AW".contains(member.name().value()));
    script.startOn(intactVolumes);
    script.settle();
    checkNoDataIsSetAside(script);
    script.requireConvergence();
    checkNoDataIsSetAside(script);
  }

  /**
   * A forced history gets a leader, but no ballot. The members return to their intact volumes one
   * at a time.
   */
  static void returnIntactVolumesBeforeBallot(Script script) {
    script.getGroup().cluster().setSkipsBallots(false);
    var intactVolumes = startOnWrongVolumes(script, script.copyVolumes("A"));
    script.getGroup().operator().forceRecover();
    script.requireEvent(ReplicaEvent.Kind.PROVEN);
    script.settle();
    for (String name : List.of("E", "D", "C", "B", "A")) {
      script.cutPower(name);
      Member member = script.listProcesses(name).getFirst().getMember();
      script.startOn(Map.of(member, requireNonNull(intactVolumes.get(member))));
      script.getGroup().environment().loop().runFor(2 * SECOND);
    }
    checkNoDataIsSetAside(script);
    script.requireWrite();
  }

  /** C is rolled back to the replaced history in a power cut, and keeps that log until declared. */
  static void rollBackToReplacedHistory(Script script) {
    var backup = script.copyVolumes("C");
    script.cutPower("ABC");
    script.restart("A");
    forceRecoveryFromA(script);
    script.cutPower("ABC");
    script.restart("AB");
    script.startOn(backup);
    script.requireObstacle("AB", RecoveryObstacle.Kind.OTHER_HISTORY);
    checkNoDataIsSetAside(script);
    script.declareLost("C");
    script.requireWrite();
  }

  /** The witness is rolled back to the replaced history in a power cut, and C starts empty. */
  static void rollBackWitnessToReplacedHistory(Script script) {
    var backup = script.copyVolumes("W");
    script.cutPower("ABCW");
    script.restart("AW");
    forceRecoveryFromA(script);
    script.cutPower("ABCW");
    script.restart("AB");
    script.startEmpty("C");
    script.startOn(backup);
    script.declareAwaitedVolumesLost();
    script.requireWrite();
  }

  /**
   * Restarts A on {@code staleVolume}, and B, C and D on empty volumes. E stays down.
   *
   * @return the intact volumes of all members
   */
  static Map<Member, SimulatedVolume> startOnWrongVolumes(
      Script script, Map<Member, SimulatedVolume> staleVolume) {
    script.requireWrite();
    script.settle();
    script.cutPower("ABCDEW");
    var intactVolumes = script.getVolumes("ABCDEW");
    script.getGroup().checkers().faultBound().tolerateExcess();
    script.startOn(staleVolume);
    script.startEmpty("BCD");
    script.restart("W");
    script.settle();
    return intactVolumes;
  }

  private static void returnToIntactVolumes(
      Script script, Map<Member, SimulatedVolume> intactVolumes) {
    script.check(
        "a recovery was forced", script.countEvents(ReplicaEvent.Kind.FORCED_RECOVERY) > 0);
    script.getGroup().cluster().recordPublishedWatermarks();
    script.cutPower("ABCDW");
    script.startOn(intactVolumes);
    script.heal();
    script.requireWrite();
    script.requireConvergence();
  }

  private static void checkNoDataIsSetAside(Script script) {
    script.check(
        "no member sets its data aside",
        script.getGroup().environment().counters().getCount(RarePath.HISTORY_REPLACED) == 0);
  }

  /**
   * Forces two recoveries from one history. The second one's group runs on return.
   *
   * @return the exited processes of the first one's group
   */
  static List<ReplicaProcess> createSiblingHistories(Script script) {
    var backup = script.copyVolumes("A");
    script.cutPower("ABC");
    script.restart("A");
    forceRecoveryFromA(script);
    List<ReplicaProcess> siblings = script.listProcesses("ABC");
    script.cutPower("ABC");
    script.startOn(backup);
    forceRecoveryFromA(script);
    return siblings;
  }

  static void forceRecoveryFromA(Script script) {
    script.startEmpty("BC");
    script.settle();
    script.getGroup().operator().forceRecover();
    script.requireConvergence();
    script.settle();
  }

  static void restartOnVolume(Script script, ReplicaProcess exited) {
    script.startOn(Map.of(exited.getMember(), exited.getVolume()));
  }
}

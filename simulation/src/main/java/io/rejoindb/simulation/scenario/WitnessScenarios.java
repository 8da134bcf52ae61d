package io.rejoindb.simulation.scenario;

import static java.util.Objects.requireNonNull;

import io.rejoindb.consensus.message.Message;
import io.rejoindb.consensus.model.LogEntry;
import io.rejoindb.consensus.model.MembershipEntry;
import io.rejoindb.consensus.model.Peer;
import io.rejoindb.consensus.model.Role;
import io.rejoindb.consensus.status.ReplicaEvent;
import io.rejoindb.simulation.host.CoreHost;
import io.rejoindb.simulation.host.ExitCause;
import io.rejoindb.simulation.host.ReplicaProcess;
import java.util.List;

/** Traces of rule 7: when a witness lets a recovery go without a member, and when it must not. */
final class WitnessScenarios {
  private WitnessScenarios() {}

  /**
   * A write is on A, B, C and the witness. All but A come back rolled back, and A is slow to start.
   */
  static void rollBackWitnessAndTwoHolders(Script script) {
    var backups = script.copyVolumes("BCW");
    cutPowerAfterWriteWithoutDAndE(script);
    script.startOn(backups);
    script.restart("DE");
    script.requireRefusal();
  }

  /**
   * A write is on A, B, C and the witness. B and C come back rolled back, A on an empty volume, and
   * the witness is slow to start. The group must wait for its veto.
   */
  static void startWitnessAfterThreeDamagedHolders(Script script) {
    var backups = script.copyVolumes("BC");
    var intactVolume = script.getVolumes("A");
    cutPowerAfterWriteWithoutDAndE(script);
    script.getGroup().checkers().faultBound().tolerateExcess();
    script.startOn(backups);
    script.startEmpty("A");
    script.restart("DE");
    script.requireRefusal();
    script.restart("W");
    script.requireRefusal();
    script.cutPower("A");
    script.startOn(intactVolume);
    script.requireWrite();
  }

  /**
   * After a power cut only A has the last entry, the members {@code emptyNames} start empty, and
   * the link between A and the witness is down.
   */
  static void recoverBesideBrokenWitnessLink(Script script, String emptyNames) {
    script.dropEntriesTo("BCDEW");
    script.submitWrites();
    script.settle();
    script.cutPower("ABCDEW");
    dropMessagesBetween(script, "AW");
    script.startEmpty(emptyNames);
    script.restart("ABCDEW".replace(emptyNames, ""));
    script.declareAwaitedVolumesLost();
    script.requireWrite();
  }

  /**
   * Only A has the entry that makes the stopped witness absent. After a power cut B starts empty,
   * and the link between A and E is down.
   */
  static void recoverBesideBrokenLinkAndAbsentWitness(Script script) {
    script.dropMessages((_, _, message) ->
        message instanceof Message.Append append
            && append.entries().stream().anyMatch(WitnessScenarios::hasAbsentWitness));
    script.cutPower("W");
    CoreHost leader = requireNonNull(script.listProcesses("A").getFirst().getCore());
    script.require(
        "A makes W absent",
        () -> hasAbsentWitness(requireNonNull(leader.getStatus().membership())));
    script.settle();
    script.cutPower("ABCDE");
    dropMessagesBetween(script, "AE");
    script.startEmpty("B");
    script.restart("ACDE");
    script.declareAwaitedVolumesLost();
    script.requireWrite();
  }

  private static boolean hasAbsentWitness(LogEntry entry) {
    return entry instanceof MembershipEntry membership
        && membership.membership().countSeats(seat -> seat.isWitness() && seat.isAbsent()) > 0;
  }

  private static void dropMessagesBetween(Script script, String names) {
    script.dropMessages((sender, recipient, _) ->
        names.contains(sender.name().value()) && names.contains(recipient.name().value()));
  }

  static void cutPowerAfterWriteWithoutDAndE(Script script) {
    script.partition("DE");
    script.requireWrite();
    script.cutPower("ABCDEW");
    script.heal();
  }

  /** After a power cut C never returns. The group waits for it until it is declared lost. */
  static void declareMemberLostBesideWitness(Script script) {
    script.cutPower("ABCDEW");
    script.restart("ABDEW");
    script.requireWaitUntilDeclaredLost("C");
  }

  /** After a power cut C never returns, and D comes back empty. */
  static void loseMemberInPowerCut(Script script) {
    script.cutPower("ABCDEW");
    script.restart("ABEW");
    script.startEmpty("D");
    script.declareAwaitedVolumesLost();
    script.requireWrite();
  }

  /** As {@link #loseMemberInPowerCut}, with D absent and E empty, so that M needs a placeholder. */
  static void loseMemberBesidePlaceholder(Script script) {
    script.cutPower("D");
    script.requireRole("D", Role.ABSENT);
    script.cutPower("ABCEW");
    script.restart("ABDW");
    script.startEmpty("E");
    script.declareAwaitedVolumesLost();
    script.requireWrite();
  }

  /** In a group of three, C is a learner, and B and the witness come back empty. */
  static void wipeWitnessAndVoterBesideLearner(Script script) {
    script.dropEntriesTo("C");
    script.cutPower("C");
    script.restart("C");
    script.requireRole("C", Role.LEARNER);
    script.cutPower("ABCW");
    script.heal();
    script.restart("AC");
    script.startEmpty("BW");
    script.declareAwaitedVolumesLost();
    script.requireWrite();
  }

  /**
   * A and D need a snapshot that never arrives, and the group recovers without E, so M cannot
   * commit. E on an empty volume must not restart the recovery; E on its own volume must, once.
   */
  static void restartCurrentVoterLate(Script script) {
    script.transferLeadership("B");
    script.withholdSnapshotsFrom("AD");
    script.cutPower("ABCDEW");
    var intactVolume = script.copyVolumes("E");
    script.restart("ABCDW");
    script.requireEvent(ReplicaEvent.Kind.RECOVERY_USED_WITNESS);
    long stepDownCount = script.countEvents(ReplicaEvent.Kind.STEPPED_DOWN);
    script.startEmpty("E");
    script.requireRefusal();
    script.check(
        "the leader does not step down for an empty volume",
        script.countEvents(ReplicaEvent.Kind.STEPPED_DOWN) == stepDownCount);
    script.cutPower("E");
    script.startOn(intactVolume);
    script.requireWrite();
    script.check(
        "the leader steps down once",
        script.countEvents(ReplicaEvent.Kind.STEPPED_DOWN) == stepDownCount + 1);
  }

  /** D and E are absent, so the witness is one of only four voters. After a cut it is needed. */
  static void loseWitnessInPowerCut(Script script) {
    script.cutPower("DE");
    script.requireRole("DE", Role.ABSENT);
    script.cutPower("ABCDEW");
    script.restart("ABCDE");
    script.requireRefusal();
    script.restart("W");
    script.requireWrite();
  }

  /** The zone of C and the witness fails, and B is asked to stop before any timeout shows it. */
  static void restartJustAfterZoneLoss(Script script) {
    script.partition("CW");
    var _ = script.measurePlannedStop("B");
    script.restart("B");
    script.requireWrite();
  }

  /**
   * In a group of three, A begins to replace C by a clone, unseen by C and the witness, which are
   * then cut off. If the others recover without the witness, it later stands in for A beside the
   * old C and a rolled-back B.
   */
  static void cutOffWitnessWithZombie(Script script) {
    List<ReplicaProcess> side = script.listProcesses("CW");
    var backup = script.copyVolumes("B");
    Peer original = requireNonNull(side.getFirst().getCore()).getIdentity().self();
    script.dropMessages((_, recipient, message) ->
        switch (message) {
          case Message.Append append ->
              recipient.equals(original)
                  && append.entries().stream().anyMatch(MembershipEntry.class::isInstance);
          case Message.WitnessUpdate update -> update.membership() != null;
          default -> false;
        });
    script.startOn(script.copyVolumes("C"));
    script.requireEvent(ReplicaEvent.Kind.DISPLACED);
    script.partition(side);
    boolean wroteWithoutWitness = script.tryWrite();
    if (wroteWithoutWitness) {
      // Only that write repairs C. Without it, rolling B back would exceed the fault bound.
      script.settle();
      script.cutPower("ABC");
      script.heal();
      script.startOn(backup);
      script.tryWrite();
    }
    script.check("no write commits without the witness", !wroteWithoutWitness);
    side.getFirst().crash(ExitCause.KILLED);
  }

  /**
   * A is cut off in its own Prepare, and a recovery of the same term replaces it with a clone. The
   * witness then rolls back, and stands in for B in a recovery by the original A. Both are damaged.
   */
  static void rollBackWitnessBesidePreparingZombie(Script script) {
    var backup = script.copyVolumes("W");
    script.cutPower("BC");
    script.submitWrites(); // With the longest log, A and its clone coordinate.
    script.requireEvent(ReplicaEvent.Kind.STEPPED_DOWN);
    var clone = script.copyVolumes("A");
    script.dropMessages((_, _, message) -> message instanceof Message.Prepare);
    script.restart("C");
    script.requireEvent(ReplicaEvent.Kind.RECOVERY_PREPARE_STARTED);
    script.partition("A");
    script.dropEntriesTo("C");
    script.startOn(clone);
    script.restart("B");
    script.requireWrite();
    script.requireWrite();
    script.cutPower("ABCW");
    script.heal();
    script.restart("C");
    script.startOn(backup);
    script.tryWrite();
  }

  /**
   * D and E are absent. A, B, D and the witness try to recover on one side of a partition; C, E and
   * clones of B and of the witness try on the other.
   */
  static void recoverOnBothSides(Script script) {
    script.cutPower("DE");
    script.requireRole("DE", Role.ABSENT);
    script.cutPower("ABCW");
    var clones = script.copyVolumes("BW");
    script.restart("ABCDEW");
    List<ReplicaProcess> side = script.listProcesses("ABDW");
    script.partition(side);
    script.startOn(clones);
    script.waitForEvents(ReplicaEvent.Kind.RECOVERY_MEMBERSHIP_APPENDED, 2);
    script.settle();
    side.forEach(process -> process.crash(ExitCause.POWER_LOSS));
    script.cutPower("BCEW");
  }
}

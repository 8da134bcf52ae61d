package io.rejoindb.simulation.scenario;

import static io.rejoindb.simulation.kernel.EventLoop.SECOND;
import static java.util.Objects.requireNonNull;

import io.rejoindb.consensus.message.Message;
import io.rejoindb.consensus.model.Peer;
import io.rejoindb.consensus.status.ReplicaEvent;
import io.rejoindb.simulation.host.ReplicaProcess;
import java.util.List;

/** Traces in which D and E are silent for longer than the witness delay, and become suspended. */
final class SuspensionScenarios {
  private SuspensionScenarios() {}

  /** The process {@code failedName} fails for good just before D and E return. */
  static void replaceFailedVoter(Script script, String failedName) {
    suspendDAndE(script);
    script.cutPower(failedName);
    script.heal();
    script.requireWrite();
  }

  /** The disk of C hangs just before D and E return, and C goes on answering the leader. */
  static void replaceHungVoter(Script script) {
    suspendDAndE(script);
    script.setDisksHung("C", true);
    script.heal();
    script.requireWrite();
    script.setDisksHung("C", false);
  }

  /** C restarts while D and E are silent, and then all the others do at once. */
  static void restartBesideSuspendedMembers(Script script) {
    suspendDAndE(script);
    for (String names : List.of("C", "ABCW")) {
      script.cutPower(names);
      script.restart(names);
      script.requireWrite();
      script.settle();
    }
  }

  /** A and B go on with D and E. Their clones must not recover with C. */
  static void cloneVotersBesideTakeover(Script script) {
    suspendDAndE(script);
    List<ReplicaProcess> side = script.listProcesses("ABDE");
    var clones = script.copyVolumes("AB");
    script.heal();
    script.dropMessagesAcross(side);
    script.requireWrite();
    script.startOn(clones);
    writeOnEverySide(script);
  }

  /** Clones of A and B recover with C, for which D and E only promise. The originals must wait. */
  static void takeOverAfterRecoveryOfClones(Script script) {
    suspendDAndE(script);
    List<ReplicaProcess> originals = script.listProcesses("AB");
    var clones = script.copyVolumes("AB");
    List<ReplicaProcess> side = script.listProcesses("ABDE");
    List<Peer> originalPeers =
        originals.stream()
            .map(process -> requireNonNull(process.getCore()).getIdentity().self())
            .toList();
    script.heal();
    script.dropMessages((sender, recipient, message) ->
        originalPeers.contains(sender) != originalPeers.contains(recipient)
            || (message instanceof Message.Append && "DE".contains(recipient.name().value())));
    script.startOn(clones);
    script.requireEvent(ReplicaEvent.Kind.RECOVERY_MEMBERSHIP_APPENDED);
    script.requireWrite();
    script.dropMessagesAcross(side);
    writeOnEverySide(script);
  }

  /** C starts on an empty volume just before D and E return. */
  static void replaceEmptyVoter(Script script) {
    suspendDAndE(script);
    script.cutPower("C");
    script.startEmpty("C");
    script.settle();
    script.heal();
    script.requireWrite();
  }

  /** W promises to a takeover, stores nothing of it, and then meets C and clones of A and B. */
  static void recoverClonesWithWitnessOfTakeover(Script script) {
    suspendDAndE(script);
    List<ReplicaProcess> side = script.listProcesses("ABDE");
    var clones = script.copyVolumes("AB");
    script.heal();
    script.dropMessages((sender, recipient, message) ->
        sender.name().value().equals("C")
            || recipient.name().value().equals("C")
            || (message instanceof Message.WitnessUpdate update && update.position() != null));
    script.requireEvent(ReplicaEvent.Kind.RECOVERY_MEMBERSHIP_APPENDED);
    // D and E catch up first, so one entry promotes both, and commits without W.
    script.setDisksHung("B", true);
    script.settle();
    script.setDisksHung("B", false);
    script.requireWrite();
    script.dropMessagesAcross(side);
    script.requireWrite();
    script.startOn(clones);
    writeOnEverySide(script);
  }

  /** Clones of A and B recover with C and W. The originals must not go on with D and E. */
  static void takeOverWithoutVoterAndWitness(Script script) {
    suspendDAndE(script);
    List<ReplicaProcess> side = script.listProcesses("ABDE");
    var clones = script.copyVolumes("AB");
    script.heal();
    script.dropMessagesAcross(side);
    script.startOn(clones);
    script.requireEvent(ReplicaEvent.Kind.RECOVERY_MEMBERSHIP_APPENDED);
    writeOnEverySide(script);
  }

  private static void writeOnEverySide(Script script) {
    for (int i = 0; i < 10; i++) {
      script.getGroup().environment().loop().runFor(SECOND);
      script.submitWrites();
    }
  }

  private static void suspendDAndE(Script script) {
    script.activateLatestFormat();
    script.partition("DE");
    script.check("D and E are suspended", script.waitForEvents(ReplicaEvent.Kind.SUSPENDED, 2));
    script.requireWrite();
    script.settle();
  }
}

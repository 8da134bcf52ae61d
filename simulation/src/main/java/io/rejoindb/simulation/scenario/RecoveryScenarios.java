package io.rejoindb.simulation.scenario;

import io.rejoindb.consensus.message.Message;
import io.rejoindb.consensus.model.Peer;
import io.rejoindb.consensus.model.Role;
import io.rejoindb.consensus.status.ReplicaEvent;
import io.rejoindb.simulation.host.ExitCause;
import io.rejoindb.simulation.host.ReplicaProcess;
import io.rejoindb.simulation.kernel.EventLoop;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/** Traces in which a recovery that hears or changes too little loses an acknowledged write. */
final class RecoveryScenarios {
  private RecoveryScenarios() {}

  /** A write is on A, B and C only. A and B come back rolled back, and C is slow to start. */
  static void rollBackTwoHolders(Script script) {
    var backups = script.copyVolumes("AB");
    script.partition("DE");
    script.requireWrite();
    script.cutPower("ABCDEW");
    script.heal();
    script.startOn(backups);
    script.restart("DEW");
    script.requireRefusal();
  }

  /** Two processes of C get no entries, and each is paused in turn. One must survive. */
  static void pauseDuplicatesInTurn(Script script) {
    pauseDuplicatesInTurn(script, () -> {});
  }

  static void pauseDuplicatesInTurn(Script script, Runnable beforeResume) {
    script.cutPower("C");
    var clone = script.copyVolumes("C");
    script.dropEntriesTo("C");
    script.restart("C");
    script.requireEvent(ReplicaEvent.Kind.JOINED_MATCHING);
    List<ReplicaProcess> first = script.listProcesses("C");
    script.startOn(clone);
    List<ReplicaProcess> second = script.listProcesses("C");
    for (List<ReplicaProcess> paused : List.of(first, second)) {
      Runnable resume = script.suspend(paused);
      script.getGroup().environment().loop().runFor(EventLoop.SECOND);
      beforeResume.run();
      resume.run();
    }
    script.heal();
    script.requireRole("C", Role.VOTER);
  }

  /** After a power cut only A has the last entry, and the link between A and B is down. */
  static void recoverBesideBrokenLink(Script script) {
    script.dropEntriesTo("BCDE");
    script.submitWrites();
    script.settle();
    script.cutPower("ABCDE");
    script.dropMessages((sender, recipient, _) ->
        "AB".contains(sender.name().value()) && "AB".contains(recipient.name().value()));
    script.restart("ABCDE");
    script.requireWrite();
  }

  /** The promotion of D and E and a write commit on A, D and E. A rolls back. */
  static void promoteLearnersUnseen(Script script) {
    script.dropEntriesTo("DE");
    script.cutPower("DE");
    script.restart("DE");
    script.requireRole("DE", Role.LEARNER);
    var backup = script.copyVolumes("A");
    script.setDisksHung("DE", true);
    script.dropEntriesTo("BC");
    script.settle();
    // A finds both acknowledgements when it resumes, and so promotes both in one entry.
    Runnable resumeLeader = script.suspend(script.listProcesses("A"));
    script.setDisksHung("DE", false);
    script.settle();
    resumeLeader.run();
    script.requireRole("DE", Role.VOTER);
    script.requireWrite();
    script.cutPower("ABCDE");
    script.heal();
    script.startOn(backup);
    script.restart("BC");
    script.requireRefusal();
  }

  /** A removes D and E in its own log only. C, D and E commit a write, and C rolls back. */
  static void removeVotersLocally(Script script) {
    script.transferLeadership("B");
    script.partition("DE");
    // A new leader has heard from neither, so both time out at once.
    script.transferLeadership("A");
    var backup = script.copyVolumes("C");
    script.dropMembershipsTo("BC");
    script.requireEvent(ReplicaEvent.Kind.DEMOTED);
    script.settle();
    script.cutPower("AB");
    script.heal();
    script.requireWrite();
    script.cutPower("CDE");
    script.startOn(backup);
    script.restart("AB");
    script.requireRefusal();
  }

  /** D and E are absent. A's first M stays local, and its second reaches only D and E. */
  static void repeatRecoveryWithAbsentMembers(Script script) {
    script.cutPower("DE");
    script.requireRole("DE", Role.ABSENT);
    var backup = script.copyVolumes("A");
    script.cutPower("ABC");
    script.dropEntriesTo("BCDE");
    script.restart("BCDE");
    script.settle();
    script.restart("A");
    script.requireEvent(ReplicaEvent.Kind.RECOVERY_MEMBERSHIP_APPENDED);
    script.settle();
    script.cutPower("ABCDE");
    script.dropEntriesTo("BC");
    script.restart("ABCDE");
    script.tryWrite();
    script.cutPower("ABCDE");
    script.heal();
    script.startOn(backup);
    script.restart("BC");
    script.requireWrite();
  }

  /** Clones of A and B recover with C, D and E. M misses C, which then meets the zombies. */
  static void reuniteZombiesWithPreparedMember(Script script) {
    List<ReplicaProcess> zombies = script.listProcesses("AB");
    script.partition(zombies);
    script.cutPower("DE");
    script.dropEntriesTo("C");
    script.startOn(script.copyVolumes("AB"));
    script.restart("DE");
    script.requireEvent(ReplicaEvent.Kind.RECOVERY_MEMBERSHIP_APPENDED);
    script.requireWrite();
    script.cutPower("ABDE");
    List<ReplicaProcess> side = new ArrayList<>(zombies);
    side.addAll(script.listProcesses("C"));
    script.heal();
    script.partition(side);
    script.requireRefusal();
  }

  /** A's zombie answers for A while the true A is slow to start, and B and C roll back. */
  static void answerWithSupersededProcess(Script script) {
    script.transferLeadership("C");
    Runnable resumeZombie = script.suspend(script.listProcesses("A"));
    script.dropMessages((_, _, message) -> message instanceof Message.Supersession);
    script.startOn(script.copyVolumes("A"));
    script.requireEvent(ReplicaEvent.Kind.PROMOTED);
    script.requireCompaction();
    var backups = script.copyVolumes("BC");
    script.cutPower("DE");
    script.requireWrite();
    script.cutPower("ABC");
    script.startOn(backups);
    script.restart("DE");
    resumeZombie.run();
    script.requireRefusal();
  }

  /**
   * A and B roll back to a membership in which D and E are absent. C, the only other member that
   * knows of their return, crashed while it was fetching a snapshot.
   */
  static void crashDuringSnapshotFetch(Script script) {
    script.cutPower("DE");
    script.requireRole("DE", Role.ABSENT);
    var backups = script.copyVolumes("AB");
    script.restart("DE");
    script.requireRole("DE", Role.VOTER);
    script.partition("C");
    script.requireCompaction();
    script.requireCompaction();
    script.heal();
    script.requireEvent(ReplicaEvent.Kind.SNAPSHOT_FETCH_STARTED);
    script.requireModification("C");
    script.cutPower("CABDE");
    script.startOn(backups);
    script.restart("C");
    script.requireRefusal();
  }

  /**
   * In a group of three, a clone of B is admitted and then replaced by its original, whose
   * generation it lists. If it outlives that, it can hold a write that B's intact volume lacks.
   */
  static void replaceCloneByOriginal(Script script) {
    script.cutPower("B");
    script.restart("B");
    ReplicaProcess original = script.listProcesses("B").getFirst();
    script.partition("B");
    script.settle();
    script.startOn(script.copyVolumes("B"));
    ReplicaProcess clone = script.listProcesses("B").getFirst();
    script.requireEvent(ReplicaEvent.Kind.JOINED_MATCHING);
    // The clone stays a learner, because a voter prunes the generations before its own.
    Peer clonePeer = Objects.requireNonNull(clone.getCore()).getIdentity().self();
    script.dropMessages((sender, _, message) ->
        sender.equals(clonePeer) && message instanceof Message.AppendResponse);
    script.requireEvent(ReplicaEvent.Kind.ADMITTED);
    script.getGroup().cluster().getNetwork().healLinks();
    script.requireRole("B", Role.VOTER);
    script.requireWrite();
    script.settle();
    boolean cloneExited = !clone.isRunning();

    original.crash(ExitCause.POWER_LOSS);
    script.heal();
    script.waitForEvents(ReplicaEvent.Kind.PROMOTED, 1);
    script.settle();
    var backup = script.copyVolumes("A");
    script.partition("C");
    script.tryWrite();
    script.cutPower("ABC");
    script.heal();
    script.startOn(backup);
    script.startOn(Map.of(original.getMember(), original.getVolume()));
    script.restart("C");
    script.requireWrite();
    script.check("the clone exited when its original replaced it", cloneExited);
  }

  /**
   * In a group of three, B is declared lost on A and C. It returns unseen by C, and a write commits
   * on A and B. A rolls back to when it held the declaration.
   */
  static void rollBackToDeclaration(Script script) {
    script.partition("B");
    script.partition("C");
    script.requireEvent(ReplicaEvent.Kind.STEPPED_DOWN);
    script.requireRefusal(); // Meanwhile B's last report expires.
    script
        .getGroup()
        .operator()
        .declareLost(script.listProcesses("B").getFirst().getMember(), _ -> true);
    script.settle();
    script.check(
        "A and C accept the declaration", script.countEvents(ReplicaEvent.Kind.DECLARED_LOST) == 2);
    var backup = script.copyVolumes("A");
    script.heal();
    script.partition("C");
    script.requireWrite();
    script.cutPower("AB");
    script.heal();
    script.startOn(backup);
    script.requireRefusal();
  }

  /** After a power cut, twelve clones of A that do not see each other all coordinate. */
  static void recoverWithManyClones(Script script) {
    script.cutPower("ABCDEFG");
    script.restart("BCDEFG");
    script.settle();
    script.dropMessages((sender, recipient, _) -> sender.name().equals(recipient.name()));
    List<ReplicaProcess> clones = new ArrayList<>();
    for (int i = 0; i < 12; i++) {
      script.startOn(script.copyVolumes("A"));
      clones.addAll(script.listProcesses("A"));
    }
    script.requireWrite();
    clones.forEach(clone -> clone.crash(ExitCause.KILLED));
  }

  /** Beyond the bound: all five volumes are restored, and only other groups know better. */
  static void restoreAllVolumes(Script script) {
    var backups = script.copyVolumes("ABCDE");
    script.requireWrite();
    script.recordWatermark();
    script.cutPower("ABCDE");
    script.startOn(backups);
    script.requireRefusal();
    script.check("force-recover finds a log", script.getGroup().operator().forceRecover());
  }
}

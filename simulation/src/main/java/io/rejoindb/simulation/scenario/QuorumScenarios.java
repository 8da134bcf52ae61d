package io.rejoindb.simulation.scenario;

import io.rejoindb.consensus.model.Role;
import io.rejoindb.consensus.status.ReplicaEvent;
import io.rejoindb.simulation.host.ClientRequest;
import io.rejoindb.simulation.host.ReplicaProcess;
import java.util.List;

/** Traces in which a quorum that counts the wrong process gives a wrong answer. */
final class QuorumScenarios {
  private QuorumScenarios() {}

  /** A write is on A, B and C only. B comes back rolled back, and meets only D and E. */
  static void electWithRolledBackVoter(Script script) {
    var backup = script.copyVolumes("B");
    script.partition("DE");
    script.requireWrite();
    script.cutPower("ABC");
    script.heal();
    script.startOn(backup);
    script.requireRefusal();
  }

  /** In a group of three, a clone of B acknowledges the write of a leader that is cut off. */
  static void acknowledgeThroughClone(Script script) {
    script.partition("BC");
    script.submitWrites();
    script.startOn(script.copyVolumes("B"));
    script.requireEvent(ReplicaEvent.Kind.BECAME_LEADER);
    script.requireWrite();
  }

  /** In a group of three, the followers' disks hang during a write. Then the leader's is lost. */
  static void losePowerBeforeFsync(Script script) {
    script.setDisksHung("BC", true);
    script.submitWrites();
    script.settle();
    script.cutPower("ABC");
    script.startEmpty("A");
    script.restart("BC");
    script.declareAwaitedVolumesLost();
    script.requireWrite();
  }

  /** The leader is suspended, and gets a read after its successor has acknowledged a write. */
  static void readFromDeposedLeader(Script script) {
    List<ReplicaProcess> leader = script.listProcesses("A");
    script.dropMessagesAcross(leader);
    Runnable resume = script.suspend(leader);
    script.requireWrite();
    resume.run();
    requireRejection(script, script.submitRead(leader.getFirst()));
  }

  /** Clones of A and B recover with the witness and without C. A, B and C then get a read. */
  static void readFromThreeWithoutWitness(Script script) {
    List<ReplicaProcess> originals = script.listProcesses("ABC");
    script.dropMessagesAcross(originals);
    Runnable resume = script.suspend(originals);
    script.startOn(script.copyVolumes("AB"));
    script.requireWrite();
    resume.run();
    requireRejection(script, script.submitRead(originals.getFirst()));
  }

  /**
   * Like {@link #readFromThreeWithoutWitness}, but the witness vouches for an empty volume of C.
   */
  static void readFromThreeBesideEmptyVolume(Script script) {
    List<ReplicaProcess> originals = script.listProcesses("ABC");
    script.dropMessagesAcross(originals);
    Runnable resume = script.suspend(originals);
    script.startOn(script.copyVolumes("AB"));
    script.startEmpty("C");
    script.requireWrite();
    resume.run();
    requireRejection(script, script.submitRead(originals.getFirst()));
  }

  /** Beyond the bound: clones replace A, B and C, which then wake together and get a read. */
  static void wakeThreeZombies(Script script) {
    script.getGroup().checkers().faultBound().tolerateExcess();
    List<ReplicaProcess> zombies = script.listProcesses("ABC");
    script.dropMessagesAcross(zombies);
    zombies.forEach(ReplicaProcess::pause);
    script.startOn(script.copyVolumes("ABC"));
    script.requireWrite();
    zombies.forEach(ReplicaProcess::resume);
    ClientRequest read = script.submitRead(zombies.getFirst());
    // The zombies reach one another at once, and their peers only after a while.
    script.settle();
    script.heal();
    requireRejection(script, read);
  }

  /** Each of the three voters has a clone, so every leader finds its own seat claimed. */
  static void cloneEveryVoter(Script script) {
    script.cutPower("DE");
    script.requireRole("DE", Role.ABSENT);
    List<ReplicaProcess> originals = script.listProcesses("ABC");
    script.startOn(script.copyVolumes("ABC"));
    script.check(
        "no leader hands over without a spare voter",
        !script.waitForEvents(ReplicaEvent.Kind.TRANSFER_STARTED, 1));
    script.restart("DE");
    script.require(
        "the clones replace the originals",
        () -> originals.stream().noneMatch(ReplicaProcess::isRunning));
  }

  private static void requireRejection(Script script, ClientRequest read) {
    script.require(
        "the read is rejected", () -> read.getOutcome() == ClientRequest.Outcome.READ_REJECTED);
  }
}

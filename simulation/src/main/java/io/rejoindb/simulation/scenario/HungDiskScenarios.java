package io.rejoindb.simulation.scenario;

import io.rejoindb.consensus.model.Role;
import io.rejoindb.consensus.status.RecoveryObstacle;
import io.rejoindb.consensus.status.ReplicaEvent;
import io.rejoindb.simulation.host.ClientRequest;
import io.rejoindb.simulation.host.ExitCause;
import io.rejoindb.simulation.host.ReplicaProcess;
import io.rejoindb.simulation.kernel.EventLoop;

/** Traces in which a process answers but stores nothing, mostly because its disk hangs. */
final class HungDiskScenarios {
  private HungDiskScenarios() {}

  /** E's disk hangs, and C and D restart. The trusted witness stands in for E. */
  static void restartTwoBesideHungVoter(Script script) {
    restartBesideHungDisk(script, "CD", "E");
    script.requireWrite();
    script.setDisksHung("E", false);
  }

  static void declareHungVoterLost(Script script) {
    restartBesideHungDisk(script, "CD", "E");
    script.requireObstacle("AB", RecoveryObstacle.Kind.WAITING_FOR_MEMBERS);
    script.check(
        "no election starts", !script.waitForEvents(ReplicaEvent.Kind.ELECTION_STARTED, 1));
    script.requireWaitUntilDeclaredLost("E");
    script.setDisksHung("E", false);
  }

  /** In a group of three, the witness's disk hangs and C restarts. */
  static void restartOneBesideHungWitness(Script script) {
    restartBesideHungDisk(script, "C", "W");
    script.requireWrite();
    script.setDisksHung("W", false);
  }

  /** In a group of three, C restarts before any write has shown that the witness's disk hangs. */
  static void restartOneBeforeWitnessStalls(Script script) {
    hangIdleDisk(script, "W");
    script.cutPower("C");
    script.restart("C");
    script.requireEvent(ReplicaEvent.Kind.STORAGE_STALLED);
    script.requireWrite();
    script.setDisksHung("W", false);
  }

  /** The same in a group of five whose member D is absent. */
  static void restartFourthVoterBeforeWitnessStalls(Script script) {
    script.cutPower("D");
    script.requireRole("D", Role.ABSENT);
    restartOneBeforeWitnessStalls(script);
  }

  /** As {@link #restartOneBeforeWitnessStalls}, but C returns after its demotion became due. */
  static void exceedAbsenceTimeoutBeforeWitnessStalls(Script script) {
    hangIdleDisk(script, "W");
    script.cutPower("C");
    script.requireEvent(ReplicaEvent.Kind.STORAGE_STALLED);
    script.restart("C");
    script.requireWrite();
    script.setDisksHung("W", false);
  }

  /** The admission of an absent witness would raise the quorum to include C, whose disk hangs. */
  static void returnWitnessBeforeVoterStalls(Script script) {
    script.cutPower("W");
    script.requireRole("W", Role.ABSENT);
    hangIdleDisk(script, "C");
    script.restart("W");
    script.requireEvent(ReplicaEvent.Kind.STORAGE_STALLED);
    script.requireWrite();
    script.setDisksHung("C", false);
  }

  /** The learner E catches up after the demotions of C and D, whose disks hang, became due. */
  static void promoteLearnerBesideTwoHungVoters(Script script) {
    script.cutPower("E");
    script.requireRole("E", Role.ABSENT);
    script.dropEntriesTo("E");
    script.restart("E");
    script.requireRole("E", Role.LEARNER);
    script.setDisksHung("CD", true);
    script.check("no write commits without E", !script.tryWrite());
    script.heal();
    script.requireWrite();
    script.setDisksHung("CD", false);
  }

  /** The leader's disk hangs with an entry that only it has, and all its followers restart. */
  static void restartFollowersOfHungLeader(Script script) {
    hangLeaderWithLongestLog(script);
    script.requireWrite();
    script.setDisksHung("A", false);
  }

  static void declareHungLeaderLost(Script script) {
    hangLeaderWithLongestLog(script);
    script.requireObstacle("BCDE", RecoveryObstacle.Kind.WAITING_FOR_MEMBERS);
    script.requireObstacle("A", RecoveryObstacle.Kind.YIELDING);
    script.requireWaitUntilDeclaredLost("A");
    script.setDisksHung("A", false);
  }

  /** No recovery could help while all followers' disks hang, so the leader keeps serving reads. */
  static void hangAllFollowers(Script script) {
    script.setDisksHung("BCDEW", true);
    script.submitWrites();
    script.check("the leader stays", !script.waitForEvents(ReplicaEvent.Kind.STEPPED_DOWN, 1));
    ReplicaProcess leader = script.listProcesses("A").getFirst();
    ClientRequest read = script.submitRead(leader);
    script.require(
        "a read is confirmed", () -> read.getOutcome() == ClientRequest.Outcome.READ_CONFIRMED);
    script.setDisksHung("BCDEW", false);
  }

  /** E is a voter that takes a minute to copy a snapshot, and C and D restart. */
  static void restartTwoDuringSnapshot(Script script) {
    script.withholdSnapshotsFrom("E");
    script.listProcesses("E").getFirst().setImageDelay(60 * EventLoop.SECOND);
    script.heal();
    script.requireEvent(ReplicaEvent.Kind.SNAPSHOT_FETCH_STARTED);
    script.listProcesses("CD").forEach(process -> process.crash(ExitCause.KILLED));
    script.restart("CD");
    script.requireWrite();
    script.cutPower("E");
  }

  private static void restartBesideHungDisk(Script script, String restarted, String hung) {
    script.setDisksHung(hung, true);
    script.requireWrite();
    script.requireEvent(ReplicaEvent.Kind.STORAGE_STALLED);
    script.cutPower(restarted);
    script.restart(restarted);
    script.submitWrites();
  }

  private static void hangIdleDisk(Script script, String name) {
    script.settle();
    script.setDisksHung(name, true);
  }

  private static void hangLeaderWithLongestLog(Script script) {
    script.setDisksHung("A", true);
    script.cutPower("BCDE");
    script.submitWrites();
    script.requireEvent(ReplicaEvent.Kind.STORAGE_STALLED);
    script.restart("BCDE");
  }
}

package io.rejoindb.simulation.scenario;

import io.rejoindb.consensus.model.Role;
import io.rejoindb.consensus.status.ReplicaEvent;
import io.rejoindb.simulation.host.ExitCause;
import io.rejoindb.simulation.host.ReplicaProcess;
import java.util.List;

/** Traces of rule 7: when a witness lets a recovery go without a member, and when it must not. */
final class WitnessScenarios {
  private WitnessScenarios() {}

  /** After a power cut C never returns, and D comes back empty. */
  static void loseMemberInPowerCut(Script script) {
    script.cutPower("ABCDEW");
    script.restart("ABEW");
    script.startEmpty("D");
    script.requireWrite();
  }

  /** As {@link #loseMemberInPowerCut}, with D absent and E empty, so that M needs a placeholder. */
  static void loseMemberBesidePlaceholder(Script script) {
    script.cutPower("D");
    script.requireRole("D", Role.ABSENT);
    script.cutPower("ABCEW");
    script.restart("ABDW");
    script.startEmpty("E");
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
    script.requireWrite();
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

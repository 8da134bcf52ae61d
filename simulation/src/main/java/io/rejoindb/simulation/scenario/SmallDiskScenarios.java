package io.rejoindb.simulation.scenario;

import io.rejoindb.consensus.model.Role;
import io.rejoindb.simulation.host.CoreHost;
import io.rejoindb.simulation.host.ReplicaProcess;

/** Members that fall behind on disks with no room for a snapshot beside the old store. */
final class SmallDiskScenarios {

  private SmallDiskScenarios() {}

  /**
   * D and E have discarded their stores when A and B lose their disks. Three disks are intact, so
   * the group must recover without force, which it could not if D and E had become empty.
   */
  static void wipeTwoBesideDiscardedStores(Script script) {
    cutPowerAfterDiscarding(script, "DE");
    script.startEmpty("AB");
    script.restart("CDE");
    script.declareAwaitedVolumesLost();
    script.requireWrite();
  }

  /**
   * The power cut takes the stores of C and D back to before the end of E's log. They apply nothing
   * until the recovery commits, which needs the voter E to accept one of those stores.
   */
  static void recoverWithOlderStores(Script script) {
    script.suspendFlushes("CD");
    isolateUntilCompaction(script, "E");
    script.heal();
    requireDiscardedStore(script, "E");
    script.cutPower("ABCDE");
    script.startEmpty("AB");
    script.restart("CDE");
    script.declareAwaitedVolumesLost();
    script.requireWrite();
  }

  /**
   * A and B roll back to a membership in which D and E are absent, and E's old volume matches it.
   * Only the log of C, which has discarded its store, shows that D must be heard.
   */
  static void rollBackTwoBesideDiscardedStore(Script script) {
    script.cutPower("DE");
    script.requireRole("DE", Role.ABSENT);
    var backups = script.copyVolumes("AB");
    script.restart("D");
    script.requireRole("D", Role.VOTER);
    cutPowerAfterDiscarding(script, "C");
    script.startOn(backups);
    script.restart("CE");
    script.requireRefusal();
  }

  /** All three complete copies are lost, so the best log belongs to a member without a store. */
  static void rollBackThreeBesideDiscardedStores(Script script) {
    var backups = script.copyVolumes("ABC");
    script.requireWrite();
    script.settle();
    cutPowerAfterDiscarding(script, "DE");
    var originals = script.copyVolumes("ABC");
    script.getGroup().checkers().faultBound().tolerateExcess();
    script.startOn(backups);
    script.restart("DE");
    script.requireRefusal();
    script.cutPower("ABC");
    script.startOn(originals);
  }

  /**
   * Only A has the last entry when the power fails. A and B start on each other's volumes, and no
   * other has room for a second store.
   */
  static void swapLatestLogBesideSmallDisks(Script script) {
    script.dropEntriesTo("BCDEW");
    script.submitWrites();
    script.settle();
    var originals = script.getVolumes("AB");
    script.cutPower("ABCDEW");
    script.heal();
    script
        .listProcesses("CDE")
        .forEach(process -> process.getVolume().limitCapacity(1.5, Scenario.SETTINGS.storage()));
    script.startSwapped(originals);
    script.restart("CDEW");
    script.requireWrite();
    script.cutPower("AB");
    script.startOn(originals);
  }

  /** Cuts the power of each of {@code names} once it has no store, and then that of the others. */
  static void cutPowerAfterDiscarding(Script script, String names) {
    isolateUntilCompaction(script, names);
    script.cutPower(names);
    script.heal();
    for (String name : names.split("", names.length())) {
      script.restart(name);
      requireDiscardedStore(script, name);
      script.cutPower(name);
    }
    script.cutPower("ABCDE");
  }

  private static void isolateUntilCompaction(Script script, String names) {
    script.partition(names);
    script.requireCompaction();
    script.requireCompaction();
  }

  private static void requireDiscardedStore(Script script, String name) {
    ReplicaProcess process = script.listProcesses(name).getFirst();
    process.getVolume().limitCapacity(1.5, Scenario.SETTINGS.storage());
    script.require(
        name + " discards its store",
        () -> {
          CoreHost core = process.getCore();
          return core != null && !core.getStorage().hasStore();
        });
  }
}

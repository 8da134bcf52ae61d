package io.rejoindb.simulation.scenario;

import io.rejoindb.consensus.model.Role;
import io.rejoindb.consensus.status.RecoveryObstacle;
import io.rejoindb.consensus.status.ReplicaEvent;
import io.rejoindb.platform.disk.Disk;
import io.rejoindb.simulation.disk.SimulatedDisk;
import io.rejoindb.simulation.host.Member;
import io.rejoindb.simulation.host.SimulatedVolume;
import io.rejoindb.simulation.kernel.SeededRandom;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Map;

/** Traces in which a member starts on an empty volume while its own is intact and detached. */
final class EmptyVolumeScenarios {
  private EmptyVolumeScenarios() {}

  /** A write is on A, B and C only. A starts empty, and B and C come back rolled back. */
  static void startEmptyBesideAbsentWitness(Script script) {
    script.cutPower("W");
    script.requireRole("W", Role.ABSENT);
    var backups = script.copyVolumes("BC");
    var intactVolume = script.getVolumes("A");
    WitnessScenarios.cutPowerAfterWriteWithoutDAndE(script);
    script.startOn(backups);
    script.startEmpty("A");
    script.restart("DEW");
    requireWaitUntilAttached(script, "A", intactVolume);
  }

  /**
   * A write is on A, B, C and D, and the witness has not heard of it. A and B start empty, and C
   * and D come back rolled back.
   */
  static void startTwoEmptyBesideOneWitness(Script script) {
    var backups = script.copyVolumes("CD");
    var intactVolumes = script.getVolumes("AB");
    script.partition("EW");
    script.requireWrite();
    script.cutPower("ABCDEW");
    script.heal();
    script.startOn(backups);
    script.startEmpty("AB");
    script.restart("EW");
    requireWaitUntilAttached(script, "AB", intactVolumes);
  }

  /**
   * A write is on A, B, C and the witness. A starts empty, and the others come back rolled back.
   */
  static void startEmptyBesideRolledBackWitness(Script script) {
    var backups = script.copyVolumes("BCW");
    var intactVolume = script.getVolumes("A");
    WitnessScenarios.cutPowerAfterWriteWithoutDAndE(script);
    script.startOn(backups);
    script.startEmpty("A");
    script.restart("DE");
    requireWaitUntilAttached(script, "A", intactVolume);
  }

  /**
   * A, B and C remove the witness, and write. A starts empty, and B and C come back rolled back.
   */
  static void startEmptyBesideRemovedWitness(Script script) {
    script.activateLatestFormat();
    script.cutPower("DE");
    script.requireRole("DE", Role.ABSENT);
    var backups = script.copyVolumes("BC");
    var intactVolumes = script.getVolumes("ABC");
    script.cutPower("W");
    script.requireWrite();
    script.cutPower("ABC");
    script.startOn(backups);
    script.startEmpty("A");
    script.restart("DEW");
    requireWaitUntilAttached(script, "ABC", intactVolumes);
  }

  /** A trusted witness shows that no write is missing, so one empty volume needs no operator. */
  static void startEmptyBesideWitnessVoter(Script script) {
    script.cutPower("ABCDEW");
    script.startEmpty("A");
    script.restart("BCDEW");
    script.requireEvent(ReplicaEvent.Kind.RECOVERY_SKIPPED_VOLUME);
    script.requireWrite();
  }

  /** Two volumes are destroyed in a power cut, and each needs a declaration. */
  static void declareEmptyMemberLost(Script script) {
    script.cutPower("ABCDEW");
    script.startEmpty("AB");
    script.restart("CDEW");
    script.requireRefusal();
    script.declareLost("A");
    script.requireRefusal();
    script.declareLost("B");
    script.requireWrite();
  }

  /**
   * A's own volume has lost its data in a power cut. No intact one can exist, so none is awaited.
   */
  static void startOnCorruptVolume(Script script) {
    script.cutPower("ABCDEW");
    SimulatedVolume volume = script.listProcesses("A").getFirst().getVolume();
    // The flipped bit tells the checkers of the damage, but may never be read.
    var _ = volume.corrupt(new SeededRandom(0));
    Disk disk = new SimulatedDisk(volume.getDevice(), new SeededRandom(0), () -> {});
    try {
      for (String name : disk.list(Disk.ROOT)) {
        if (name.startsWith("data-")) {
          disk.deleteRecursively(name);
        }
      }
      disk.syncDirectory(Disk.ROOT);
    } catch (IOException unexpected) {
      throw new UncheckedIOException(unexpected);
    }
    script.restart("A");
    script.settle();
    script.cutPower("A");
    script.restart("ABCDEW");
    script.requireWrite();
  }

  private static void requireWaitUntilAttached(
      Script script, String names, Map<Member, SimulatedVolume> intactVolumes) {
    script.tryWrite();
    script.requireObstacleOnAnyMember(RecoveryObstacle.Kind.WAITING_FOR_VOLUMES);
    script.requireRefusal();
    // The checker counts a member as damaged until it votes again, also on its intact volume.
    script.getGroup().checkers().faultBound().tolerateExcess();
    script.cutPower(names);
    script.startOn(intactVolumes);
    script.requireWrite();
  }
}

package io.rejoindb.simulation.scenario;

import static io.rejoindb.simulation.kernel.EventLoop.MILLISECOND;
import static io.rejoindb.simulation.kernel.EventLoop.SECOND;

import io.rejoindb.consensus.message.Message;
import io.rejoindb.consensus.model.Role;
import io.rejoindb.consensus.status.ReplicaEvent;
import io.rejoindb.platform.disk.Disk;
import io.rejoindb.simulation.disk.SimulatedDisk;
import io.rejoindb.simulation.host.ClientRequest;
import io.rejoindb.simulation.host.ExitCause;
import io.rejoindb.simulation.host.Member;
import io.rejoindb.simulation.host.ReplicaProcess;
import io.rejoindb.simulation.host.SimulatedVolume;
import io.rejoindb.simulation.kernel.SeededRandom;
import io.rejoindb.storage.identity.VolumeRoot;
import io.rejoindb.storage.log.LogReader;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/** Traces in which intact volumes are attached to the wrong members, or return after a recovery. */
final class DonorScenarios {
  private DonorScenarios() {}

  /** A write is on A, B, C and D. C and D roll back, and A and B get each other's large volumes. */
  static void swapTwoHoldersAndRollBackTwo(Script script) {
    script.partition("EW");
    var backups = script.copyVolumes("CD");
    var originals = script.getVolumes("AB");
    script.requireWrite();
    script.cutPower("ABCDEW");
    script.heal();
    script.startOn(backups);
    script.restart("EW");
    script.settle();
    script.startSwapped(originals);
    script.listProcesses("AB").forEach(process -> process.setVerificationTime(5 * SECOND));
    script.requireWrite();
    returnVolumes(script, "AB", originals);
  }

  /**
   * A write is on A, B and C. B and C roll back, and A's volume is on a slow member of another
   * group.
   */
  static void swapHolderWithOtherGroup(Script script) {
    var backups = script.copyVolumes("BC");
    var original = script.getVolumes("A");
    script.partition("DE");
    loseWriteFromAllButA(script, backups);
    script.requireRefusal();
    script.startDonor(original, SECOND);
    script.requireWrite();
    returnVolumes(script, "A", original);
  }

  /** A's volume is offered, returns to A while its donor is paused, and gets a write. */
  static void resumeDonorWithOutdatedOffer(Script script) {
    var original = script.getVolumes("A");
    script.transferLeadership("B");
    script.cutPower("A");
    ReplicaProcess donor = script.startDonor(original, MILLISECOND);
    script.settle();
    Runnable resumeDonor = script.suspend(List.of(donor));
    // The offer still matches a learner's seat, through the generation with which A last voted.
    script.dropEntriesTo("A");
    script.restart("A");
    script.requireEvent(ReplicaEvent.Kind.JOINED_MATCHING);
    script.requireRole("A", Role.LEARNER);
    var backups = script.copyVolumes("BC");
    script.dropEntriesTo("DE");
    script.requireRole("A", Role.VOTER);
    loseWriteFromAllButA(script, backups);
    resumeDonor.run();
    script.requireRefusal();
    returnVolumes(script, "A", original);
  }

  /**
   * Beyond the bound: a write is on A and B of three. B rolls back, and A starts empty while its
   * volume is being verified.
   */
  static void startEmptyBesideVerifyingDonor(Script script) {
    script.getGroup().checkers().faultBound().tolerateExcess();
    var backup = script.copyVolumes("B");
    script.partition("C");
    script.requireWrite();
    script.cutPower("ABC");
    script.heal();
    script.startDonor(script.getVolumes("A"), 5 * SECOND);
    script.startOn(backup);
    script.restart("C");
    script.getGroup().environment().loop().runFor(SECOND);
    script.startEmpty("A");
    script.requireWrite();
  }

  /**
   * A runs on an empty volume, and the donor of its own, whose log is no later, never verifies it.
   */
  static void recoverBesideHungDonor(Script script) {
    script.settle();
    script.cutPower("ABC");
    ReplicaProcess donor = script.startDonor(script.getVolumes("A"), 3_600 * SECOND);
    script.settle();
    script.startEmpty("A");
    script.restart("BC");
    script.declareAwaitedVolumesLost();
    script.requireWrite();
    donor.crash(ExitCause.KILLED);
  }

  /** A refuses a volume, and the donor of its own stops while verifying. The witness stands in. */
  static void pauseVerifyingDonor(Script script) {
    var original = script.getVolumes("A");
    script.cutPower("ABCDEW");
    ReplicaProcess donor = script.startDonor(original, 60 * SECOND);
    script.startOnVolumeOfOtherGroup("A");
    script.restart("BCDEW");
    script.requireRefusal();
    donor.pause();
    script.requireWrite();
    donor.crash(ExitCause.KILLED);
    returnVolumes(script, "A", original);
  }

  /** A refuses a volume, its own is nowhere, and the operator declares it lost. */
  static void declareRefusingMemberLost(Script script) {
    var original = script.getVolumes("A");
    script.cutPower("ABC");
    script.startOnVolumeOfOtherGroup("A");
    script.restart("BC");
    script.requireRefusal();
    script
        .getGroup()
        .operator()
        .declareLost(script.listProcesses("A").getFirst().getMember(), _ -> true);
    script.requireWrite();
    returnVolumes(script, "A", original);
  }

  /**
   * C is absent from a group of three, and A's volume is donated. If B and C could recover, the
   * intact A and a rolled-back B would later recover without C.
   */
  static void donateVoterBesideAbsentMember(Script script) {
    script.cutPower("C");
    script.requireRole("C", Role.ABSENT);
    var backup = script.copyVolumes("B");
    var original = script.getVolumes("A");
    script.cutPower("AB");
    script.startDonor(original, MILLISECOND);
    script.startOnVolumeOfOtherGroup("A");
    script.restart("BC");
    script.tryWrite();
    script.cutPower("BC");
    script.startOn(backup);
    returnVolumes(script, "A", original);
    script.requireWrite();
  }

  /**
   * Beyond the bound: A, B and C serve behind a partition. C is cloned, and copies of A and B are
   * swapped.
   */
  static void swapCopiesOfRunningMembers(Script script) {
    script.partition("ABC");
    var copies = script.copyVolumes("AB");
    script.startOn(script.copyVolumes("C"));
    script.requireWrite();
    script.startSwapped(copies);
    script.requireEvent(ReplicaEvent.Kind.RECOVERY_MEMBERSHIP_APPENDED);
    script.settle();
  }

  /** A appends an entry that reaches nobody. The witness stands in for A, which then returns. */
  static void returnWithUnseenEntries(Script script) {
    long writeId = returnWithUnseenWrite(script, script::requireWrite);
    script.check(
        "A has set its last entry aside", listSetAsideWriteIds(script).equals(List.of(writeId)));
  }

  /** The same, after the others have compacted the recovery's entry. */
  static void returnWithUnseenEntriesToSnapshot(Script script) {
    long writeId = returnWithUnseenWrite(script, script::requireCompaction);
    script.check("A has set its last entry aside", listSetAsideWriteIds(script).contains(writeId));
    script.check(
        "A has installed a snapshot", script.countEvents(ReplicaEvent.Kind.SNAPSHOT_INSTALLED) > 0);
  }

  /** A returns with an uncommitted entry after the others have restarted one at a time. */
  static void returnToSnapshotAfterRollingRestart(Script script) {
    script.partition("A");
    script.submitWrites();
    script.settle();
    script.cutPower("A");
    script.heal();
    for (String name : List.of("B", "C", "D")) {
      script.requireWrite();
      script.cutPower(name);
      script.restart(name);
      script.requireEvent(ReplicaEvent.Kind.PROMOTED);
      script.requireRole(name, Role.VOTER);
    }
    script.requireCompaction();
    script.requireConvergence();
    script.check(
        "A has installed a snapshot, and set nothing aside",
        script.countEvents(ReplicaEvent.Kind.SNAPSHOT_INSTALLED) > 0
            && script.countEvents(ReplicaEvent.Kind.LOG_SET_ASIDE) == 0);
  }

  private static long returnWithUnseenWrite(Script script, Runnable laterWrites) {
    // An election before the power cut would make the conflict an ordinary one.
    script.dropMessages((_, _, message) -> message instanceof Message.VoteRequest);
    script.partition("A");
    ClientRequest write = script.submitWrites().getFirst();
    script.settle();
    script.cutPower("ABCDEW");
    script.heal();
    script.restart("BCDEW");
    laterWrites.run();
    script.requireConvergence();
    script.cutPower("A");
    return write.getId();
  }

  private static List<Long> listSetAsideWriteIds(Script script) {
    SimulatedVolume volume = script.listProcesses("A").getFirst().getVolume();
    Disk disk = new SimulatedDisk(volume.getDevice(), new SeededRandom(0), () -> {});
    List<Long> writeIds = new ArrayList<>();
    try {
      for (String name : disk.list(Disk.ROOT)) {
        if (name.startsWith(VolumeRoot.SET_ASIDE_PREFIX)) {
          LogReader log = LogReader.openReadOnly(disk, name, Scenario.SETTINGS.storage().log());
          log.scanEntries(
              log.getRange().base().index().next(),
              entry -> writeIds.add(ClientRequest.findWriteId(entry)));
        }
      }
    } catch (IOException unexpected) {
      throw new UncheckedIOException(unexpected);
    }
    return writeIds;
  }

  /** Writes on A, B and C, and restarts the group with B and C rolled back and A refusing. */
  private static void loseWriteFromAllButA(Script script, Map<Member, SimulatedVolume> backups) {
    script.requireWrite();
    script.cutPower("ABCDE");
    script.heal();
    script.startOn(backups);
    script.restart("DE");
    script.startOnVolumeOfOtherGroup("A");
  }

  private static void returnVolumes(
      Script script, String names, Map<Member, SimulatedVolume> volumes) {
    script.cutPower(names);
    script.startOn(volumes);
  }
}

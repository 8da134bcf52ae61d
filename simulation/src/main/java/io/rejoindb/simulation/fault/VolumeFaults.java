package io.rejoindb.simulation.fault;

import io.rejoindb.simulation.control.Scheduler;
import io.rejoindb.simulation.host.Cluster;
import io.rejoindb.simulation.host.Member;
import io.rejoindb.simulation.host.ReplicaProcess;
import io.rejoindb.simulation.host.SimulatedVolume;
import io.rejoindb.simulation.kernel.SeededRandom;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;

/** Wrong, stale, cloned, empty and failing volumes. Each method returns whether it did anything. */
final class VolumeFaults {
  private final FaultContext context;
  private final Supervisor supervisor;
  private final ProcessFaults processFaults;
  private final NetworkFaults networkFaults;
  private final Cluster cluster;
  private final Scheduler scheduler;
  private final SeededRandom random;
  private final Map<Member, List<SimulatedVolume>> snapshots = new HashMap<>();

  VolumeFaults(
      FaultContext context,
      Supervisor supervisor,
      ProcessFaults processFaults,
      NetworkFaults networkFaults) {
    this.context = context;
    this.supervisor = supervisor;
    this.processFaults = processFaults;
    this.networkFaults = networkFaults;
    this.cluster = context.getGroup().cluster();
    this.scheduler = context.getGroup().scheduler();
    this.random = context.getRandom();
  }

  /** Keeps a copy of the process's volume for a later rollback. */
  void takeSnapshot(ReplicaProcess process) {
    if (process.getMember().equals(process.getVolume().getOwner())) {
      snapshots
          .computeIfAbsent(process.getMember(), _ -> new ArrayList<>())
          .add(cluster.copyVolume(process.getVolume()));
    }
  }

  boolean wipe(Member member) {
    return restartDamaged(member, cluster::createVolume);
  }

  boolean rollBack(Member member) {
    return restartDamaged(member, () -> restoreSnapshot(member));
  }

  boolean startClone(Member member) {
    return startBeside(member, () -> cluster.copyVolume(scheduler.getProcess(member).getVolume()));
  }

  boolean startDuplicateProcess(Member member) {
    return startBeside(
        member, () -> random.nextBoolean() ? cluster.createVolume() : restoreSnapshot(member));
  }

  boolean swapVolumes(Member first, Member second) {
    SimulatedVolume firstVolume = scheduler.getProcess(first).getVolume();
    SimulatedVolume secondVolume = scheduler.getProcess(second).getVolume();
    if (!first.equals(firstVolume.getOwner())
        || !second.equals(secondVolume.getOwner())
        || first.equals(second)) {
      return false;
    }
    restartOn(first, () -> secondVolume);
    restartOn(second, () -> firstVolume);
    return true;
  }

  boolean swapWithOtherGroup(Member member) {
    SimulatedVolume volume = scheduler.getProcess(member).getVolume();
    if (!member.equals(volume.getOwner())) {
      return false;
    }
    restartOn(member, cluster::createVolumeOfOtherGroup);
    ReplicaProcess donor = supervisor.startInOtherGroup(volume);
    if (random.nextBoolean()) {
      context.scheduleFault(
          context.drawDuration(),
          () -> processFaults.pause(donor, context.drawDuration(), random.nextBoolean()));
    }
    return true;
  }

  /** Gives {@code member} the volume of {@code other}, or a copy, while {@code other} keeps it. */
  boolean attachForeignVolume(Member member, Member other) {
    SimulatedVolume volume = scheduler.getProcess(other).getVolume();
    if (member.equals(other) || !other.equals(volume.getOwner())) {
      return false;
    }
    boolean copied = random.nextBoolean() && context.permitsDamage(other);
    restartOn(member, () -> copied ? cluster.copyVolume(volume) : volume);
    return true;
  }

  boolean flipBit(ReplicaProcess process) {
    if (!process.getMember().equals(process.getVolume().getOwner())
        || !context.permitsDamage(process.getMember())) {
      return false;
    }
    var path = process.getVolume().corrupt(random);
    cluster.getEnvironment().trace().recordDecision("fault", () -> "corrupts " + path);
    if (random.nextBoolean()) {
      process.crash(processFaults.drawCrashCause());
    }
    return true;
  }

  void failSync(ReplicaProcess process) {
    process.getDisk().failNextSync();
    context.scheduleUndo(context.drawLongDuration(), process.getDisk()::cancelFaults);
  }

  void fillDisk(ReplicaProcess process) {
    var device = process.getVolume().getDevice();
    device.setFull(true);
    context.scheduleUndo(2 * context.drawDuration(), () -> device.setFull(false));
  }

  void shrinkDisk(ReplicaProcess process) {
    SimulatedVolume volume = process.getVolume();
    volume.limitCapacity(random.nextDouble(0.9, 1.9), cluster.getSettings().storage());
    long isolationDuration = context.drawLongDuration();
    networkFaults.isolate(process, isolationDuration);
    context.scheduleUndo(
        4 * isolationDuration, () -> volume.getDevice().setStoreCapacity(Long.MAX_VALUE));
  }

  void hangDisk(ReplicaProcess process) {
    process.setDiskHung(true);
    context.scheduleUndo(2 * context.drawDuration(), () -> process.setDiskHung(false));
  }

  private boolean restartDamaged(Member member, Supplier<SimulatedVolume> volume) {
    if (!context.permitsDamage(member)) {
      return false;
    }
    restartOn(member, volume);
    return true;
  }

  private void restartOn(Member member, Supplier<SimulatedVolume> volume) {
    ReplicaProcess predecessor = scheduler.getProcess(member);
    predecessor.crash(processFaults.drawCrashCause());
    supervisor.start(member, volume.get());
    if (random.drawChance(0.3)) {
      processFaults.pause(scheduler.getProcess(member), context.drawDuration(), false);
    }
    if (random.drawChance(0.3)) {
      processFaults.cutPower();
    }
  }

  /** Starts a replacement, and leaves the predecessor running, paused or cut off. */
  private boolean startBeside(Member member, Supplier<SimulatedVolume> volume) {
    if (!context.permitsDamage(member)) {
      return false;
    }
    ReplicaProcess zombie = scheduler.getProcess(member);
    supervisor.start(member, volume.get());
    long duration = random.nextBoolean() ? context.drawDuration() : context.drawLongDuration();
    switch (random.nextInt(4)) {
      case 0 -> processFaults.pause(zombie, duration, random.nextBoolean());
      case 1 -> networkFaults.isolateWithOthers(zombie, duration);
      default -> {}
    }
    if (random.drawChance(0.15)) {
      ReplicaProcess replacement = scheduler.getProcess(member);
      context.scheduleFault(
          context.drawDuration(), () -> replacement.crash(processFaults.drawCrashCause()));
    }
    return true;
  }

  /** Returns a copy of a snapshot, more often a recent one; an empty volume if there is none. */
  private SimulatedVolume restoreSnapshot(Member member) {
    List<SimulatedVolume> taken = snapshots.getOrDefault(member, List.of());
    if (taken.isEmpty()) {
      return cluster.createVolume();
    }
    SimulatedVolume restored =
        cluster.copyVolume(random.nextBoolean() ? taken.getLast() : random.drawElement(taken));
    restored.getDevice().losePower(random);
    return restored;
  }
}

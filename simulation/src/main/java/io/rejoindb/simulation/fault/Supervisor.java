package io.rejoindb.simulation.fault;

import static io.rejoindb.simulation.kernel.EventLoop.MILLISECOND;

import io.rejoindb.consensus.model.VolumeUse;
import io.rejoindb.simulation.control.Scheduler;
import io.rejoindb.simulation.host.Cluster;
import io.rejoindb.simulation.host.CoreHost;
import io.rejoindb.simulation.host.ExitCause;
import io.rejoindb.simulation.host.Member;
import io.rejoindb.simulation.host.Observer;
import io.rejoindb.simulation.host.ReplicaProcess;
import io.rejoindb.simulation.host.SimulatedVolume;
import io.rejoindb.simulation.invariant.FaultBound;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * The scheduler's routine: it restarts a member whose process has exited, and in time takes a
 * refused volume away. It does no damage of its own where an intact volume exists.
 */
final class Supervisor implements Observer {
  private final FaultContext context;
  private final Cluster cluster;
  private final Scheduler scheduler;
  private final FaultBound faultBound;
  private final Set<Member> suspendedMembers = new HashSet<>();
  private final Set<SimulatedVolume> refusedByOwner = new HashSet<>();

  Supervisor(FaultContext context) {
    this.context = context;
    this.cluster = context.getGroup().cluster();
    this.scheduler = context.getGroup().scheduler();
    this.faultBound = context.getGroup().checkers().faultBound();
  }

  /** Does not restart {@code member} for {@code duration}. */
  void suspendRestarts(Member member, long duration) {
    suspendedMembers.add(member);
    context.scheduleUndo(
        duration,
        () -> {
          suspendedMembers.remove(member);
          ensureRunning(member);
        });
  }

  /** Starts a process, and publishes its address at once or late. */
  ReplicaProcess start(Member member, SimulatedVolume volume) {
    ReplicaProcess process = scheduler.start(member, volume);
    publishAddress(member);
    return process;
  }

  void publishAddress(Member member) {
    long delay = context.getRandom().drawChance(0.3) ? context.drawDuration() : 0;
    context.scheduleUndo(delay, () -> scheduler.publishAddress(member));
  }

  @Override
  public void onProcessExited(ReplicaProcess process, ExitCause cause) {
    if (!process.getMember().isOfOtherGroup()) {
      context.scheduleUndo(context.drawDuration(), () -> ensureRunning(process.getMember()));
    }
  }

  @Override
  public void onVolumeLocked(ReplicaProcess process) {
    if (!context.isActive()) {
      context.scheduleUndo(0, this::removeLockWaiters);
    }
  }

  @Override
  public void onCoreStarted(CoreHost core) {
    if (core.getIdentity().volumeUse() != VolumeUse.REFUSED) {
      return;
    }
    ReplicaProcess process = core.getProcess();
    if (process.getMember().equals(process.getVolume().getOwner())) {
      refusedByOwner.add(process.getVolume());
    }
    scheduleDetachment(process);
  }

  /** Gives {@code volume} to a member of another group, for some time. */
  ReplicaProcess startInOtherGroup(SimulatedVolume volume) {
    ReplicaProcess process = scheduler.startInOtherGroup(volume);
    scheduleDetachment(process);
    return process;
  }

  private void scheduleDetachment(ReplicaProcess process) {
    long delay = context.getRandom().nextLong(100 * MILLISECOND, context.drawLongDuration());
    context.scheduleUndo(delay, () -> process.crash(ExitCause.KILLED));
  }

  /** Ends the processes that wait for a lock, so that every member gets an unlocked volume. */
  void removeLockWaiters() {
    for (ReplicaProcess process : cluster.listProcesses()) {
      ReplicaProcess holder = process.getVolume().getLockHolder();
      if (holder != null && holder != process) {
        process.crash(ExitCause.KILLED);
      }
    }
  }

  void ensureRunning(Member member) {
    if ((context.isActive() && !scheduler.isMember(member))
        || suspendedMembers.contains(member)
        || scheduler.getProcess(member).isRunning()) {
      return;
    }
    List<ReplicaProcess> others = cluster.listProcesses(member);
    SimulatedVolume volume = chooseVolume(member);
    boolean inUse = others.stream().anyMatch(process -> process.getVolume() == volume);
    if (inUse || (!others.isEmpty() && (!context.isActive() || faultBound.isDamaged(member)))) {
      scheduler.adopt(others.getLast());
      publishAddress(member);
    } else {
      start(member, volume);
    }
  }

  /** Returns the volume on which {@code member} restarts if no fault interferes. */
  SimulatedVolume chooseVolume(Member member) {
    SimulatedVolume intact = faultBound.findIntactVolume(member);
    SimulatedVolume last = scheduler.getProcess(member).getVolume();
    if (intact != null && !faultBound.isDamaged(member) && isOwnOrEmpty(intact, member)) {
      return intact;
    }
    boolean lastUsable = isUsable(last, member);
    // The scheduler may discard a clone, and go back to the original.
    if (intact != null
        && isUsable(intact, member)
        && context.getRandom().drawChance(lastUsable ? 0.3 : 0.7)) {
      return intact;
    }
    return lastUsable ? last : cluster.createVolume();
  }

  private static boolean isOwnOrEmpty(SimulatedVolume volume, Member member) {
    return volume.getOwner() == null || member.equals(volume.getOwner());
  }

  private boolean isUsable(SimulatedVolume volume, Member member) {
    ReplicaProcess lastProcess = scheduler.getProcess(member);
    return isOwnOrEmpty(volume, member)
        && !refusedByOwner.contains(volume)
        && !(lastProcess.getVolume() == volume && lastProcess.hasRefusedVolume());
  }
}

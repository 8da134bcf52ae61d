package io.rejoindb.simulation.controller;

import io.rejoindb.config.Placement;
import io.rejoindb.consensus.model.Generation;
import io.rejoindb.consensus.model.LossDeclaration;
import io.rejoindb.consensus.model.MemberName;
import io.rejoindb.consensus.model.MembershipEntry;
import io.rejoindb.consensus.model.Seat;
import io.rejoindb.consensus.status.RecoveryObstacle;
import io.rejoindb.consensus.status.ReplicaStatus;
import io.rejoindb.controller.core.MachineState;
import io.rejoindb.simulation.control.Convergence;
import io.rejoindb.simulation.control.Operator;
import io.rejoindb.simulation.host.CoreHost;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Ends the waits that the hook's inventory forces on the controller. Each step removes one cause,
 * and leaves the rest of the repair to the controller.
 */
final class SiteOperator {
  /** Why a group needed an operator. */
  enum OperatorCause {
    FENCED_MACHINE_REUSED_EARLY,
    LOST_MEMBER_HAS_UNFENCED_VOLUME,
    INTACT_MEMBER_HAS_FENCED_VOLUME,
    REPLACEMENT_DETACHED_INTACT_VOLUME,
    NO_FREE_MACHINE
  }

  private final Machines machines;
  private final Set<LossDeclaration> sentDeclarations = new HashSet<>();

  SiteOperator(Machines machines) {
    this.machines = machines;
  }

  /** Removes one cause of a recovery's wait, and fails the run if there is none. */
  void removeCauseOfWait() {
    for (CoreHost core : machines.listReachableCores()) {
      OperatorCause cause = tryRemoveCause(core.getStatus());
      if (cause != null) {
        machines.getGroup().environment().counters().increment(cause);
        return;
      }
    }
    if (!tryProvideMachine()) {
      throw new Convergence(machines.getGroup()).createViolation();
    }
    machines.getGroup().environment().counters().increment(OperatorCause.NO_FREE_MACHINE);
  }

  /** Fenced machines and spares can leave a serving group no machine for a replacement. */
  private boolean tryProvideMachine() {
    List<Placement.Machine> unassignedMachines =
        Machines.ALL.stream()
            .filter(machine -> machines.listAssignedNames(machine).isEmpty())
            .toList();
    if (unassignedMachines.isEmpty()
        || unassignedMachines.stream()
            .anyMatch(machine -> machines.getState(machine) != MachineState.FENCED)
        || machines.getGroup().cluster().listServingCores().isEmpty()) {
      return false;
    }
    machines.bringUp(unassignedMachines.getFirst());
    return true;
  }

  private @Nullable OperatorCause tryRemoveCause(ReplicaStatus status) {
    RecoveryObstacle obstacle = status.obstacle();
    MembershipEntry entry = status.membership();
    if (obstacle == null || entry == null || !obstacle.kind().isResolvedByDeclaration()) {
      return null;
    }
    boolean isLostVolumeAwaited =
        entry.membership().seats().stream()
            .filter(seat -> obstacle.members().contains(seat.name()))
            .map(Seat::generation)
            .anyMatch(generation ->
                generation != null && machines.findMachineOfLostVolume(generation).isPresent());
    for (Seat seat : entry.membership().seats()) {
      Generation generation = seat.generation();
      if (generation != null && !seat.isWitness()) {
        boolean isAwaited = obstacle.members().contains(seat.name());
        OperatorCause cause =
            tryRemoveCause(seat.name(), generation, isAwaited, isLostVolumeAwaited);
        if (cause != null) {
          return cause;
        }
      }
    }
    return null;
  }

  private @Nullable OperatorCause tryRemoveCause(
      MemberName name, Generation generation, boolean isAwaited, boolean isLostVolumeAwaited) {
    Placement.Machine machine = machines.findMachineOfLostVolume(generation).orElse(null);
    if (machine == null) {
      // Counted as damaged, an intact member also keeps the controller from declaring a lost one.
      return isKubernetes() && (isAwaited || isLostVolumeAwaited)
          ? tryClarifyIntactVolume(name, generation)
          : null;
    }
    if (!isAwaited) {
      return null;
    }
    if (machines.getState(machine) != MachineState.FENCED) {
      return tryDeclareLost(name, generation) ? OperatorCause.FENCED_MACHINE_REUSED_EARLY : null;
    }
    return isKubernetes() && machines.hasUnfencedVolume(name) && tryDeclareLost(name, generation)
        ? OperatorCause.LOST_MEMBER_HAS_UNFENCED_VOLUME
        : null;
  }

  /** The controller counts a member on a new volume, or on a possible copy, as damaged. */
  private @Nullable OperatorCause tryClarifyIntactVolume(MemberName name, Generation generation) {
    if (machines.tryReattachVolume(name, generation)) {
      return OperatorCause.REPLACEMENT_DETACHED_INTACT_VOLUME;
    }
    return machines.tryDeleteEarlierVolumes(name, generation)
        ? OperatorCause.INTACT_MEMBER_HAS_FENCED_VOLUME
        : null;
  }

  private boolean tryDeclareLost(MemberName name, Generation generation) {
    LossDeclaration declaration = new LossDeclaration(name, generation);
    if (!sentDeclarations.add(declaration)) {
      return false;
    }
    machines.listReachableCores().forEach(core -> Operator.sendDeclaration(core, declaration));
    return true;
  }

  private boolean isKubernetes() {
    return machines.getKind() == Machines.Kind.KUBERNETES;
  }
}

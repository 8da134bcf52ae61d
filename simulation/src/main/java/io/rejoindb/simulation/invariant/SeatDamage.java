package io.rejoindb.simulation.invariant;

import io.rejoindb.consensus.model.HistoryId;
import io.rejoindb.consensus.model.LogPosition;
import io.rejoindb.simulation.host.CoreHost;
import io.rejoindb.simulation.host.Member;
import io.rejoindb.simulation.host.ReplicaProcess;
import io.rejoindb.simulation.host.SimulatedVolume;
import io.rejoindb.simulation.host.SimulatedVolume.Lineage;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Whether the member in one seat is damaged, and how far its repair has come. */
final class SeatDamage {
  /** The running processes that were never admitted, or that a recovery replaced unprepared. */
  private final List<ReplicaProcess> unaccountedProcesses = new ArrayList<>();

  /** The running processes of the member that were given a foreign volume. */
  private final List<ReplicaProcess> refusingProcesses = new ArrayList<>();

  /** The running processes of other members that were given a volume of this one. */
  private final List<ReplicaProcess> donorProcesses = new ArrayList<>();

  /** What a process can open without damage; null until the member's first process starts. */
  private @Nullable Lineage intactLineage;

  /** The last positions proposed when {@code unaccountedProcesses} became empty. */
  private Map<HistoryId, LogPosition> repairThresholds = Map.of();

  /** What the member's latest core started on. */
  private @Nullable Lineage lastLineage;

  private boolean damaged;

  boolean isDamaged() {
    return damaged;
  }

  @Nullable SimulatedVolume findIntactVolume() {
    return intactLineage != null && intactLineage.equals(intactLineage.volume().getLineage())
        ? intactLineage.volume()
        : null;
  }

  /** Returns whether opening {@code volume} damages the member. */
  boolean recordOpening(SimulatedVolume volume) {
    if (intactLineage == null) {
      intactLineage = volume.getLineage();
    }
    return !volume.getLineage().equals(intactLineage);
  }

  void recordCoreStart(CoreHost core) {
    lastLineage = core.getOpenedLineage();
  }

  /** Returns whether {@code volume} is as the member's latest core left it. */
  boolean isLastOpened(SimulatedVolume volume) {
    return volume.getLineage().equals(lastLineage);
  }

  void markDamaged(Map<HistoryId, LogPosition> lastProposed) {
    damaged = true;
    repairThresholds = new HashMap<>(lastProposed);
  }

  void addRefusing(ReplicaProcess process) {
    refusingProcesses.add(process);
  }

  void addDonor(ReplicaProcess process) {
    donorProcesses.add(process);
  }

  Optional<Member> findRefusingMember() {
    return refusingProcesses.stream().map(ReplicaProcess::getMember).findFirst();
  }

  /** Returns whether another member runs on a volume of this one that is not the intact one. */
  boolean hasDonatedCopy() {
    return donorProcesses.stream()
        .anyMatch(donor -> !donor.getVolume().getLineage().equals(intactLineage));
  }

  void removeProcess(ReplicaProcess process, Map<HistoryId, LogPosition> lastProposed) {
    refusingProcesses.remove(process);
    donorProcesses.remove(process);
    removeUnaccounted(process, lastProposed);
  }

  void addUnaccounted(ReplicaProcess process) {
    if (!unaccountedProcesses.contains(process)) {
      unaccountedProcesses.add(process);
    }
  }

  void removeUnaccounted(ReplicaProcess process, Map<HistoryId, LogPosition> lastProposed) {
    if (unaccountedProcesses.remove(process) && damaged) {
      repairThresholds = new HashMap<>(lastProposed);
    }
  }

  /** Repairs the member if the commit of {@code position} does so, and returns whether it did. */
  boolean repairAt(HistoryId history, LogPosition position, CoreHost holder) {
    if (!unaccountedProcesses.isEmpty()
        || !position.isAfter(repairThresholds.getOrDefault(history, LogPosition.ZERO))) {
      return false;
    }
    damaged = false;
    intactLineage = holder.getOpenedLineage();
    return true;
  }
}

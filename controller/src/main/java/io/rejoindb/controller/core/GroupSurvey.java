package io.rejoindb.controller.core;

import io.rejoindb.admin.status.GroupView;
import io.rejoindb.admin.status.Observation;
import io.rejoindb.consensus.model.MemberName;
import io.rejoindb.consensus.model.Report;
import io.rejoindb.consensus.model.Seat;
import io.rejoindb.consensus.model.VolumeUse;
import io.rejoindb.consensus.status.ReplicaStatus;
import java.util.List;
import java.util.Optional;

/** The answers of one group's processes, and an inventory that was requested after them. */
record GroupSurvey(GroupView view, Inventory inventory, FencedGenerations fencedGenerations) {
  /**
   * Returns whether the group serves, every seat has a running voter, and no other name is known.
   */
  static boolean isComplete(GroupView view) {
    List<Seat> seats = view.getSeats();
    return view.findLeader().isPresent()
        && seats.stream().allMatch(seat -> seat.isVoter() && view.findProcess(seat).isPresent())
        && view.observations().size() == seats.size();
  }

  boolean hasLeader() {
    return view.findLeader().isPresent();
  }

  List<Seat> listDataSeats() {
    return view.getSeats().stream().filter(seat -> !seat.isWitness()).toList();
  }

  boolean hasSeat(MemberName name) {
    return view.getSeats().stream().anyMatch(seat -> seat.name().equals(name));
  }

  /** Returns whether a process of {@code name} answers the controller or the leader. */
  boolean isResponding(MemberName name) {
    Observation observation = view.getObservation(name);
    return observation.status() != null
        || observation.isRejected()
        || view.findLeader().stream()
            .flatMap(leader -> leader.core().followers().stream())
            .anyMatch(follower -> follower.responsive() && follower.peer().name().equals(name));
  }

  /**
   * Returns whether the scheduler has given up the volume with the generation of {@code seat}, and
   * the member has no unseen volume that may have a later one.
   */
  boolean isVolumeLost(Seat seat) {
    return isVolumeFenced(seat)
        || (fencedGenerations.contains(seat)
            && isOnNewVolume(seat)
            && inventory.listVolumeMachines(seat.name()).size() == 1);
  }

  /** Like {@link #isVolumeLost}, by this round's inventory alone. */
  boolean isVolumeFenced(Seat seat) {
    Optional<Inventory.Machine> admitted = findAdmittedMachine(seat);
    if (admitted.isEmpty()) {
      return inventory.areAllVolumesFenced(seat.name());
    }
    return admitted.get().isFenced()
        && inventory.listVolumeMachines(seat.name()).contains(admitted.get())
        && (findOwnReport(seat).isPresent()
            || inventory
                .findAssignedMachine(seat.name())
                .filter(Inventory.Machine::isFenced)
                .isPresent());
  }

  /**
   * Returns the data members that count against the fault bound, as far as that can be seen. A
   * member of a fenced machine counts even if it runs: its volume is then a copy, of unknown age.
   */
  List<MemberName> listDamagedMembers() {
    return listDataSeats().stream()
        .filter(seat ->
            wasOnFencedMachine(seat) || fencedGenerations.contains(seat) || isOnNewVolume(seat))
        .map(Seat::name)
        .toList();
  }

  /** Returns whether the member runs on another volume than the one on which it last voted. */
  boolean isOnNewVolume(Seat seat) {
    return findOwnReport(seat)
        .filter(report ->
            seat.isVoter()
                ? !seat.isListedIn(report.generations())
                : seat.lastVoterGeneration() == null
                    || !report.generations().contains(seat.lastVoterGeneration()))
        .isPresent();
  }

  private boolean wasOnFencedMachine(Seat seat) {
    return findAdmittedMachine(seat)
        .map(List::of)
        .orElseGet(() -> inventory.listVolumeMachines(seat.name()))
        .stream()
        .anyMatch(Inventory.Machine::isFenced);
  }

  /** Returns nothing if the seat's address is the DNS name of the member, not of a machine. */
  private Optional<Inventory.Machine> findAdmittedMachine(Seat seat) {
    return Optional.ofNullable(seat.address())
        .flatMap(address -> inventory.findMachine(address.host()));
  }

  private Optional<Report> findOwnReport(Seat seat) {
    return view.getObservation(seat.name())
        .findCore(view.group())
        .map(ReplicaStatus::report)
        .filter(report -> report.volumeUse() == VolumeUse.OWN);
  }
}

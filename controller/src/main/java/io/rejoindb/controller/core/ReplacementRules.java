package io.rejoindb.controller.core;

import static java.util.Objects.requireNonNull;

import io.rejoindb.admin.operation.MemberReplacer;
import io.rejoindb.admin.protocol.AdminAction;
import io.rejoindb.admin.status.GroupView;
import io.rejoindb.config.ClusterLayout;
import io.rejoindb.config.Quantities;
import io.rejoindb.consensus.model.MemberName;
import io.rejoindb.consensus.model.Seat;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/** Replaces the data members of dead machines, in groups that have a leader. */
final class ReplacementRules {
  /**
   * A seat whose member responds to nobody, and has no running machine.
   *
   * @param machine absent if the scheduler does not list the member
   * @param successor the name that its replacement has if it gets a new one
   */
  private record DeadSeat(
      MemberName name, Optional<Inventory.Machine> machine, MemberName successor) {
    boolean isFenced() {
      return machine.filter(Inventory.Machine::isFenced).isPresent();
    }

    String describeCause() {
      return machine.map(Object::toString).orElse("the scheduler does not list it");
    }
  }

  private record DamagedGroup(GroupSurvey survey, List<DeadSeat> deadSeats) {}

  private final ControllerSettings settings;
  private final HookCalls hookCalls;

  /** Since when each member has been dead in every round. */
  private Map<MemberName, Long> deadSinceTimes = new HashMap<>();

  ReplacementRules(ControllerSettings settings, HookCalls hookCalls) {
    this.settings = settings;
    this.hookCalls = hookCalls;
  }

  void resetTimers() {
    deadSinceTimes.clear();
  }

  List<Decision> decide(List<GroupSurvey> groups, Inventory inventory, long now) {
    List<Decision> decisions = new ArrayList<>();
    List<DamagedGroup> idleGroups = new ArrayList<>();
    Map<MemberName, Long> previousTimes = deadSinceTimes;
    deadSinceTimes = new HashMap<>();
    int repairCount = 0;
    for (GroupSurvey survey : groups) {
      DamagedGroup group = new DamagedGroup(survey, listDeadSeats(survey));
      for (DeadSeat seat : group.deadSeats()) {
        deadSinceTimes.put(seat.name(), previousTimes.getOrDefault(seat.name(), now));
      }
      if (continueRepair(group, decisions)) {
        repairCount++;
      } else if (!group.deadSeats().isEmpty()) {
        idleGroups.add(group);
      }
    }
    Optional<Decision> pause = findMassFailure(inventory);
    if (pause.isPresent()) {
      resetTimers(); // The machines that start last after the outage get the whole delay.
      decisions.add(pause.get());
      return decisions;
    }
    idleGroups.sort(Comparator.comparingInt(group -> -group.deadSeats().size()));
    for (DamagedGroup group : idleGroups) {
      Decision decision = beginRepair(group, repairCount, now);
      if (decision.kind() == Decision.Kind.START) {
        repairCount++;
      }
      decisions.add(decision);
    }
    return decisions;
  }

  /**
   * A machine whose members have all been replaced no longer counts as down. One that has never had
   * any does, since most machines of a failed zone may serve other applications.
   */
  private Optional<Decision> findMassFailure(Inventory inventory) {
    long machineCount =
        inventory.getMachines().stream().filter(machine -> !machine.isFenced()).count();
    Set<Inventory.Machine> assigned = Set.copyOf(inventory.getAssignments().values());
    List<Inventory.Machine> downMachines =
        inventory.getMachines().stream()
            .filter(machine -> machine.state() == MachineState.DOWN)
            .filter(machine -> assigned.contains(machine) || !inventory.hasVolumes(machine))
            .toList();
    int downCount = downMachines.size();
    return downMachines.stream().filter(assigned::contains).count() > 1
            && downCount > machineCount * settings.maxDownPercent() / 100
        ? Optional.of(
            Decision.createWait(
                "site",
                "replacements pause, because %d of %d machines are down, which is over %d%%"
                    .formatted(downCount, machineCount, settings.maxDownPercent())))
        : Optional.empty();
  }

  /** Adds the next step of the group's repair, and returns false if none is running. */
  private boolean continueRepair(DamagedGroup group, List<Decision> decisions) {
    GroupSurvey survey = group.survey();
    for (DeadSeat seat : group.deadSeats()) {
      if (survey.inventory().findAssignedMachine(seat.successor()).isPresent()) {
        decisions.add(replaceMember(survey.view(), seat));
        return true;
      }
    }
    if (group.deadSeats().stream().map(DeadSeat::successor).anyMatch(hookCalls::isRecent)
        || survey.listDataSeats().stream()
            .anyMatch(seat ->
                survey.isOnNewVolume(seat)
                    || (hookCalls.isRecent(seat.name()) && !survey.isResponding(seat.name())))) {
      return true;
    }
    // The start of a fenced member releases no intact volume, so it need not wait.
    Optional<MemberName> pending =
        findPendingMember(survey)
            .filter(_ -> group.deadSeats().stream().noneMatch(DeadSeat::isFenced));
    pending.ifPresent(name ->
        decisions.add(
            Decision.createWait(name, "its volume is detached, and it has no new one yet")));
    return pending.isPresent();
  }

  /** Returns a member whose {@code start} has released its volume, and has not yet placed it. */
  private Optional<MemberName> findPendingMember(GroupSurvey group) {
    Inventory inventory = group.inventory();
    return group.listDataSeats().stream()
        .map(Seat::name)
        .filter(name ->
            settings.keepsNames()
                && inventory.findAssignedMachine(name).isEmpty()
                && !inventory.listVolumeMachines(name).isEmpty()
                && !group.isResponding(name))
        .findFirst();
  }

  private static Decision replaceMember(GroupView view, DeadSeat seat) {
    return MemberReplacer.findObstacle(view, seat.name(), seat.successor())
        .map(obstacle -> Decision.createWait(seat.name(), "waiting for " + obstacle))
        .orElseGet(() ->
            Decision.create(
                Decision.Kind.REPLACE,
                seat.name(),
                "by " + seat.successor() + ", which runs; " + seat.describeCause(),
                new Decision.Request(
                    view.findLeader().orElseThrow().observation(),
                    view.group(),
                    new AdminAction.ReplaceMember(seat.name(), seat.successor()))));
  }

  private Decision beginRepair(DamagedGroup group, int repairCount, long now) {
    String delay = Quantities.formatDuration(settings.replacementDelay());
    DeadSeat seat =
        group.deadSeats().stream()
            .filter(dead -> isDue(dead, now))
            .max(Comparator.comparing(DeadSeat::isFenced))
            .orElse(null);
    if (seat == null) {
      DeadSeat first = group.deadSeats().getFirst();
      return Decision.createWait(
          first.name(), first.describeCause() + "; it is replaced if that lasts for " + delay);
    }
    if (repairCount >= settings.maxRepairCount()) {
      return Decision.createWait(
          seat.name(),
          "%s, but the limit of %d groups in repair is reached"
              .formatted(seat.describeCause(), settings.maxRepairCount()));
    }
    // A process that returns under the name of its replacement would take the seat from it.
    boolean keepsName = seat.isFenced() || settings.keepsNames();
    return hookCalls.startProcess(
        List.of(group.survey()),
        seat.name(),
        keepsName ? seat.name() : seat.successor(),
        seat.describeCause() + (seat.isFenced() ? "" : ", for at least " + delay));
  }

  private boolean isDue(DeadSeat seat, long now) {
    return seat.isFenced()
        || now - requireNonNull(deadSinceTimes.get(seat.name()))
            >= settings.replacementDelay().toNanos();
  }

  private List<DeadSeat> listDeadSeats(GroupSurvey group) {
    List<DeadSeat> deadSeats = new ArrayList<>();
    List<Seat> seats = group.listDataSeats();
    for (int seatIndex = 0; seatIndex < seats.size(); seatIndex++) {
      MemberName name = seats.get(seatIndex).name();
      Optional<Inventory.Machine> machine = group.inventory().findAssignedMachine(name);
      // A scheduler that keeps names places an unlisted member by itself.
      boolean hasNoMachine =
          machine.map(listed -> !listed.state().isRunning()).orElse(!settings.keepsNames());
      if (hasNoMachine && !group.isResponding(name)) {
        deadSeats.add(new DeadSeat(name, machine, selectSuccessor(group, name, seatIndex)));
      }
    }
    return deadSeats;
  }

  /**
   * Returns the first later name whose index is {@code seatIndex} modulo the group size, and that
   * is unused or on a running machine. Every controller therefore chooses the same one.
   */
  private static MemberName selectSuccessor(GroupSurvey group, MemberName name, int seatIndex) {
    ClusterLayout layout = group.view().layout();
    for (int index = seatIndex + layout.groupSize(); ; index += layout.groupSize()) {
      MemberName candidate = layout.getMemberName(group.view().group(), index);
      if (index > ClusterLayout.getMemberIndex(name)
          && !group.hasSeat(candidate)
          && group
              .inventory()
              .findAssignedMachine(candidate)
              .map(machine -> machine.state().isRunning())
              .orElse(group.inventory().listVolumeMachines(candidate).isEmpty())) {
        return candidate;
      }
    }
  }
}

package io.rejoindb.simulation.controller;

import static io.rejoindb.simulation.kernel.EventLoop.MILLISECOND;
import static io.rejoindb.simulation.kernel.EventLoop.SECOND;
import static java.util.Objects.requireNonNull;

import io.rejoindb.config.ClusterLayout;
import io.rejoindb.config.Placement;
import io.rejoindb.consensus.model.Address;
import io.rejoindb.consensus.model.Generation;
import io.rejoindb.consensus.model.GroupFormat;
import io.rejoindb.consensus.model.GroupId;
import io.rejoindb.consensus.model.MemberKind;
import io.rejoindb.consensus.model.MemberName;
import io.rejoindb.consensus.model.Membership;
import io.rejoindb.consensus.model.Seat;
import io.rejoindb.consensus.model.Timing;
import io.rejoindb.controller.core.Decision;
import io.rejoindb.controller.core.MachineState;
import io.rejoindb.controller.model.MachineModel;
import io.rejoindb.simulation.control.Convergence;
import io.rejoindb.simulation.control.Group;
import io.rejoindb.simulation.control.InitCommand;
import io.rejoindb.simulation.host.ClientRequest;
import io.rejoindb.simulation.host.Cluster;
import io.rejoindb.simulation.host.CoreHost;
import io.rejoindb.simulation.host.ExitCause;
import io.rejoindb.simulation.host.HostSettings;
import io.rejoindb.simulation.host.Member;
import io.rejoindb.simulation.host.ReplicaProcess;
import io.rejoindb.simulation.host.SimulatedVolume;
import io.rejoindb.simulation.invariant.Checkers;
import io.rejoindb.simulation.kernel.Environment;
import io.rejoindb.simulation.kernel.Violation;
import io.rejoindb.simulation.network.Links;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** One group on nine machines, under a scheduler that keeps the hook's contract. */
final class Machines {
  static final GroupId GROUP = new GroupId(0);
  static final List<Placement.Machine> ALL =
      IntStream.range(0, 9)
          .mapToObj(index -> new Placement.Machine("m" + index, "zone-" + index % 3))
          .toList();

  /** Covers several repairs in a row, each with a retry of the hook. */
  private static final long CONVERGENCE_TIMEOUT = 150 * SECOND;

  /** How addresses and returning machines behave. */
  enum Kind {
    /** An address names its machine, which starts all its former processes when it returns. */
    SYSTEMD,
    /** An address names no machine, and a machine that returns runs only its assigned names. */
    KUBERNETES
  }

  /** A volume on a machine, and the process that runs on it. */
  private static final class Unit {
    final Member member;
    final Placement.Machine machine;
    final Address address;
    SimulatedVolume volume;
    @Nullable ReplicaProcess process;

    Unit(Member member, Placement.Machine machine, Address address, SimulatedVolume volume) {
      this.member = member;
      this.machine = machine;
      this.address = address;
      this.volume = volume;
    }

    boolean isRunning() {
      return process != null && process.isRunning();
    }
  }

  private final Kind kind;
  private final Checkers.Scope scope;
  private final ClusterLayout layout;
  private final Group group;
  private final Cluster cluster;
  private final MachineModel model = new MachineModel();
  private final List<Unit> units = new ArrayList<>();
  private final Set<Placement.Machine> partitionedMachines = new LinkedHashSet<>();
  private final Map<SimulatedVolume, Placement.Machine> machinesByLostVolume = new HashMap<>();

  /** Creates the group, with the member of seat {@code i} on machine {@code i}. */
  Machines(Environment environment, Kind kind, int witnessCount, Checkers.Scope scope) {
    this.kind = kind;
    this.scope = scope;
    this.layout = new ClusterLayout("s", 1, 5, witnessCount);
    var settings =
        new HostSettings(
            Timing.DEFAULT.withAbsenceTimeout(20 * SECOND),
            HostSettings.createStorageOptions(4_096),
            50 * MILLISECOND,
            MILLISECOND,
            0,
            true,
            0);
    this.group = Group.create(environment, new Group.Shape(5, witnessCount), settings, scope);
    this.cluster = group.cluster();
    // Whatever the controller causes beyond the bound must reach the checkers of outcomes.
    group.checkers().faultBound().tolerateExcess();
    cluster.setAddedMembers(
        () -> model.listAssignedNames().stream().filter(name -> !layout.isWitness(name)).toList());
    ALL.forEach(machine -> model.setState(machine, MachineState.UP));
    for (MemberName name : layout.getAllProcesses()) {
      Placement.Machine machine = ALL.get(units.size());
      model.assignName(name, machine.host());
      Unit unit = addUnit(name, machine, cluster.createVolume());
      group.scheduler().assignSeat(unit.member);
      group.scheduler().adopt(requireNonNull(unit.process));
    }
    new InitCommand(environment, group.scheduler(), 0).start();
    requireConvergence();
    activateLatestFormat();
  }

  private void activateLatestFormat() {
    CoreHost leader = cluster.listServingCores().getFirst();
    leader.proposeFormat(GroupFormat.LATEST);
    ClientRequest write = cluster.submitWrite(leader, requireNonNull(leader.getSession()), 0);
    group.environment().loop().runFor(SECOND);
    if (write.getOutcome() != ClientRequest.Outcome.WRITE_ACKNOWLEDGED) {
      throw new Violation("Convergence", "the format's write is " + write.getOutcome());
    }
  }

  Group getGroup() {
    return group;
  }

  ClusterLayout getLayout() {
    return layout;
  }

  MachineModel getModel() {
    return model;
  }

  Kind getKind() {
    return kind;
  }

  MachineState getState(Placement.Machine machine) {
    return requireNonNull(model.findState(machine.host()));
  }

  boolean checksDeclarations() {
    return scope == Checkers.Scope.ALL;
  }

  /** Returns the machine whose fence destroyed the volume of {@code generation}, if any. */
  Optional<Placement.Machine> findMachineOfLostVolume(Generation generation) {
    return findVolume(generation).map(machinesByLostVolume::get);
  }

  /** Deletes the fenced, detached volumes of a member whose assigned one has {@code generation}. */
  boolean tryDeleteEarlierVolumes(MemberName name, Generation generation) {
    Unit assigned = findAssignedUnit(name).orElse(null);
    if (assigned == null || findVolume(generation).filter(assigned.volume::equals).isEmpty()) {
      return false;
    }
    List<Unit> earlierUnits =
        units.stream()
            .filter(unit -> unit.member.name().equals(name) && !unit.equals(assigned))
            .filter(unit -> getState(unit.machine) == MachineState.FENCED)
            .toList();
    earlierUnits.forEach(unit -> model.deleteDetachedVolume(name, unit.machine.host()));
    units.removeAll(earlierUnits);
    applyPartitions(); // Their addresses are free again.
    return !earlierUnits.isEmpty();
  }

  /** Returns the member of {@code generation} to its volume, if that is intact and detached. */
  boolean tryReattachVolume(MemberName name, Generation generation) {
    SimulatedVolume volume = findVolume(generation).orElse(null);
    Unit detached =
        units.stream().filter(unit -> unit.volume.equals(volume)).findAny().orElse(null);
    Unit assigned = findAssignedUnit(name).orElse(null);
    if (detached == null
        || assigned == null
        || detached.equals(assigned)
        || machinesByLostVolume.containsKey(volume)) {
      return false;
    }
    crashUnit(assigned, ExitCause.KILLED);
    units.remove(detached);
    moveMember(name, detached.machine, detached.volume);
    return true;
  }

  List<MemberName> listAssignedNames(Placement.Machine machine) {
    return model.listAssignedNames().stream()
        .filter(name -> machine.host().equals(model.findAssignedHost(name)))
        .toList();
  }

  /** Returns the address in the address file. */
  Optional<Address> findAddress(MemberName name) {
    return findAssignedUnit(name).map(unit -> unit.address);
  }

  /**
   * Returns the core that an administration request for {@code name} at {@code address} reaches.
   */
  Optional<CoreHost> findCore(MemberName name, Address address) {
    return (kind == Kind.KUBERNETES
            ? findAssignedUnit(name)
            : units.stream()
                .filter(unit -> unit.member.name().equals(name) && unit.address.equals(address))
                .findAny())
        .filter(unit -> unit.isRunning() && !partitionedMachines.contains(unit.machine))
        .map(unit -> requireNonNull(unit.process).getCore());
  }

  void cutPower(Placement.Machine machine) {
    listUnits(machine).forEach(unit -> crashUnit(unit, ExitCause.POWER_LOSS));
    setState(machine, MachineState.DOWN);
  }

  /** The machine's processes run on, unreachable. */
  void partition(Placement.Machine machine) {
    partitionedMachines.add(machine);
    applyPartitions();
    setState(machine, MachineState.DOWN);
  }

  void fence(Placement.Machine machine) {
    for (Unit unit : listUnits(machine)) {
      crashUnit(unit, ExitCause.POWER_LOSS);
      machinesByLostVolume.put(unit.volume, machine);
    }
    setState(machine, MachineState.FENCED);
  }

  /** Starts the machine's processes. A fenced machine has empty disks. */
  void bringUp(Placement.Machine machine) {
    boolean wasFenced = getState(machine) == MachineState.FENCED;
    setState(machine, MachineState.UP);
    partitionedMachines.remove(machine);
    applyPartitions();
    for (Unit unit : listUnits(machine)) {
      boolean isAssigned = findAssignedUnit(unit.member.name()).filter(unit::equals).isPresent();
      if (!isAssigned && wasFenced) {
        units.remove(unit);
      } else if (!isAssigned && kind == Kind.KUBERNETES) {
        crashUnit(unit, ExitCause.KILLED);
      } else if (!unit.isRunning()) {
        unit.volume = wasFenced ? cluster.createVolume() : unit.volume;
        startUnit(unit);
      }
    }
  }

  /** Empties the volumes of a machine that is down, which no inventory shows. */
  void eraseVolumes(Placement.Machine machine) {
    listUnits(machine).forEach(unit -> unit.volume = cluster.createVolume());
  }

  SimulatedVolume copyVolume(MemberName name) {
    return cluster.copyVolume(findAssignedUnit(name).orElseThrow().volume);
  }

  /** Replaces the volume of a stopped member in place, which no inventory shows. */
  void rollBackVolume(MemberName name, SimulatedVolume copy) {
    findAssignedUnit(name).orElseThrow().volume = copy;
  }

  /** The scheduler, by itself, starts {@code name} on {@code volume} on another machine. */
  void moveMember(MemberName name, Placement.Machine machine, SimulatedVolume volume) {
    model.assignName(name, machine.host());
    addUnit(name, machine, volume);
  }

  void applyStart(Decision.Start start) {
    if (model.tryStart(start.name(), start.host(), start.oldHost())) {
      Placement.Machine machine =
          ALL.stream().filter(each -> each.host().equals(start.host())).findAny().orElseThrow();
      addUnit(start.name(), machine, cluster.createVolume());
    }
  }

  void applyRetire(Decision.Retire retire) {
    var _ = model.tryRetire(retire.name(), retire.oldHost());
  }

  boolean waitUntilConverged() {
    return new Convergence(group).waitUntilConverged(CONVERGENCE_TIMEOUT);
  }

  /** Also counts a member whose volume was detached when its machine was fenced. */
  int countMembersWithLostVolume() {
    return requireNonNull(group.checkers().committedLog().getMembership())
        .countSeats(seat ->
            !seat.isWitness()
                && seat.generation() != null
                && findMachineOfLostVolume(seat.generation()).isPresent());
  }

  boolean hasUnfencedVolume(MemberName name) {
    return units.stream()
        .anyMatch(unit ->
            unit.member.name().equals(name) && getState(unit.machine) != MachineState.FENCED);
  }

  /** Returns the cores that an administration command reaches through the address file. */
  List<CoreHost> listReachableCores() {
    return model.listAssignedNames().stream()
        .flatMap(name -> findAddress(name).flatMap(address -> findCore(name, address)).stream())
        .toList();
  }

  /** Requires a voter in every seat, each on the volume that the scheduler has assigned last. */
  void requireConvergence() {
    new Convergence(group).requireConvergence(CONVERGENCE_TIMEOUT);
    Membership membership = requireNonNull(cluster.listServingCores().getFirst().getMembership());
    for (Seat seat : membership.seats()) {
      ReplicaProcess holder =
          requireNonNull(group.checkers().generations().findHolder(seat)).getProcess();
      if (findAssignedUnit(seat.name()).filter(unit -> !holder.equals(unit.process)).isPresent()) {
        throw new Violation("NoEviction", holder + " has taken the seat from its replacement");
      }
    }
  }

  private Optional<SimulatedVolume> findVolume(Generation generation) {
    return Optional.ofNullable(group.checkers().generations().findOpener(generation.id()))
        .map(opener -> opener.getProcess().getVolume());
  }

  private void setState(Placement.Machine machine, MachineState state) {
    group.environment().trace().recordDecision(machine.host(), () -> "is " + state);
    model.setState(machine, state);
  }

  private void applyPartitions() {
    cluster.getNetwork().healLinks();
    for (Placement.Machine machine : partitionedMachines) {
      cluster
          .getNetwork()
          .partition(
              listUnits(machine).stream()
                  .map(unit -> Links.ADDRESSES.get(unit.address.port() - 1))
                  .toList());
    }
  }

  private List<Unit> listUnits(Placement.Machine machine) {
    return units.stream().filter(unit -> unit.machine.equals(machine)).toList();
  }

  private Optional<Unit> findAssignedUnit(MemberName name) {
    return units.reversed().stream()
        .filter(unit ->
            unit.member.name().equals(name)
                && unit.machine.host().equals(model.findAssignedHost(name)))
        .findFirst();
  }

  private Unit addUnit(MemberName name, Placement.Machine machine, SimulatedVolume volume) {
    Address freeAddress =
        Links.ADDRESSES.stream()
            .filter(free -> units.stream().noneMatch(unit -> unit.address.port() == free.port()))
            .findFirst()
            .orElseThrow();
    Address address =
        kind == Kind.SYSTEMD ? new Address(machine.host(), freeAddress.port()) : freeAddress;
    Member member =
        layout.isWitness(name)
            ? new Member(name, MemberKind.WITNESS, layout.groupSize())
            : new Member(
                name, MemberKind.DATA, ClusterLayout.getMemberIndex(name) % layout.groupSize());
    Unit unit = new Unit(member, machine, address, volume);
    units.add(unit);
    cluster.getNetwork().publishAddress(name, address);
    startUnit(unit);
    return unit;
  }

  private void startUnit(Unit unit) {
    unit.process = cluster.startProcess(unit.member, unit.volume, unit.address);
  }

  private static void crashUnit(Unit unit, ExitCause cause) {
    if (unit.isRunning()) {
      requireNonNull(unit.process).crash(cause);
    }
  }
}

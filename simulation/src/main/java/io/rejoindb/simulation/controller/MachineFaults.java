package io.rejoindb.simulation.controller;

import static io.rejoindb.simulation.kernel.EventLoop.MILLISECOND;
import static io.rejoindb.simulation.kernel.EventLoop.SECOND;
import static java.util.Objects.requireNonNull;

import io.rejoindb.config.Placement;
import io.rejoindb.consensus.model.MemberName;
import io.rejoindb.controller.core.MachineState;
import io.rejoindb.simulation.host.Cluster;
import io.rejoindb.simulation.host.CoreHost;
import io.rejoindb.simulation.host.SimulatedVolume;
import io.rejoindb.simulation.invariant.Checkers;
import io.rejoindb.simulation.kernel.Environment;
import io.rejoindb.simulation.kernel.EventLoop;
import io.rejoindb.simulation.kernel.SeededRandom;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongSupplier;
import java.util.stream.Stream;

/**
 * Random faults of machines and of up to three controllers. The group must return to five voters if
 * at most two members were fenced, with no other help than a {@link SiteOperator}'s. In any case,
 * it must lose no write.
 */
public final class MachineFaults {
  private static final int EPISODE_COUNT = 3;
  private static final int MAX_FAULT_COUNT = 10;
  private static final long MAX_CONTROLLER_DELAY = 20 * SECOND;

  /** What a seed injects. */
  public enum MachineFault {
    POWER_OFF_MACHINE,
    PARTITION_MACHINE,
    FENCE_MACHINE,
    RETURN_MACHINE,
    CUT_SITE_POWER,
    RESTORE_FENCED_MEMBER,
    RESTART_CONTROLLER,
    DELAY_CONTROLLER
  }

  private final Environment environment;
  private final EventLoop loop;
  private final SeededRandom random;
  private final Checkers.Scope scope;

  /** Whether the scheduler may restore a member from a copy, or else reuse a fenced machine. */
  private final boolean restoresCopies;

  private final int maxFencedCount;
  private final Map<MemberName, SimulatedVolume> copies = new HashMap<>();
  private int fencedMemberCount;

  public MachineFaults(Environment environment, Checkers.Scope scope) {
    this.environment = environment;
    this.loop = environment.loop();
    this.random = environment.random();
    this.scope = scope;
    this.restoresCopies = random.drawChance(0.3);
    this.maxFencedCount = random.drawChance(0.25) ? 4 : 2;
  }

  /** Returns false if the run ended beyond the fault bound. */
  public boolean run() {
    Machines machines =
        new Machines(
            environment,
            random.drawElement(List.of(Machines.Kind.values())),
            random.nextInt(2),
            scope);
    List<SimulatedSite> sites =
        Stream.generate(() -> new SimulatedSite(machines)).limit(random.nextInt(1, 4)).toList();
    sites.forEach(SimulatedSite::restart);
    scheduleWrites(machines.getGroup().cluster());
    for (int episode = 0; episode < EPISODE_COUNT; episode++) {
      fencedMemberCount = 0;
      copies.clear();
      for (MemberName name : machines.getModel().listAssignedNames()) {
        copies.put(name, machines.copyVolume(name));
      }
      for (int count = random.nextInt(1, MAX_FAULT_COUNT); count > 0; count--) {
        injectFault(machines, sites);
        loop.runFor(random.drawLogUniform(10 * MILLISECOND, 8 * SECOND));
      }
      for (Placement.Machine machine : listMachines(machines, MachineState.DOWN)) {
        if (random.drawChance(0.6) || !tryFence(machines, machine)) {
          machines.bringUp(machine);
        }
      }
      for (SimulatedSite site : sites) {
        site.setDelays(SimulatedSite.Delays.SHORT);
      }
      if (fencedMemberCount > 2) {
        loop.runFor(2 * MAX_CONTROLLER_DELAY);
        return false;
      }
      SiteOperator operator = new SiteOperator(machines);
      while (!machines.waitUntilConverged()) {
        if (machines.countMembersWithLostVolume() > 2) {
          return false;
        }
        operator.removeCauseOfWait();
      }
      machines.requireConvergence();
      listMachines(machines, MachineState.FENCED).forEach(machines::bringUp);
      loop.runFor(SECOND);
      machines.requireConvergence();
    }
    return true;
  }

  private void scheduleWrites(Cluster cluster) {
    loop.schedule(
        random.drawLogUniform(20 * MILLISECOND, 500 * MILLISECOND),
        () -> {
          for (CoreHost core : cluster.listServingCores()) {
            cluster.submitWrite(core, requireNonNull(core.getSession()), 0);
          }
          scheduleWrites(cluster);
        });
  }

  private void injectFault(Machines machines, List<SimulatedSite> sites) {
    MachineFault fault = random.drawElement(List.of(MachineFault.values()));
    environment.counters().increment(fault);
    Placement.Machine machine = random.drawElement(Machines.ALL);
    boolean isUp = machines.getState(machine) == MachineState.UP;
    switch (fault) {
      case POWER_OFF_MACHINE -> {
        if (isUp) {
          machines.cutPower(machine);
        }
      }
      case PARTITION_MACHINE -> {
        if (isUp) {
          machines.partition(machine);
        }
      }
      case FENCE_MACHINE -> tryFence(machines, machine);
      case RETURN_MACHINE -> returnMachine(machines);
      case CUT_SITE_POWER -> cutSitePower(machines);
      case RESTORE_FENCED_MEMBER -> restoreFencedMember(machines, machine);
      case RESTART_CONTROLLER -> random.drawElement(sites).restart();
      case DELAY_CONTROLLER ->
          random
              .drawElement(sites)
              .setDelays(new SimulatedSite.Delays(drawDelays(), drawDelays(), drawDelays()));
    }
  }

  private LongSupplier drawDelays() {
    long maxDelay = random.drawLogUniform(100 * MILLISECOND, MAX_CONTROLLER_DELAY);
    return () -> random.drawLogUniform(MILLISECOND, maxDelay);
  }

  private boolean tryFence(Machines machines, Placement.Machine machine) {
    int memberCount =
        (int)
            machines.listAssignedNames(machine).stream()
                .filter(name -> !machines.getLayout().isWitness(name))
                .count();
    // Five members and a witness need six machines.
    if (listMachines(machines, MachineState.FENCED).size() >= 3
        || machines.getState(machine) == MachineState.FENCED
        || fencedMemberCount + memberCount > maxFencedCount) {
      return false;
    }
    fencedMemberCount += memberCount;
    machines.fence(machine);
    return true;
  }

  private void returnMachine(Machines machines) {
    List<Placement.Machine> candidates =
        Machines.ALL.stream()
            .filter(machine ->
                machines.getState(machine) == MachineState.DOWN
                    || (machines.getState(machine) == MachineState.FENCED && !restoresCopies))
            .toList();
    if (!candidates.isEmpty()) {
      machines.bringUp(random.drawElement(candidates));
    }
  }

  private void cutSitePower(Machines machines) {
    List<Placement.Machine> running = listMachines(machines, MachineState.UP);
    running.forEach(machines::cutPower);
    for (Placement.Machine machine : running) {
      loop.runFor(random.nextLong(100 * MILLISECOND));
      if (random.drawChance(0.2)) {
        tryFence(machines, machine);
      } else {
        machines.bringUp(machine);
      }
    }
  }

  /** At most once in an episode, since copies of a majority would serve with no declaration. */
  private void restoreFencedMember(Machines machines, Placement.Machine target) {
    if (!restoresCopies || machines.getState(target) != MachineState.UP) {
      return;
    }
    for (Placement.Machine machine : listMachines(machines, MachineState.FENCED)) {
      for (MemberName name : machines.listAssignedNames(machine)) {
        SimulatedVolume copy = copies.get(name);
        if (copy != null && !machines.getLayout().isWitness(name)) {
          copies.clear();
          machines.moveMember(name, target, copy);
          return;
        }
      }
    }
  }

  private static List<Placement.Machine> listMachines(Machines machines, MachineState state) {
    return Machines.ALL.stream().filter(machine -> machines.getState(machine) == state).toList();
  }
}

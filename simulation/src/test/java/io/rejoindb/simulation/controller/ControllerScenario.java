package io.rejoindb.simulation.controller;

import static io.rejoindb.simulation.kernel.EventLoop.MILLISECOND;
import static io.rejoindb.simulation.kernel.EventLoop.SECOND;

import io.rejoindb.config.Placement;
import io.rejoindb.consensus.message.Message;
import io.rejoindb.consensus.model.MemberName;
import io.rejoindb.controller.core.MachineState;
import io.rejoindb.simulation.host.CoreHost;
import io.rejoindb.simulation.host.SimulatedVolume;
import io.rejoindb.simulation.invariant.Checkers;
import io.rejoindb.simulation.kernel.Environment;
import io.rejoindb.simulation.kernel.Trace;
import io.rejoindb.simulation.kernel.Violation;
import io.rejoindb.simulation.network.SimulatedNetwork;
import io.rejoindb.simulation.run.RunResult;
import io.rejoindb.simulation.run.Verdict;
import io.rejoindb.simulation.scenario.Script;
import java.util.List;
import java.util.function.BiFunction;
import java.util.function.Consumer;

/**
 * Traces that each need one rule of the controller. Member {@code i} starts on machine {@code i}.
 */
public enum ControllerScenario {
  /** The last intact holder of a write is down for long, and the other two are rolled back. */
  KEEP_HOLDER_DOWN(
      Machines.Kind.SYSTEMD,
      run -> {
        run.site.restart();
        run.rollBackTwoHoldersAndCutPowerOfThird();
        run.runFor(60 * SECOND);
        run.machines.bringUp(getMachine(2));
        run.machines.requireConvergence();
      }),

  /** All holders of a write are fenced, and the scheduler restores one from an older copy. */
  RESTORE_ONE_OF_THREE_FENCED(
      Machines.Kind.SYSTEMD,
      run -> {
        SimulatedVolume copy = run.machines.copyVolume(run.getName(0));
        run.writeToThreeMembersAndCutPower();
        List.of(0, 1, 2).forEach(index -> run.machines.fence(getMachine(index)));
        List.of(3, 4, 5, 6).forEach(index -> run.machines.bringUp(getMachine(index)));
        run.machines.moveMember(run.getName(0), getMachine(6), copy);
        run.site.restart();
        run.runFor(60 * SECOND);
      }),

  /** As above, but the declarations of two holders were sent while the third still ran. */
  DELAY_DECLARATIONS_PAST_RESTORE(
      Machines.Kind.KUBERNETES,
      run -> {
        SimulatedVolume copy = run.machines.copyVolume(run.getName(0));
        run.writeToThreeMembersAndCutPower();
        List.of(1, 2).forEach(index -> run.machines.fence(getMachine(index)));
        List.of(0, 3, 4, 6).forEach(index -> run.machines.bringUp(getMachine(index)));
        run.site.setDelays(new SimulatedSite.Delays(() -> 1, () -> 1, () -> 20 * SECOND));
        run.site.restart();
        run.runFor(10 * SECOND);
        run.site.crash();
        run.machines.fence(getMachine(0));
        run.machines.moveMember(run.getName(0), getMachine(6), copy);
        run.runFor(60 * SECOND);
      }),

  /**
   * A round begins while a machine is fenced. That is reused, and gets the last copy of a write.
   */
  REUSE_FENCED_MACHINE_DURING_ROUND(
      Machines.Kind.SYSTEMD,
      run -> {
        run.machines.fence(getMachine(2));
        run.site.setDelays(new SimulatedSite.Delays(() -> 30 * SECOND, () -> 1, () -> 1));
        run.site.restart();
        run.runFor(SECOND);
        run.machines.bringUp(getMachine(2));
        run.machines.requireConvergence();
        run.rollBackTwoHoldersAndCutPowerOfThird();
        run.runFor(60 * SECOND);
        run.machines.bringUp(getMachine(2));
        run.machines.requireConvergence();
      }),

  /** A machine boots, with its old units, after its member was replaced. */
  RETURN_REPLACED_MACHINE(
      Machines.Kind.SYSTEMD,
      run -> {
        run.replaceMemberOfDeadMachine();
        run.machines.bringUp(getMachine(1));
        run.runFor(20 * SECOND);
        run.machines.requireConvergence();
      }),

  /** As above, but its process looks like a new replacement, since its volume is empty. */
  RETURN_REPLACED_MACHINE_ERASED(
      Machines.Kind.SYSTEMD,
      run -> {
        run.replaceMemberOfDeadMachine();
        run.machines.eraseVolumes(getMachine(1));
        run.machines.bringUp(getMachine(1));
        run.runFor(20 * SECOND);
        run.machines.requireConvergence();
      }),

  /** A seat records one former address, which is no longer that of the first machine. */
  RETURN_ERASED_MACHINE_AFTER_TWO_REPLACEMENTS(
      Machines.Kind.SYSTEMD,
      run -> {
        List<Placement.Machine> spares =
            Machines.ALL.stream()
                .filter(machine -> run.machines.listAssignedNames(machine).isEmpty())
                .toList();
        run.replaceMemberOfDeadMachine();
        spares.stream()
            .filter(machine -> !run.machines.listAssignedNames(machine).isEmpty())
            .forEach(run.machines::cutPower);
        run.runFor(SECOND);
        run.machines.requireConvergence();
        run.machines.eraseVolumes(getMachine(1));
        run.machines.bringUp(getMachine(1));
        run.runFor(20 * SECOND);
        run.machines.requireConvergence();
      }),

  /** A cut-off machine returns just after the replacement, so its process exits as superseded. */
  RETURN_MACHINE_BEFORE_RETIREMENT(
      Machines.Kind.SYSTEMD,
      run -> {
        run.site.restart();
        run.machines.partition(getMachine(1));
        var committedLog = run.machines.getGroup().checkers().committedLog();
        while (committedLog.getMembership().findSeat(run.getName(1)) != null) {
          run.runFor(MILLISECOND);
        }
        run.machines.bringUp(getMachine(1));
        run.runFor(5 * SECOND);
        List<Placement.Machine> others = List.of(getMachine(0), getMachine(3), getMachine(4));
        others.forEach(run.machines::cutPower);
        run.machines.fence(getMachine(2));
        others.forEach(run.machines::bringUp);
        run.machines.requireConvergence();
      }),

  /**
   * A slow round has a status from before a replacement, and an inventory in which that is down.
   */
  CUT_POWER_OF_REPLACEMENT_DURING_ROUND(
      Machines.Kind.SYSTEMD,
      run -> {
        run.machines.cutPower(getMachine(1));
        SimulatedSite slowSite = new SimulatedSite(run.machines);
        slowSite.setDelays(new SimulatedSite.Delays(() -> 1, () -> 20 * SECOND, () -> 1));
        slowSite.restart();
        run.site.restart();
        run.runFor(15 * SECOND);
        run.site.crash();
        MemberName replacement = run.getName(6);
        Machines.ALL.stream()
            .filter(machine -> run.machines.listAssignedNames(machine).contains(replacement))
            .forEach(run.machines::cutPower);
        run.runFor(30 * SECOND);
        if (!run.machines.getModel().listAssignedNames().contains(replacement)) {
          throw new Violation("Script", "expected that " + replacement + " stays listed");
        }
      }),

  /** The machine of a replaced member stays down in a power cut that destroys another. */
  CUT_POWER_AFTER_REPLACEMENT(
      Machines.Kind.SYSTEMD,
      run -> {
        run.replaceMemberOfDeadMachine();
        List<Placement.Machine> running = run.cutSitePower();
        run.machines.fence(getMachine(2));
        running.stream()
            .filter(machine -> !machine.equals(getMachine(2)))
            .forEach(run.machines::bringUp);
        run.machines.requireConvergence();
      });

  /** Runs a scenario inside a mutant's class loader, and returns the name of the failure. */
  public static final class Runner implements BiFunction<String, Long, String> {
    @Override
    public String apply(String name, Long seed) {
      return valueOf(name).run(seed, Checkers.Scope.OUTCOMES).getFailureName();
    }
  }

  private record Run(Machines machines, SimulatedSite site, Script script) {
    MemberName getName(int index) {
      return machines.getLayout().getMemberName(Machines.GROUP, index);
    }

    void runFor(long duration) {
      machines.getGroup().environment().loop().runFor(duration);
    }

    void replaceMemberOfDeadMachine() {
      site.restart();
      machines.cutPower(getMachine(1));
      runFor(SECOND);
      machines.requireConvergence();
      runFor(2 * SECOND);
    }

    List<Placement.Machine> cutSitePower() {
      List<Placement.Machine> running =
          Machines.ALL.stream()
              .filter(machine -> machines.getState(machine) == MachineState.UP)
              .toList();
      running.forEach(machines::cutPower);
      return running;
    }

    /** Acknowledges a write that only members 0 to 2 have. */
    void writeToThreeMembersAndCutPower() {
      List<MemberName> laggards = List.of(getName(3), getName(4));
      CoreHost leader = machines.getGroup().cluster().listServingCores().getFirst();
      if (laggards.contains(leader.getIdentity().self().name())) {
        throw new Violation("Script", "expected that one of members 0 to 2 leads");
      }
      SimulatedNetwork network = machines.getGroup().cluster().getNetwork();
      network.addDropFilter((_, recipient, message) ->
          laggards.contains(recipient.name())
              && message instanceof Message.Append append
              && !append.entries().isEmpty());
      for (int count = 0; count < 5; count++) {
        script.requireWrite();
      }
      cutSitePower();
      network.clearDropFilters();
    }

    void rollBackTwoHoldersAndCutPowerOfThird() {
      SimulatedVolume firstCopy = machines.copyVolume(getName(0));
      SimulatedVolume secondCopy = machines.copyVolume(getName(1));
      writeToThreeMembersAndCutPower();
      machines.rollBackVolume(getName(0), firstCopy);
      machines.rollBackVolume(getName(1), secondCopy);
      Machines.ALL.stream()
          .filter(machine -> !machine.equals(getMachine(2)))
          .forEach(machines::bringUp);
    }
  }

  private final Machines.Kind kind;

  @SuppressWarnings("ImmutableEnumChecker") // The lambdas capture nothing.
  private final Consumer<Run> steps;

  ControllerScenario(Machines.Kind kind, Consumer<Run> steps) {
    this.kind = kind;
    this.steps = steps;
  }

  RunResult run(long seed, Checkers.Scope scope) {
    Environment environment = Environment.create(seed, Trace.Output.NONE);
    return RunResult.capture(
        seed,
        environment,
        () -> {
          Machines machines = new Machines(environment, kind, 0, scope);
          Run run = new Run(machines, new SimulatedSite(machines), new Script(machines.getGroup()));
          run.script.transferLeadership(run.getName(0).value());
          run.runFor(100 * MILLISECOND);
          steps.accept(run);
          return Verdict.CONVERGED;
        });
  }

  private static Placement.Machine getMachine(int index) {
    return Machines.ALL.get(index);
  }
}

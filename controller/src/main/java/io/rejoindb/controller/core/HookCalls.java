package io.rejoindb.controller.core;

import io.rejoindb.admin.status.GroupView;
import io.rejoindb.config.ClusterLayout;
import io.rejoindb.config.Placement;
import io.rejoindb.consensus.model.MemberKind;
import io.rejoindb.consensus.model.MemberName;
import io.rejoindb.consensus.model.Seat;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Creates the decisions that call the hook, places their processes, and spaces their retries. */
final class HookCalls {
  /** Covers a call and the start of its process. */
  private static final long RETRY_DELAY = Duration.ofSeconds(30).toNanos();

  private record Call(long time, Decision.Effect effect) {}

  private final Map<MemberName, Call> recentCalls = new HashMap<>();

  /** The assignments to running machines, with those that recent calls will make. */
  private final Map<MemberName, Placement.Machine> assignments = new HashMap<>();

  private List<Placement.Machine> candidates = List.of();
  private long now;

  void beginRound(long time, Inventory inventory) {
    now = time;
    recentCalls.values().removeIf(call -> now - call.time() >= RETRY_DELAY);
    candidates =
        inventory.getMachines().stream()
            .filter(machine -> machine.state() == MachineState.UP)
            .map(Inventory.Machine::location)
            .toList();
    assignments.clear();
    recentCalls.forEach((name, call) -> {
      if (call.effect() instanceof Decision.Start start) {
        inventory
            .findMachine(start.host())
            .ifPresent(machine -> assignments.put(name, machine.location()));
      }
    });
    inventory
        .getAssignments()
        .forEach((name, machine) -> {
          if (machine.state().isRunning()) {
            assignments.put(name, machine.location());
          }
        });
  }

  /** Returns whether a call for {@code name} may still be taking effect. */
  boolean isRecent(MemberName name) {
    return recentCalls.containsKey(name);
  }

  /**
   * Returns the start of {@code newName} as the successor of {@code oldName}, which may be the same
   * name, or a wait if no machine is suitable.
   *
   * @param groups all groups of the process
   */
  Decision startProcess(
      List<GroupSurvey> groups, MemberName oldName, MemberName newName, String reason) {
    ClusterLayout layout = groups.getFirst().view().layout();
    boolean isWitness = layout.isWitness(newName);
    List<MemberName> peers =
        groups.stream()
            .flatMap(this::streamProcessNames)
            .filter(name -> !name.equals(oldName) && !name.equals(newName))
            .distinct()
            .toList();
    Set<Placement.Machine> peerMachines =
        peers.stream()
            .filter(assignments::containsKey)
            .map(assignments::get)
            .collect(Collectors.toSet());
    // The 50 groups of a witness may cover every machine.
    if (candidates.isEmpty() || (!isWitness && peerMachines.containsAll(candidates))) {
      return Decision.createWait(
          oldName, reason + ", but no machine is up that has no process of its group");
    }
    Placement.Machine machine = Placement.selectMachine(layout, candidates, assignments, peers);
    assignments.put(newName, machine);
    var start =
        new Decision.Start(
            newName,
            isWitness ? MemberKind.WITNESS : MemberKind.DATA,
            machine.host(),
            groups
                .getFirst()
                .inventory()
                .findAssignedMachine(newName)
                .map(Inventory.Machine::host)
                .orElse(null));
    recentCalls.put(newName, new Call(now, start));
    return Decision.create(
        Decision.Kind.START,
        newName,
        "on an empty volume on %s in zone %s, for %s: %s"
            .formatted(machine.host(), machine.zone(), oldName, reason),
        start);
  }

  /** Includes the spares, since each can get a seat on its present machine. */
  private Stream<MemberName> streamProcessNames(GroupSurvey group) {
    GroupView view = group.view();
    return Stream.concat(
        view.getSeats().stream().map(Seat::name),
        assignments.keySet().stream()
            .filter(name -> view.layout().findGroup(name).equals(Optional.of(view.group()))));
  }

  Decision retireName(MemberName name, @Nullable String oldHost, String reason) {
    var retire = new Decision.Retire(name, oldHost);
    recentCalls.put(name, new Call(now, retire));
    return Decision.create(Decision.Kind.RETIRE, name, reason, retire);
  }
}

package io.rejoindb.controller.core;

import io.rejoindb.admin.operation.LossDeclarer;
import io.rejoindb.admin.protocol.AdminAction;
import io.rejoindb.admin.status.GroupAnalysis;
import io.rejoindb.admin.status.GroupStatus;
import io.rejoindb.admin.status.GroupView;
import io.rejoindb.admin.status.StatusText;
import io.rejoindb.consensus.model.Generation;
import io.rejoindb.consensus.model.MemberName;
import io.rejoindb.consensus.model.Seat;
import io.rejoindb.consensus.status.RecoveryObstacle;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** Ends the waits of recoveries for fenced machines. These rules read no clock. */
final class RecoveryRules {
  private RecoveryRules() {}

  /** Decides for a group without a leader. */
  static List<Decision> decide(GroupSurvey group, HookCalls hookCalls) {
    GroupStatus status = GroupAnalysis.analyze(group.view());
    String subject = "group-" + status.id();
    List<MemberName> damaged = group.listDamagedMembers();
    int maxDamagedCount = group.listDataSeats().size() / 2;
    RecoveryObstacle.Kind obstacle = status.obstacle();
    List<Decision> decisions = new ArrayList<>();
    if (obstacle != null && !status.waitingFor().isEmpty()) {
      if (damaged.size() > maxDamagedCount) {
        return List.of(
            Decision.createWait(
                subject,
                "the volumes of %s are fenced or replaced, and the fault bound is %d; an operator must decide"
                    .formatted(StatusText.formatNames(damaged), maxDamagedCount)));
      }
      if (obstacle.isResolvedByDeclaration()) {
        group.listDataSeats().stream()
            .filter(seat -> status.waitingFor().contains(seat.name()) && group.isVolumeLost(seat))
            .forEach(seat -> addDeclaration(decisions, group, seat, damaged));
      } else if (obstacle == RecoveryObstacle.Kind.TOO_FEW_USABLE_MEMBERS) {
        restartAwaitedMember(decisions, group, status.waitingFor(), hookCalls);
      }
    }
    return decisions.isEmpty() ? List.of(Decision.createWait(subject, status.reason())) : decisions;
  }

  private static void addDeclaration(
      List<Decision> decisions, GroupSurvey group, Seat seat, List<MemberName> damaged) {
    Generation generation = seat.generation();
    if (generation == null) {
      return;
    }
    GroupView view = group.view();
    List<Decision.Effect> requests =
        LossDeclarer.listRecipients(view, seat.name()).stream()
            .<Decision.Effect>map(recipient ->
                new Decision.Request(
                    recipient.observation(),
                    view.group(),
                    new AdminAction.DeclareLost(
                        seat.name(), generation, recipient.report().generation())))
            .toList();
    decisions.add(
        new Decision(
            Decision.Kind.DECLARE_LOST,
            seat.name().value(),
            "the recovery waits for generation %s, whose machine is fenced; the damaged members are %s"
                .formatted(generation, StatusText.formatNames(damaged)),
            requests));
  }

  /** One at a time, since the declarations may make the next one unnecessary. */
  private static void restartAwaitedMember(
      List<Decision> decisions, GroupSurvey group, List<MemberName> awaited, HookCalls hookCalls) {
    if (awaited.stream().anyMatch(name -> hookCalls.isRecent(name) && !group.isResponding(name))) {
      return;
    }
    awaited.stream()
        .filter(name -> !group.view().layout().isWitness(name))
        .filter(
            name -> !group.isResponding(name) && isAssignedToFencedMachine(group.inventory(), name))
        .findFirst()
        .ifPresent(name ->
            decisions.add(
                hookCalls.startProcess(
                    List.of(group),
                    name,
                    name,
                    "the recovery needs its process, and its machine is fenced")));
  }

  /**
   * A recovery without a member waits for the witness. A witness cannot change its name, so it
   * moves only once its machine cannot return.
   */
  static List<Decision> restartFencedWitnesses(
      List<GroupSurvey> groups, Inventory inventory, HookCalls hookCalls) {
    Map<MemberName, List<GroupSurvey>> groupsByWitness = new TreeMap<>();
    for (GroupSurvey group : groups) {
      group.view().getSeats().stream()
          .filter(Seat::isWitness)
          .forEach(seat ->
              groupsByWitness.computeIfAbsent(seat.name(), _ -> new ArrayList<>()).add(group));
    }
    List<Decision> decisions = new ArrayList<>();
    groupsByWitness.forEach((name, served) -> {
      Inventory.Machine machine = inventory.findAssignedMachine(name).orElse(null);
      if (machine == null
          || machine.state().isRunning()
          || hookCalls.isRecent(name)
          || served.stream().anyMatch(group -> group.isResponding(name))) {
        return;
      }
      decisions.add(
          machine.isFenced()
              ? hookCalls.startProcess(served, name, name, machine.toString())
              : Decision.createWait(
                  name, machine + ", and a witness moves only once it is fenced"));
    });
    return decisions;
  }

  private static boolean isAssignedToFencedMachine(Inventory inventory, MemberName name) {
    return inventory.findAssignedMachine(name).filter(Inventory.Machine::isFenced).isPresent();
  }
}

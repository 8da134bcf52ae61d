package io.rejoindb.consensus.bootstrap;

import static java.util.Objects.requireNonNull;

import io.rejoindb.consensus.model.BootstrapPlan;
import io.rejoindb.consensus.model.History;
import io.rejoindb.consensus.model.HistoryId;
import io.rejoindb.consensus.model.MemberKind;
import io.rejoindb.consensus.model.MemberName;
import io.rejoindb.consensus.model.Membership;
import io.rejoindb.consensus.model.Report;
import io.rejoindb.consensus.model.Role;
import io.rejoindb.consensus.model.Seat;
import io.rejoindb.consensus.model.VolumeUse;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * Decides what {@code init} does next for one group. The caller gathers reports, performs the step
 * and repeats until {@link Step.Done}. It records before it acts, so it can resume at any point. It
 * acts on no group while any group's step is {@link Step.Refuse}, and never with a spent file.
 */
public final class GroupBootstrap {
  private GroupBootstrap() {}

  /** What the bootstrap file holds for one group. */
  public record PlanRecord(BootstrapPlan plan, boolean activated) {}

  /** The next action of {@code init}. */
  public sealed interface Step {
    /** Write {@code planRecord} to the bootstrap file durably, in place of the group's last one. */
    record Persist(PlanRecord planRecord) implements Step {}

    /** Call {@code Replica.installPlan} on {@code members}. */
    record Install(BootstrapPlan plan, List<MemberName> members) implements Step {}

    /** Call {@code Replica.activatePlan} on {@code members}. */
    record Activate(HistoryId historyId, List<MemberName> members) implements Step {}

    /** {@code members} are unreachable or on refused volumes. */
    record Wait(List<MemberName> members) implements Step {}

    record Refuse(String reason) implements Step {}

    record Done() implements Step {}
  }

  /**
   * Returns the next step. Witnesses start as {@code ABSENT} and join like any member.
   *
   * @param reports the reports of the data members that answered
   */
  public static Step decideStep(
      @Nullable PlanRecord planRecord,
      List<MemberName> members,
      List<MemberName> witnesses,
      Map<MemberName, Report> reports,
      RandomGenerator random) {
    for (MemberName name : members) {
      Report report = reports.get(name);
      if (report != null
          && report.history() != null
          && !isActivatedBy(planRecord, report.history())) {
        return new Step.Refuse(
            name
                + " is active under history "
                + report.history().id()
                + ", which the bootstrap file does not list");
      }
    }
    List<MemberName> unusable =
        members.stream().filter(name -> !isUsable(reports.get(name))).toList();
    if (planRecord != null && planRecord.activated()) {
      return decideActivation(planRecord.plan(), members, unusable, reports);
    }
    if (!unusable.isEmpty()) {
      return new Step.Wait(unusable);
    }
    if (planRecord == null || !isListedByAll(planRecord.plan(), reports)) {
      return new Step.Persist(
          new PlanRecord(createPlan(members, witnesses, reports, random), false));
    }
    BootstrapPlan plan = planRecord.plan();
    List<MemberName> lacking =
        members.stream().filter(name -> !holdsPlan(reports.get(name), plan)).toList();
    return lacking.isEmpty()
        ? new Step.Persist(new PlanRecord(plan, true))
        : new Step.Install(plan, lacking);
  }

  /** An activated plan is never installed again: only volumes that still hold it are activated. */
  private static Step decideActivation(
      BootstrapPlan plan,
      List<MemberName> members,
      List<MemberName> unusable,
      Map<MemberName, Report> reports) {
    List<MemberName> inactive =
        members.stream()
            .filter(name -> holdsPlan(reports.get(name), plan) && !isActive(reports.get(name)))
            .toList();
    if (!inactive.isEmpty()) {
      return new Step.Activate(plan.historyId(), inactive);
    }
    // A volume that holds only the plan needs an active peer, and a minority of those may be lost.
    long activeCount = members.stream().filter(name -> isActive(reports.get(name))).count();
    if (activeCount > members.size() / 2 || (activeCount > 0 && unusable.isEmpty())) {
      return new Step.Done();
    }
    return unusable.isEmpty()
        ? new Step.Refuse(
            "the group was created already, and no volume holds history " + plan.historyId())
        : new Step.Wait(unusable);
  }

  private static BootstrapPlan createPlan(
      List<MemberName> members,
      List<MemberName> witnesses,
      Map<MemberName, Report> reports,
      RandomGenerator random) {
    List<Seat> seats = new ArrayList<>();
    for (MemberName name : members) {
      Report report = requireNonNull(reports.get(name));
      seats.add(
          Seat.createAbsent(name, MemberKind.DATA)
              .admit(Role.VOTER, report.generation(), report.address()));
    }
    witnesses.forEach(name -> seats.add(Seat.createAbsent(name, MemberKind.WITNESS)));
    return new BootstrapPlan(HistoryId.draw(random), new Membership(seats));
  }

  private static boolean isActivatedBy(@Nullable PlanRecord planRecord, History history) {
    if (planRecord == null || !planRecord.activated()) {
      return false;
    }
    HistoryId plannedId = planRecord.plan().historyId();
    return history.id().equals(plannedId) || history.ancestors().contains(plannedId);
  }

  private static boolean isListedByAll(BootstrapPlan plan, Map<MemberName, Report> reports) {
    return plan.membership().seats().stream()
        .filter(Seat::isVoter)
        .allMatch(seat -> {
          Report report = reports.get(seat.name());
          return report != null && seat.isListedIn(report.generations());
        });
  }

  private static boolean isUsable(@Nullable Report report) {
    return report != null && report.volumeUse() == VolumeUse.OWN;
  }

  private static boolean isActive(@Nullable Report report) {
    return report != null && report.history() != null;
  }

  private static boolean holdsPlan(@Nullable Report report, BootstrapPlan plan) {
    return report != null && plan.historyId().equals(report.planId());
  }
}

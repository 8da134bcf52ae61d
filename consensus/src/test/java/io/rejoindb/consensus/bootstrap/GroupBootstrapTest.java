package io.rejoindb.consensus.bootstrap;

import static io.rejoindb.consensus.Fixtures.HISTORY;
import static io.rejoindb.consensus.Fixtures.createEmptyReport;
import static io.rejoindb.consensus.Fixtures.createGenerationId;
import static io.rejoindb.consensus.Fixtures.createIntactReport;
import static io.rejoindb.consensus.Fixtures.createMembership;
import static io.rejoindb.consensus.Fixtures.createPosition;
import static io.rejoindb.consensus.Fixtures.createReport;
import static org.assertj.core.api.Assertions.assertThat;

import io.rejoindb.consensus.bootstrap.GroupBootstrap.PlanRecord;
import io.rejoindb.consensus.bootstrap.GroupBootstrap.Step;
import io.rejoindb.consensus.model.BootstrapPlan;
import io.rejoindb.consensus.model.HistoryId;
import io.rejoindb.consensus.model.LogPosition;
import io.rejoindb.consensus.model.MemberName;
import io.rejoindb.consensus.model.Report;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class GroupBootstrapTest {
  private static final List<MemberName> MEMBERS =
      Stream.of("A", "B", "C").map(MemberName::new).toList();
  private static final BootstrapPlan PLAN =
      new BootstrapPlan(HISTORY.id(), createMembership("ABC", "", ""));
  private static final PlanRecord PLANNED = new PlanRecord(PLAN, false);
  private static final PlanRecord ACTIVATED = new PlanRecord(PLAN, true);

  @Test
  void waitsForEveryMember() {
    assertThat(
            GroupBootstrap.decideStep(
                null,
                MEMBERS,
                List.of(),
                Map.of(MEMBERS.getFirst(), createEmptyReport("A")),
                new SplittableRandom(1)))
        .isEqualTo(new Step.Wait(MEMBERS.subList(1, 3)));
  }

  @Test
  void recordsTheActivationBeforeActivating() {
    assertThat(decideStep(PLANNED, name -> createPlannedReport(name, null)))
        .isEqualTo(new Step.Install(PLAN, MEMBERS));
    assertThat(decideStep(PLANNED, name -> createPlannedReport(name, HISTORY.id())))
        .isEqualTo(new Step.Persist(ACTIVATED));
    assertThat(decideStep(ACTIVATED, name -> createPlannedReport(name, HISTORY.id())))
        .isEqualTo(new Step.Activate(HISTORY.id(), MEMBERS));
    assertThat(decideStep(ACTIVATED, name -> createIntactReport(name, createPosition(1, 1))))
        .isEqualTo(new Step.Done());
  }

  @Test
  void replansOnlyAGroupThatWasNeverActivated() {
    assertThat(decideStep(PLANNED, name -> createEmptyReport(name)))
        .isInstanceOfSatisfying(
            Step.Persist.class,
            step -> assertThat(step.planRecord().plan().historyId()).isNotEqualTo(HISTORY.id()));
    assertThat(decideStep(ACTIVATED, name -> createEmptyReport(name)))
        .isInstanceOf(Step.Refuse.class);
  }

  @Test
  void waitsUntilAMajorityIsActive() {
    Map<MemberName, Report> reports =
        Map.of(MEMBERS.getFirst(), createIntactReport("A", createPosition(1, 1)));

    assertThat(
            GroupBootstrap.decideStep(
                ACTIVATED, MEMBERS, List.of(), reports, new SplittableRandom(1)))
        .isEqualTo(new Step.Wait(MEMBERS.subList(1, 3)));
  }

  @Test
  void neverReinstallsAnActivatedPlan() {
    assertThat(decideStep(ACTIVATED, name -> createPlannedReport(name, null)))
        .isInstanceOf(Step.Refuse.class);
  }

  @Test
  void refusesAGroupThatTheFileDoesNotList() {
    assertThat(
            decideStep(
                null,
                name ->
                    name.equals("B")
                        ? createIntactReport(name, createPosition(1, 1))
                        : createEmptyReport(name)))
        .isInstanceOf(Step.Refuse.class);
  }

  private static Report createPlannedReport(String name, @Nullable HistoryId planId) {
    return createReport(name, null, List.of(createGenerationId(name, 1)), LogPosition.ZERO, planId);
  }

  private static Step decideStep(
      @Nullable PlanRecord planRecord, Function<String, Report> createMemberReport) {
    Map<MemberName, Report> reports =
        MEMBERS.stream()
            .collect(
                Collectors.toMap(name -> name, name -> createMemberReport.apply(name.value())));
    return GroupBootstrap.decideStep(
        planRecord, MEMBERS, List.of(), reports, new SplittableRandom(1));
  }
}

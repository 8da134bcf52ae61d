package io.rejoindb.simulation.mutation;

import static org.assertj.core.api.Assertions.assertThat;

import io.rejoindb.simulation.controller.ControllerScenario;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Shows that each rule of the controller's safety argument is needed. */
class ControllerMutationTest {
  @TempDir Path classDirectory;

  @ParameterizedTest(name = "{0}")
  @CsvSource(
      delimiter = '~',
      textBlock =
          """
          a machine that is down counts as fenced ~ KEEP_HOLDER_DOWN ~ Inventory ~ state == MachineState.FENCED ~ !state.isRunning() ~ AcknowledgedWritesSurvive
          the fault bound is ignored ~ RESTORE_ONE_OF_THREE_FENCED ~ RecoveryRules ~ damaged.size() > maxDamagedCount ~ false ~ AcknowledgedWritesSurvive
          a declaration reaches a later process ~ DELAY_DECLARATIONS_PAST_RESTORE ~ RecoveryRules ~ recipient.report().generation() ~ null ~ AcknowledgedWritesSurvive
          the inventory precedes the status ~ REUSE_FENCED_MACHINE_DURING_ROUND ~ core.Controller ~ site.observeGroups(views -> { views.forEach(fencedGenerations::recordSeats); if (needsInventory(views)) { site.listInventory(inventory -> ~ site.listInventory(inventory -> { if (true) { site.observeGroups(views -> ~ AcknowledgedWritesSurvive
          a replacement keeps its name ~ RETURN_ERASED_MACHINE_AFTER_TWO_REPLACEMENTS ~ ReplacementRules ~ seat.isFenced() || settings.keepsNames() ~ true ~ NoEviction
          a replaced name stays listed ~ CUT_POWER_AFTER_REPLACEMENT ~ RetirementRules ~ group.hasSeat(name) ~ true ~ Convergence
          a status precedes the death of a spare ~ CUT_POWER_OF_REPLACEMENT_DURING_ROUND ~ RetirementRules ~ && isUnlikelyToGetSeat(group, name, machine) ~ && true ~ Script
          a name on a running machine stays listed ~ RETURN_MACHINE_BEFORE_RETIREMENT ~ RetirementRules ~ isReplaced(group, name) && ~ false && ~ Convergence
          """)
  void scenarioFails(
      String description,
      String scenario,
      String className,
      String original,
      String replacement,
      String expectedFailure)
      throws Exception {
    var runner =
        MutantLoader.loadRunner(
            List.of(new Patch(className, original, replacement)),
            classDirectory,
            ControllerScenario.Runner.class);

    assertThat(runner.apply(scenario, 0L)).as(description).isEqualTo(expectedFailure);
  }
}

package io.rejoindb.simulation.mutation;

import static org.assertj.core.api.Assertions.assertThat;

import io.rejoindb.records.RandomBallotsTest;
import java.nio.file.Path;
import java.util.List;
import java.util.function.BiFunction;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Shows that {@link RandomBallotsTest} notices the removal of each rule of a ballot. */
class BallotMutationTest {
  private static final int MAX_SEED_COUNT = 3_000;

  /** Returns the message of the assertion that a seed fails, or an empty string. */
  public static final class Runner implements BiFunction<String, Long, String> {
    @Override
    public String apply(String unusedScenarioName, Long seed) {
      try {
        RandomBallotsTest.runSeed(seed);
        return "";
      } catch (AssertionError | RuntimeException failure) {
        return failure.toString();
      }
    }
  }

  @TempDir Path classDirectory;

  @ParameterizedTest(name = "{0}")
  @CsvSource(
      delimiter = '~',
      textBlock =
          """
          a locked group moves slots ~ the slots with two owners ~ SlotOwnership ~ !needsConfirmation && !ballotState.isLocked() ~ !needsConfirmation
          an outdated assignment is accepted ~ the slots with two owners ~ BallotParticipant ~ own.ballotState().isLockedBy(assign.ballot()) ~ own.ballotState().isLocked()
          the version floor is not applied ~ the version of ~ BallotParticipant ~ previous.ballotState().versionFloor() ~ 0
          an unconfirmed owner's rows are ignored ~ the value of ~ AssignmentFunction ~ addCopy(slot, new Copy(group, Kind.OWNED, assignment.epoch(), null)); ~ if (report.isConfirmed()) addCopy(slot, new Copy(group, Kind.OWNED, assignment.epoch(), null));
          """)
  void seedFails(
      String description, String assertion, String className, String original, String replacement)
      throws Exception {
    var runner =
        MutantLoader.loadRunner(
            List.of(new Patch(className, original, replacement)), classDirectory, Runner.class);

    assertThat(
            SeedSearch.hasMatch(MAX_SEED_COUNT, seed -> runner.apply("", seed).contains(assertion)))
        .as("one of %d seeds fails on '%s' if %s", MAX_SEED_COUNT, assertion, description)
        .isTrue();
  }
}

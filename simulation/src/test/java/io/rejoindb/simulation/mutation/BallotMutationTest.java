package io.rejoindb.simulation.mutation;

import static org.assertj.core.api.Assertions.assertThat;

import io.rejoindb.records.RandomBallotsTest;
import java.lang.reflect.Method;
import java.nio.file.Path;
import java.util.List;
import java.util.function.BiFunction;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.platform.commons.support.HierarchyTraversalMode;
import org.junit.platform.commons.support.ReflectionSupport;

/**
 * Shows that {@link RandomBallotsTest} or a script notices the removal of each rule of a ballot.
 */
class BallotMutationTest {
  private static final int MAX_SEED_COUNT = 3_000;
  private static final long LATER_ABORT_COUNT = 40;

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

  /** Runs a test of the stepped cluster, named {@code CLASS#METHOD}, and returns its failure. */
  public static final class ScriptRunner implements BiFunction<String, Long, String> {
    @Override
    public String apply(String testName, Long argument) {
      try {
        String[] parts = testName.split("#", -1);
        Class<?> testClass = Class.forName("io.rejoindb.records." + parts[0]);
        Method test =
            ReflectionSupport.findMethods(
                    testClass,
                    method -> method.getName().equals(parts[1]),
                    HierarchyTraversalMode.TOP_DOWN)
                .getFirst();
        ReflectionSupport.invokeMethod(
            test,
            ReflectionSupport.newInstance(testClass),
            test.getParameterCount() == 0 ? new Object[0] : new Object[] {argument.intValue()});
        return "";
      } catch (ClassNotFoundException failure) {
        throw new IllegalArgumentException(testName, failure);
      } catch (AssertionError failure) {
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
          a frozen move's abort is forgotten ~ SlotRecoveryTest#sourceThatHasAbortedIsNewerThanTheCompleteImport ~ SlotOwnership ~ move.freezeNumber() > 0 ~ false
          a running copy ignores the format ~ MoveFormatTest#runningMoveSendsNoRowUntilItsTargetHasTheNewFormat ~ CopyStream ~ !minFormat.equals(targetFormat) ~ false
          a pending addition is omitted ~ BallotTest#additionThatACopiedFileCallsUnfinishedTakesPartIfNoLogIsConfirmed ~ BallotGoal ~ Math.max(idLimit, pendingIdLimit) ~ idLimit
          a log without a ballot excludes an addition ~ BallotTest#additionThatACopiedFileCallsUnfinishedTakesPartIfNoConfirmedLogHasABallot ~ BallotGoal ~ !reports.values().stream().allMatch(GroupReport::isConfirmed) ~ reports.values().stream().noneMatch(GroupReport::isConfirmed)
          a stopped group forgets the owner ~ BallotTest#groupThatABallotConfirmedWithoutAnotherOwnerStopsAndKeepsItsCopy ~ BallotParticipant ~ own.ballotState().withGroupsUpTo(owner) ~ own.ballotState()
          an unlisted owner stops no group ~ BallotTest#groupThatABallotConfirmedWithoutAnotherOwnerStopsAndKeepsItsCopy ~ BallotParticipant ~ own.isOutdatedByOwner(owner) ~ false
          any owner stops a group ~ BallotTest#groupThatABallotConfirmedWithoutAnotherOwnerStopsAndKeepsItsCopy ~ BallotParticipant ~ own.isOutdatedByOwner(owner) ~ true
          """)
  void scriptFails(
      String description, String testName, String className, String original, String replacement)
      throws Exception {
    var runner =
        MutantLoader.loadRunner(
            List.of(new Patch(className, original, replacement)),
            classDirectory,
            ScriptRunner.class);

    assertThat(new ScriptRunner().apply(testName, LATER_ABORT_COUNT)).isEmpty();
    assertThat(runner.apply(testName, LATER_ABORT_COUNT)).as(description).isNotEmpty();
  }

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

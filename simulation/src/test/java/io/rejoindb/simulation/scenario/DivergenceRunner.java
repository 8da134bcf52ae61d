package io.rejoindb.simulation.scenario;

import io.rejoindb.simulation.kernel.Violation;
import java.util.function.BiFunction;

/** Runs one test of a diverged group inside a mutant's class loader, and returns its failure. */
@SuppressWarnings("JUnitMethodInvoked") // JUnit does not run the classes of a mutant's loader.
public final class DivergenceRunner implements BiFunction<String, Long, String> {
  @Override
  public String apply(String caseName, Long unusedSeed) {
    try {
      switch (caseName) {
        case "witness" ->
            createTest().aLateWitnessStopsTheGroup(LateEvidenceTest.LostEvent.ELECTION, 300);
        case "observer" ->
            createTest().aLateObserverStopsTheGroup(LateEvidenceTest.LostEvent.NONE, 1);
        case "observer of a later term" ->
            createTest().aLateObserverStopsTheGroup(LateEvidenceTest.LostEvent.LATE_RECOVERIES, 1);
        case "restart" -> createTest().theStopSurvivesARestartOfEveryMemberWithoutTheWitness();
        case "many recoveries" ->
            new DivergedVolumeTest().snapshotDoesNotReplaceCommittedEntriesThatItLacks(1, 12);
        case "small disk" ->
            new DivergedVolumeTest()
                .aStoreWithCommittedEntriesThatTheLeaderLacksIsNotDeletedForSpace();
        case "entry committed in a later term" ->
            new FalseDivergenceTest().anEntryOfAnEarlierTermMayCommitAfterALeaderThatLackedIt();
        case "two trusted witnesses" ->
            new FalseDivergenceTest().oneOfTwoTrustedWitnessesMayHoldAPositionThatNeverCommitted();
        default -> throw new IllegalArgumentException("unknown caseName " + caseName);
      }
      return "";
    } catch (Violation | AssertionError failure) {
      return String.valueOf(failure.getMessage());
    }
  }

  private static LateEvidenceTest createTest() {
    LateEvidenceTest test = new LateEvidenceTest();
    test.createGroup();
    return test;
  }
}

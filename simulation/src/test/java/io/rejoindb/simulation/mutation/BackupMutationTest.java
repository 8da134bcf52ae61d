package io.rejoindb.simulation.mutation;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Shows that the simulator notices a wrong backup, archive or restore. */
class BackupMutationTest extends SeededMutationTest {
  private static final int MAX_SEED_COUNT = 1_000;

  BackupMutationTest() {
    super(MutantRunner.BACKUPS, MAX_SEED_COUNT);
  }

  @ParameterizedTest(name = "{0}")
  @CsvSource(
      delimiter = '~',
      textBlock =
          """
          a partial reply has a time ~ ArchiveResponder ~ >= maxBytes) { sendEntries(0); ~ >= maxBytes) { sendEntries(timeMillis); ~ RestoresAreExact
          a reply is dated after its confirmation ~ ArchiveResponder ~ sendEntries(timeMillis); ~ sendEntries(timeMillis + 500); ~ RestoresAreExact
          a copy lacks committed entries ~ CommittedPrefix ~ lastIndex.isAfter(imageIndex) ~ false ~ RestoresAreExact
          a backup ignores moves ~ BackupPlan ~ unclearSlots.isEmpty() && groups.isEmpty() ~ groups.isEmpty() ~ RestoresAreExact
          a backup takes an unconfirmed group ~ BackupPlan ~ copy.getValue().needsConfirmation() ~ false ~ RestoresAreExact
          a time ignores moves ~ OwnerAlignment ~ SlotCoverage.compute(ownership).getInexactSlots().intersect(slots) ~ SlotSet.EMPTY ~ RestoresAreExact
          a replay passes its time ~ TimeBoundary ~ isReached || newMillis <= timeMillis) { return; ~ isReached || newMillis <= timeMillis + 1500) { return; ~ RestoresAreExact
          the latest point keeps half a move ~ LatestCut ~ !slots.isEmpty() ~ slots == null ~ RestoresAreExact
          the latest point passes a gap ~ GroupArchive ~ !findStartIndex().isAfter(backupIndex) ~ true ~ LatestPointIsRestored
          an ownership file is not synced ~ BackupDirectory ~ output.sync(); ~ '' ~ LatestPointIsRestored
          """)
  void restoresAreWrongOrRefused(
      String description,
      String className,
      String original,
      String replacement,
      String invariantPattern)
      throws Exception {
    assertMutantFails(description, new Patch(className, original, replacement), invariantPattern);
  }
}

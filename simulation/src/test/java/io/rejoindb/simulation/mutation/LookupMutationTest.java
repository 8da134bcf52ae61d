package io.rejoindb.simulation.mutation;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Runs a partitioned index while slots move, and shows that each mechanism is needed. */
class LookupMutationTest extends SeededMutationTest {
  private static final int MAX_SEED_COUNT = 300;

  LookupMutationTest() {
    super(MutantRunner.LOOKUPS, MAX_SEED_COUNT);
  }

  @Test
  void seedsBreakNoInvariant() {
    assertSeedsPass(15);
  }

  @ParameterizedTest(name = "{0}")
  @CsvSource(
      delimiter = '~',
      textBlock =
          """
          a write does not wait for its row ~ PermitWaits ~ if (pending == null) { ~ if (true) { ~ LookupsMissNothing
          a fork bypasses the index ~ KeyspaceFork ~ parent.getRemoteRows().addChangesOf(result.getRemoteRows()); ~ ; ~ LookupsMissNothing
          a check keeps the permit ~ OperationRunner ~ permits.revokePermit(row); ~ ; ~ LookupsMissNothing
          a removal ignores the stamp ~ OperationRunner ~ readStamp(keyspace, row) <= stamp ~ true ~ LookupsMissNothing
          a permit survives a move ~ PermitTable ~ !permit.slotEpoch.equals(slotEpoch) ~ false ~ LookupsMissNothing
          a frozen slot takes rows ~ OperationRunner ~ ownership.servesSlot( ~ ownership.ownsSlot( ~ LookupsMissNothing
          the rows stay behind in a move ~ SlotRows ~ RowFamily.LOOKUP, ~ /* none */ ~ LookupsMissNothing
          a query does not wait for the build ~ LookupCommands ~ throw IndexCommands.createBuildingError(index); ~ ; ~ LookupsMissNothing
          a loss of writes keeps the build ~ BallotParticipant ~ lock.followsLoss() ~ false ~ LookupsMissNothing
          no row is swept ~ PartitionSession ~ new RowSweeper(writer, sender).start(); ~ ; ~ StaleRowsAreRemoved
          """)
  void randomLoadExposesMutant(
      String description, String className, String original, String replacement, String invariant)
      throws Exception {
    assertMutantFails(description, new Patch(className, original, replacement), invariant);
  }
}

package io.rejoindb.simulation.mutation;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * Shows that the indexes pass their seeds, and that each of their mechanisms is needed for that.
 */
class IndexMutationTest extends SeededMutationTest {
  private static final int PASSING_SEED_COUNT = 20;
  private static final int MAX_SEED_COUNT = 200;

  IndexMutationTest() {
    super(MutantRunner.INDEXES, MAX_SEED_COUNT);
  }

  @Test
  void seedsBreakNoInvariant() {
    assertSeedsPass(PASSING_SEED_COUNT);
  }

  @ParameterizedTest(name = "{0}")
  @CsvSource(
      delimiter = '~',
      textBlock =
          """
          the router trusts its slot map ~ SlotSurvey ~ addSlots(requestedSlots); ~ {} ~ Queries.*
          a group answers for hidden slots ~ IndexSearch ~ && slots.get(HashSlots.computeSlot(key)) ~ && true ~ Queries.*
          a query ignores expiry ~ IndexSearch ~ !keyspace.isExpired(indexed.expiryTime()) ~ true ~ GatewayHidesFaults
          a source drops field rows before their record ~ Dropper ~ isDroppingRecords = !context ~ isDroppingRecords = false && !context ~ IndexRowsMatchRecords|Queries.*|GatewayHidesFaults
          a target changes the fields of an indexed record ~ Importer ~ IndexUpdater.deferImportedRecord(keyspace, key) ~ {} ~ IndexRowsMatchRecords|Queries.*|GatewayHidesFaults
          an incomplete index answers ~ IndexCommands ~ definition) != null) { ~ definition) != null && false) { ~ Queries.*
          two changes of one version succeed ~ IndexCommands ~ !isNew || catalog ~ true || catalog ~ GatewayHidesFaults|BuildsFinish
          """)
  void randomLoadExposesMutant(
      String description, String className, String original, String replacement, String invariants)
      throws Exception {
    assertMutantFails(description, new Patch(className, original, replacement), invariants);
  }
}

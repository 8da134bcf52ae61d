package io.rejoindb.simulation.mutation;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Runs a partitioned index while slots move, and shows that each mechanism is needed. */
class LookupMutationTest {
  private static final int MAX_SEED_COUNT = 300;

  @TempDir Path classDirectory;

  @Test
  void seedsBreakNoInvariant() {
    assertThat(
            LongStream.range(0, 15)
                .parallel()
                .mapToObj(seed -> new MutantRunner().apply(MutantRunner.LOOKUPS, seed)))
        .containsOnly("");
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
    var runner =
        MutantLoader.loadRunner(
            List.of(new Patch(className, original, replacement)), classDirectory);

    assertThat(
            SeedSearch.hasMatch(
                MAX_SEED_COUNT, seed -> runner.apply(MutantRunner.LOOKUPS, seed).equals(invariant)))
        .as(description)
        .isTrue();
  }
}

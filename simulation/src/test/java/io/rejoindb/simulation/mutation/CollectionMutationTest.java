package io.rejoindb.simulation.mutation;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * Runs lists, sets and sorted sets under faults, and shows that the simulator notices defects in
 * them.
 */
class CollectionMutationTest {
  private static final int MAX_SEED_COUNT = 400;

  @TempDir Path classDirectory;

  @Test
  void seedsBreakNoInvariant() {
    assertThat(
            LongStream.range(0, 40)
                .parallel()
                .mapToObj(seed -> new MutantRunner().apply(MutantRunner.COLLECTIONS, seed)))
        .containsOnly("");
  }

  @ParameterizedTest(name = "{0}")
  @CsvSource(
      delimiter = '~',
      textBlock =
          """
          a rank omits earlier subtrees ~ RankTree ~ keyCount += node.countKeysBefore(index); ~ '' ~ RepliesAreLinearizable
          a deletion leaves rank nodes ~ DependentRows ~ if (header.hasRankTree()) ~ if (false) ~ DeletedRecordsLeaveNoRows
          the feed omits removals ~ CollectionType ~ removedNames.add(elementName); ~ '' ~ FeedReproducesTheStore
          """)
  void randomLoadExposesMutant(
      String description, String className, String original, String replacement, String invariant)
      throws Exception {
    var runner =
        MutantLoader.loadRunner(
            List.of(new Patch(className, original, replacement)), classDirectory);

    assertThat(
            SeedSearch.hasMatch(
                MAX_SEED_COUNT,
                seed -> runner.apply(MutantRunner.COLLECTIONS, seed).equals(invariant)))
        .as(description)
        .isTrue();
  }
}

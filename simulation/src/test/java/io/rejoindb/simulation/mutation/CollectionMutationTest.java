package io.rejoindb.simulation.mutation;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * Runs lists, sets and sorted sets under faults, and shows that the simulator notices defects in
 * them.
 */
class CollectionMutationTest extends SeededMutationTest {
  private static final int MAX_SEED_COUNT = 400;

  CollectionMutationTest() {
    super(MutantRunner.COLLECTIONS, MAX_SEED_COUNT);
  }

  @Test
  void seedsBreakNoInvariant() {
    assertSeedsPass(40);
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
    assertMutantFails(description, new Patch(className, original, replacement), invariant);
  }
}

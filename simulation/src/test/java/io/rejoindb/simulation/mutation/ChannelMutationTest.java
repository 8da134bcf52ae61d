package io.rejoindb.simulation.mutation;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Runs pub/sub through gateways while slots move, and shows that each mechanism is needed. */
class ChannelMutationTest extends SeededMutationTest {
  private static final int MAX_SEED_COUNT = 300;

  ChannelMutationTest() {
    super(MutantRunner.CHANNELS, MAX_SEED_COUNT);
  }

  @Test
  void seedsBreakNoInvariant() {
    assertSeedsPass(30);
  }

  @ParameterizedTest(name = "{0}")
  @CsvSource(
      delimiter = '~',
      textBlock =
          """
          a new owner is read from now on ~ FollowedSlots ~ startIndex = Math.min(startIndex, claim.index()); ~ {} ~ OpenSubscriptionsMissNothing
          an acquisition is dated at the present ~ MessageLog ~ createClaims(entry.addedAssignments, index - 1) ~ createClaims(entry.addedAssignments, appliedIndex) ~ OpenSubscriptionsMissNothing
          an entry is read twice ~ MessageLog ~ tailMap(index, false) ~ tailMap(index, true) ~ MessagesArriveOnce
          a limit keeps the message ~ ScriptRun ~ throw CommandException.ofRequestLimit( ~ return Reply.error( ~ MessagesFollowTheirCommit
          """)
  void randomLoadExposesMutant(
      String description, String className, String original, String replacement, String invariant)
      throws Exception {
    assertMutantFails(description, new Patch(className, original, replacement), invariant);
  }
}

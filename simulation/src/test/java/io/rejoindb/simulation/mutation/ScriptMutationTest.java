package io.rejoindb.simulation.mutation;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Runs scripts under faults, and shows that the simulator notices defects in their atomicity. */
class ScriptMutationTest extends SeededMutationTest {
  private static final int MAX_SEED_COUNT = 200;

  ScriptMutationTest() {
    super(MutantRunner.SCRIPTS, MAX_SEED_COUNT);
  }

  @Test
  void seedsBreakNoInvariant() {
    assertSeedsPass(18);
  }

  @ParameterizedTest(name = "{0}")
  @CsvSource(
      delimiter = '~',
      textBlock =
          """
          a limit keeps the effects ~ ScriptRun ~ throw CommandException.ofRequestLimit( ~ return Reply.error(
          a transaction continues after a limit ~ handler.TransactionRunner ~ failure.toExecElement() ~ failure.toReply()
          a script catches a cache miss ~ CommandCaller ~ reply = failure.toNestedReply(); ~ reply = failure.toNestedReply(); } catch (io.rejoindb.store.CacheMissException miss) { return Reply.NULL;
          """)
  void randomLoadExposesMutant(
      String description, String className, String original, String replacement) throws Exception {
    assertMutantFails(
        description, new Patch(className, original, replacement), "RepliesAreLinearizable");
  }
}

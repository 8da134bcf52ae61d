package io.rejoindb.simulation.mutation;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * Shows that blocked clients pass their seeds, and that each of their mechanisms is needed for
 * that.
 */
class BlockingMutationTest extends SeededMutationTest {
  private static final int PASSING_SEED_COUNT = 30;
  private static final int MAX_SEED_COUNT = 200;

  BlockingMutationTest() {
    super(MutantRunner.BLOCKING, MAX_SEED_COUNT);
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
          a commit wakes nobody ~ WaitQueues ~ return totalBytes.get() > 0; ~ return false; ~ WaitersAreWoken
          a served waiter wakes no successor ~ WaitQueues ~ dueWaiters.add(queue.getFirst()); ~ {} ~ WaitersAreWoken
          the last waiter goes first ~ WaitQueues ~ .add(waiter); ~ .addFirst(waiter); ~ WaitersAreServedInOrder
          a reply after the timeout is dropped ~ CommandBlocker ~ reply instanceof Reply.Null ~ reply instanceof Reply.Null || (call.timeoutMillis() > 0 && loop.getNanos() - startNanos > call.timeoutMillis() * 1_000_000) ~ QueuesLoseNothing
          a stop closes the port at once ~ BlockingAttempts ~ return runningCount == 0 && ~ return true || ~ StopLosesNoJob
          a stop lets attempts start ~ BlockingAttempts ~ isSuspended = true; ~ {} ~ StopLosesNoJob|StopEnds
          a stop cuts a blocked pipeline ~ CommandBlocker ~ current.followsWrite || ~ false || ~ StopCutsNoCall
          a stop cuts a transaction ~ Backend ~ return getTransaction().isActive(); ~ return false; ~ StopCutsNoCall
          a deadline cancels sent writes ~ GatewayBackend ~ return sequencer.finishSentWrites(); ~ return false; ~ StopLosesNoJob
          no waiter is deferred ~ WaitCommand ~ ? BlockingCall.DEFERRED ~ ? BlockingCall.READY ~ WaitersAreServedInOrder
          an attempt has all keys ~ CommandBlocker ~ call.selectKeys(keyIndexes) ~ call.words() ~ WaitersAreServedInOrder
          a delivery leaves the cursor ~ stream.ReadCommands ~ group.setCursor(cursor); ~ {} ~ QueuesDeliverOnceInOrder
          """)
  void randomLoadExposesMutant(
      String description, String className, String original, String replacement, String invariant)
      throws Exception {
    assertMutantFails(description, new Patch(className, original, replacement), invariant);
  }
}

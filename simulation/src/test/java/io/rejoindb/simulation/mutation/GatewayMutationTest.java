package io.rejoindb.simulation.mutation;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Shows that the gateway passes its seeds, and that each of its mechanisms is needed for that. */
class GatewayMutationTest extends SeededMutationTest {
  private static final int PASSING_SEED_COUNT = 100;
  private static final int MAX_SEED_COUNT = 500;

  GatewayMutationTest() {
    super(MutantRunner.GATEWAY, MAX_SEED_COUNT);
  }

  @Test
  void unchangedGatewayPasses() {
    assertSeedsPass(PASSING_SEED_COUNT);
  }

  @ParameterizedTest(name = "{0}")
  @CsvSource(
      delimiter = '~',
      textBlock =
          """
          writes have no token ~ LoopEngines ~ engine.submit(words, slot, kind.isWrite(), callback) ~ engine.submit(words, slot, false, callback) ~ GatewayWritesApplyOnce
          a slot has concurrent calls ~ Sequencer ~ SlotQueue queue = queuesBySlot.get(command.slot); ~ SlotQueue queue = null; ~ GatewayKeepsOrder
          writes follow a failed one ~ Sequencer ~ stoppedSlots.get(command.slot) ~ false ~ GatewayLeavesNoHoles
          a repeated write gets a new token ~ RoutingEngine ~ next.call.inheritToken(call); ~ {} ~ GatewayWritesApplyOnce
          EXEC does not wait for WATCH ~ ExecRequest ~ return watchedKeys.isPending(); ~ return false; ~ GatewayWatchHolds
          overlapping results are added ~ SurveyRequest ~ earlier.slots.intersects(slots) ~ earlier.slots.equals(slots) ~ GatewayCoversAllSlots
          the slot map is trusted ~ SurveyRequest ~ if (missingSlots.isEmpty()) { ~ if (missingSlots.isEmpty() || results.size() > 1) { ~ GatewayCoversAllSlots
          a scan ends with its group ~ ScanRequest ~ cursor = page.cursor(); ~ cursor = keys.size() < requestedCount ? 0 : page.cursor(); ~ GatewayCoversAllSlots
          a refused flush counts as done ~ FlushRequest ~ !haveSlotsChanged && outcome ~ haveSlotsChanged || outcome ~ GatewayCoversAllSlots
          moved slots are not flushed ~ FlushRequest ~ if (slot == HashSlots.SLOT_COUNT) { ~ if (slot >= 0) { ~ GatewayCoversAllSlots
          each attempt has a new token ~ client.Call ~ if (token == null) { ~ if (true) { ~ GatewayWritesApplyOnce
          a token is dropped in a slot move ~ client.Call ~ lastFailure = new ErrorReplyException(error); ~ token = null; ~ GatewayWritesApplyOnce
          a call that leaves a slow one gets a new token ~ client.Call ~ moveCount++; ~ token = null; ~ GatewayWritesApplyOnce
          a dropped reply is acknowledged ~ client.Call ~ && (!getRouter().isProxy() || (listener != null && listener.hasKeptReply())) ~ && true ~ GatewayHidesFaults
          a batch runs in reverse ~ BatchCommands ~ long replyBytes = 0; ~ long replyBytes = 0; steps = steps.stream().allMatch(each -> each.spec().getName().equals("append")) ? steps.reversed() : steps; ~ GatewayIsLinearizable
          a stamp has no version ~ WatchStamps ~ Long.toString(version) ~ "1" ~ GatewayWatchHolds
          a page passes another group's slots ~ ScanCommands ~ served.toBits().nextClearBit(servedSlot) ~ served.toBits().length() ~ GatewayCoversAllSlots
          """)
  void mutantGivesAWrongAnswer(
      String description, String className, String original, String replacement, String invariant)
      throws Exception {
    assertMutantFails(description, new Patch(className, original, replacement), invariant);
  }
}

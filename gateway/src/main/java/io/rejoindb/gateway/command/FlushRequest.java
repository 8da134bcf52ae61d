package io.rejoindb.gateway.command;

import static io.rejoindb.gateway.ordering.ReplicaCommands.encodeWord;

import io.rejoindb.client.SlotKeys;
import io.rejoindb.gateway.ordering.Failures;
import io.rejoindb.gateway.ordering.SlotCommand;
import io.rejoindb.resp.Reply;
import io.rejoindb.resp.feed.SlotRanges;
import java.util.BitSet;
import java.util.List;

/**
 * {@code FLUSHALL} of the whole cluster, which empties each slot exactly once. A group flushes only
 * if it still owns exactly the surveyed slots. The survey also keeps a flush from starting while a
 * group is down.
 */
final class FlushRequest extends SurveyRequest {
  private static final byte[] FLUSH = encodeWord("RJ.FLUSH");
  private static final int MAX_ATTEMPT_COUNT = 16;

  private final BitSet flushedSlots = new BitSet();
  private int pendingCount;
  private int attemptCount;

  FlushRequest() {
    super(new byte[][] {encodeWord("DBSIZE")});
  }

  @Override
  public boolean isWrite() {
    return true;
  }

  @Override
  void onSurveyed(List<GroupResult> groupResults) {
    if (groupResults.isEmpty()) {
      complete(Reply.OK);
    } else if (++attemptCount > MAX_ATTEMPT_COUNT
        || groupResults.stream().anyMatch(result -> result.slots().intersects(flushedSlots))) {
      fail(Failures.createNotApplied("slots have moved during the flush"));
    } else {
      pendingCount = groupResults.size();
      groupResults.forEach(result -> flushGroup(result.slots()));
    }
  }

  private void flushGroup(BitSet slots) {
    int slot = slots.nextSetBit(0);
    byte[][] words = {FLUSH, SlotKeys.getKey(slot), encodeWord(SlotRanges.formatSlots(slots))};
    sendCommand(slot, SlotCommand.Kind.UNBATCHED_WRITE, words, reply -> onReply(slots, reply));
  }

  private void onReply(BitSet slots, Reply reply) {
    boolean haveSlotsChanged =
        reply instanceof Reply.SimpleError error && error.code().equals("SLOTSCHANGED");
    if (!haveSlotsChanged && outcome.recordReply(reply, /* isWrite= */ true)) {
      flushedSlots.or(slots);
    }
    if (--pendingCount == 0 && !completeIfFailed()) {
      startSurvey(flushedSlots);
    }
  }
}

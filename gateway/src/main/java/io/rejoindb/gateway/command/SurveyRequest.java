package io.rejoindb.gateway.command;

import static io.rejoindb.gateway.ordering.ReplicaCommands.encodeWord;

import io.rejoindb.client.SlotKeys;
import io.rejoindb.gateway.ordering.ClientRequest;
import io.rejoindb.gateway.ordering.Failures;
import io.rejoindb.gateway.ordering.SlotCommand;
import io.rejoindb.resp.HashSlots;
import io.rejoindb.resp.Reply;
import io.rejoindb.resp.feed.SlotRanges;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * Runs a read on every group, until the groups' slots partition the keyspace. Each group reports
 * its slots from the same state as its result, so no slot map is trusted: a slot that moves
 * meanwhile is neither omitted nor counted twice.
 */
abstract class SurveyRequest extends ClientRequest {
  private static final byte[] OWNED = encodeWord("RJ.OWNED");

  /** The limit on the rounds that cover no more slots than an earlier one. */
  private static final int MAX_REPEATED_ROUND_COUNT = 32;

  /** The result of one group, which owned {@code slots}. */
  record GroupResult(BitSet slots, Reply reply) {}

  final PartialResults outcome = new PartialResults();

  /** Their slots are disjoint. */
  private final List<GroupResult> results = new ArrayList<>();

  private final byte[][] command;
  private final BitSet requiredSlots = new BitSet();
  private int pendingCount;
  private int minMissingCount;
  private int repeatedRoundCount;

  SurveyRequest(byte[][] command) {
    super(EXCLUSIVE);
    this.command = command;
  }

  /** Returns the words that run {@code command} on the owner of {@code slot}. */
  static byte[][] encodeOwnedCommand(int slot, byte[]... command) {
    byte[][] words = new byte[2 + command.length][];
    words[0] = OWNED;
    words[1] = SlotKeys.getKey(slot);
    System.arraycopy(command, 0, words, 2, command.length);
    return words;
  }

  /** Is called with results that cover each required slot exactly once. */
  abstract void onSurveyed(List<GroupResult> groupResults);

  /** Is called instead of {@link #onSurveyed} if moves keep the results from covering the slots. */
  void onSurveyAbandoned() {
    fail(Failures.createNotApplied("slots move faster than all groups can be asked"));
  }

  @Override
  protected void start() {
    startSurvey(new BitSet());
  }

  /** Starts a survey of all slots but {@code excludedSlots}. */
  final void startSurvey(BitSet excludedSlots) {
    requiredSlots.set(0, HashSlots.SLOT_COUNT);
    requiredSlots.andNot(excludedSlots);
    results.clear();
    minMissingCount = Integer.MAX_VALUE;
    startRound();
  }

  private void startRound() {
    BitSet missingSlots = (BitSet) requiredSlots.clone();
    results.forEach(result -> missingSlots.andNot(result.slots));
    if (missingSlots.isEmpty()) {
      onSurveyed(results);
      return;
    }
    if (missingSlots.cardinality() >= minMissingCount) {
      repeatedRoundCount++;
    }
    minMissingCount = Math.min(minMissingCount, missingSlots.cardinality());
    if (repeatedRoundCount > MAX_REPEATED_ROUND_COUNT) {
      onSurveyAbandoned();
      return;
    }
    Set<Integer> askedGroups = new HashSet<>();
    missingSlots.stream()
        .filter(slot -> askedGroups.add(findGroupHint(slot)))
        .forEach(slot -> {
          pendingCount++;
          sendCommand(
              slot,
              SlotCommand.Kind.UNBATCHED_READ,
              encodeOwnedCommand(slot, command),
              this::onReply);
        });
  }

  private void onReply(Reply reply) {
    if (outcome.recordReply(reply, /* isWrite= */ false)) {
      List<Reply> fields = ((Reply.Array) reply).elements();
      BitSet slots = SlotRanges.parseSlots(((Reply.Bulk) fields.get(0)).toText());
      results.removeIf(earlier -> earlier.slots.intersects(slots));
      results.add(new GroupResult(slots, fields.get(1)));
    }
    if (--pendingCount == 0 && !completeIfFailed()) {
      startRound();
    }
  }

  final void fail(Reply error) {
    outcome.recordReply(error, /* isWrite= */ false);
    completeIfFailed();
  }

  final boolean completeIfFailed() {
    Reply error = outcome.findError();
    if (error != null) {
      complete(error);
    }
    return error != null;
  }
}

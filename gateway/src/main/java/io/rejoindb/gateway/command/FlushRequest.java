package io.rejoindb.gateway.command;

import static io.rejoindb.gateway.ordering.ReplicaCommands.encodeWord;

import io.rejoindb.client.SlotKeys;
import io.rejoindb.gateway.ordering.SlotCommand;
import io.rejoindb.resp.HashSlots;
import io.rejoindb.resp.Reply;
import io.rejoindb.resp.feed.SlotRanges;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;

/**
 * {@code FLUSHALL} of the whole cluster, which deletes each key at most once. A group flushes only
 * if it still owns exactly the surveyed slots, and moves none. The keys of the slots that moves
 * keep from that are deleted one by one. The survey also keeps a flush from starting while a group
 * is down.
 */
final class FlushRequest extends SurveyRequest {
  private static final byte[] FLUSH = encodeWord("RJ.FLUSH");
  private static final byte[] NO_WAIT = encodeWord("NOWAIT");
  private static final byte[] DELETE = encodeWord("DEL");
  private static final List<byte[]> SCAN_OPTIONS = List.of(encodeWord("COUNT"), encodeWord("1000"));

  /** A short move ends within these attempts, and a group's flush is much faster than deletions. */
  private static final int MAX_ATTEMPT_COUNT = 16;

  private static final long RETRY_DELAY_NANOS = 100_000_000;

  private final BitSet flushedSlots = new BitSet();
  private int pendingCount;
  private int attemptCount;
  private boolean isAttemptRefused;

  /** A scan may repeat keys, which a client may have written again since their deletion. */
  private byte[] lastDeletedKey = {};

  private int lastDeletedSlot = -1;

  FlushRequest() {
    super(new byte[][] {encodeWord("DBSIZE")});
  }

  @Override
  public boolean isWrite() {
    return true;
  }

  @Override
  void onSurveyed(List<GroupResult> groupResults) {
    List<GroupResult> unflushedGroups =
        groupResults.stream().filter(result -> !result.slots().intersects(flushedSlots)).toList();
    if (unflushedGroups.isEmpty() || ++attemptCount > MAX_ATTEMPT_COUNT) {
      scanRemainingSlots(0);
    } else {
      pendingCount = unflushedGroups.size();
      isAttemptRefused = false;
      unflushedGroups.forEach(result -> flushGroup(result.slots(), /* reportsMoves= */ true));
    }
  }

  @Override
  void onSurveyAbandoned() {
    if (flushedSlots.isEmpty()) {
      super.onSurveyAbandoned();
    } else {
      scanRemainingSlots(0);
    }
  }

  private void flushGroup(BitSet slots, boolean reportsMoves) {
    int slot = slots.nextSetBit(0);
    byte[][] words = {
      FLUSH, SlotKeys.getKey(slot), encodeWord(SlotRanges.formatSlots(slots)), NO_WAIT
    };
    sendCommand(
        slot,
        SlotCommand.Kind.UNBATCHED_WRITE,
        reportsMoves ? words : Arrays.copyOf(words, words.length - 1),
        reply -> {
          // Release 0.3.0 rejects the option, without any effect.
          if (reportsMoves && hasCode(reply, "ERR")) {
            flushGroup(slots, /* reportsMoves= */ false);
          } else {
            onReply(slots, reply);
          }
        });
  }

  private void onReply(BitSet slots, Reply reply) {
    boolean haveSlotsChanged = hasCode(reply, "SLOTSCHANGED");
    isAttemptRefused |= haveSlotsChanged;
    if (!haveSlotsChanged && outcome.recordReply(reply, /* isWrite= */ true)) {
      flushedSlots.or(slots);
    }
    if (--pendingCount > 0 || completeIfFailed()) {
      return;
    }
    if (isAttemptRefused) {
      scheduleTask(RETRY_DELAY_NANOS, () -> startSurvey(flushedSlots));
    } else {
      startSurvey(flushedSlots);
    }
  }

  /** Deletes the keys from {@code cursor} on that are not in {@link #flushedSlots}. */
  private void scanRemainingSlots(long cursor) {
    releaseReplies();
    int slot = flushedSlots.nextClearBit(ScanPage.computeSlot(cursor));
    if (slot == HashSlots.SLOT_COUNT) {
      complete(Reply.OK);
      return;
    }
    sendCommand(
        slot,
        SlotCommand.Kind.UNBATCHED_READ,
        ScanPage.encodeRequest(Math.max(cursor, ScanPage.computeFirstCursor(slot)), SCAN_OPTIONS),
        this::onPage);
  }

  private void onPage(Reply reply) {
    if (reply instanceof Reply.SimpleError) {
      fail(reply);
      return;
    }
    ScanPage page = ScanPage.parseReply(reply);
    long nextCursor =
        page.cursor() == 0 ? ScanPage.computeFirstCursor(HashSlots.SLOT_COUNT) : page.cursor();
    for (Reply element : page.keys()) {
      byte[] key = ((Reply.Bulk) element).toBytes();
      int slot = HashSlots.computeSlot(key);
      if (!flushedSlots.get(slot)
          && (slot > lastDeletedSlot || Arrays.compareUnsigned(key, lastDeletedKey) > 0)) {
        lastDeletedSlot = slot;
        lastDeletedKey = key;
        pendingCount++;
        sendCommand(
            slot,
            SlotCommand.Kind.WRITE,
            new byte[][] {DELETE, key},
            result -> onDeleted(result, nextCursor));
      }
    }
    if (pendingCount == 0) {
      scanRemainingSlots(nextCursor);
    }
  }

  private void onDeleted(Reply reply, long nextCursor) {
    outcome.recordReply(reply, /* isWrite= */ true);
    if (--pendingCount == 0 && !completeIfFailed()) {
      scanRemainingSlots(nextCursor);
    }
  }

  private static boolean hasCode(Reply reply, String code) {
    return reply instanceof Reply.SimpleError error && error.code().equals(code);
  }
}

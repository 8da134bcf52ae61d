package io.rejoindb.client;

import static java.nio.charset.StandardCharsets.US_ASCII;

import io.rejoindb.resp.HashSlots;
import io.rejoindb.resp.feed.Change;
import io.rejoindb.resp.feed.ChangeBatch;
import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/**
 * Finds a position at which each slot is in exactly one stream, although slots may be moving. The
 * cursors of a round are from different times. They are such a position if the round is one step
 * after an earlier round, and a later round is one step after it; see {@link FeedStartRound}.
 */
final class FeedStarter {
  private static final long RETRY_DELAY_MILLIS = 5;

  private final Function<Command<ChangeBatch>, CompletableFuture<ChangeBatch>> submitter;
  private final int copySlot;

  FeedStarter(
      Function<Command<ChangeBatch>, CompletableFuture<ChangeBatch>> submitter,
      ChangeFeed.Start start) {
    this.submitter = submitter;
    this.copySlot = start == ChangeFeed.Start.EXISTING ? 0 : -1;
  }

  FeedPosition findPosition(Duration timeout) throws InterruptedException {
    long deadlineNanos = System.nanoTime() + timeout.toNanos();
    FeedStartRound candidate = null;
    boolean hasPredecessor = false;
    while (true) {
      FeedStartRound next = FeedStartRound.create(runRound().values());
      if (next != null && candidate != null && next.isOneStepAfter(candidate)) {
        if (hasPredecessor) {
          FeedPosition position = new FeedPosition();
          candidate.listStarts().forEach(position::addStream);
          return position;
        }
        hasPredecessor = true;
      } else if (next == null || candidate != null) {
        if (System.nanoTime() - deadlineNanos > 0) {
          throw new NotAppliedException(
                  "the change feed cannot start: slots kept moving for " + timeout, null)
              .captureStackTrace();
        }
        hasPredecessor &= next == null;
        Thread.sleep(RETRY_DELAY_MILLIS);
      }
      candidate = next == null ? candidate : next;
    }
  }

  /** Returns each group's first batch by its slots; none unless every slot has one owner. */
  private Map<List<Change>, ChangeBatch> runRound() {
    Map<List<Change>, ChangeBatch> starts = new HashMap<>();
    BitSet coveredSlots = new BitSet();
    int slotCount = 0;
    while (coveredSlots.cardinality() < HashSlots.SLOT_COUNT) {
      int previousCount = slotCount;
      for (CompletableFuture<ChangeBatch> reply : queryGaps(coveredSlots, 2 * starts.size() + 1)) {
        ChangeBatch batch = RejoinClient.waitForResult(reply);
        List<Change> acquires =
            batch.transactions().isEmpty() ? List.of() : batch.transactions().get(0).changes();
        if (!acquires.isEmpty() && starts.putIfAbsent(acquires, batch) == null) {
          for (Change acquire : acquires) {
            BitSet slots = ((Change.Acquire) acquire).slots();
            coveredSlots.or(slots);
            slotCount += slots.cardinality();
          }
        }
      }
      if (slotCount == previousCount || slotCount != coveredSlots.cardinality()) {
        return Map.of();
      }
    }
    return starts;
  }

  /**
   * Asks the owner of the middle of at most {@code maxCount} ranges that are not covered. One group
   * may own thousands of them, and each of its replies lists them all.
   */
  private List<CompletableFuture<ChangeBatch>> queryGaps(BitSet coveredSlots, int maxCount) {
    List<CompletableFuture<ChangeBatch>> replies = new ArrayList<>();
    for (int first = coveredSlots.nextClearBit(0);
        first < HashSlots.SLOT_COUNT && replies.size() < maxCount; ) {
      int end =
          first < coveredSlots.length() ? coveredSlots.nextSetBit(first) : HashSlots.SLOT_COUNT;
      replies.add(
          submitter.apply(
              ChangeFeed.createCommand(
                  new String(SlotKeys.getKey((first + end) / 2), US_ASCII), "NOW", 0, copySlot)));
      first = coveredSlots.nextClearBit(end);
    }
    return replies;
  }
}

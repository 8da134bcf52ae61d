package io.rejoindb.client;

import io.rejoindb.resp.HashSlots;
import io.rejoindb.resp.feed.Change;
import io.rejoindb.resp.feed.ChangeBatch;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The first batches of streams that together own each slot once. */
final class FeedStartRound {
  private final List<ChangeBatch> starts;
  private final Set<String> streams = new HashSet<>();
  private final String[] streamsBySlot = new String[HashSlots.SLOT_COUNT];
  private final long[] epochsBySlot = new long[HashSlots.SLOT_COUNT];

  private FeedStartRound(Collection<ChangeBatch> starts) {
    this.starts = List.copyOf(starts);
    for (ChangeBatch start : starts) {
      streams.add(start.stream());
      for (Change change : start.transactions().get(0).changes()) {
        Change.Acquire acquire = (Change.Acquire) change;
        acquire.slots().stream()
            .forEach(slot -> {
              streamsBySlot[slot] = start.stream();
              epochsBySlot[slot] = acquire.epoch();
            });
      }
    }
  }

  /** Returns null if {@code starts} is empty, or has two batches of one stream. */
  static @Nullable FeedStartRound create(Collection<ChangeBatch> starts) {
    FeedStartRound round = new FeedStartRound(starts);
    return starts.isEmpty() || round.streams.size() < starts.size() ? null : round;
  }

  List<ChangeBatch> listStarts() {
    return starts;
  }

  /**
   * Returns whether no slot has moved twice since {@code earlier}, and no stream has ended.
   *
   * <p>A cursor can be on the wrong side of a move only if another group has owned the slot in
   * between, and each move raises the slot's epoch. A stream that a round lacks is read from its
   * start, so it must not have released a slot before that round.
   */
  boolean isOneStepAfter(FeedStartRound earlier) {
    for (int slot = 0; slot < HashSlots.SLOT_COUNT; slot++) {
      long epochStep = epochsBySlot[slot] - earlier.epochsBySlot[slot];
      boolean hasSameOwner = streamsBySlot[slot].equals(earlier.streamsBySlot[slot]);
      if (epochStep != 1 && (epochStep != 0 || !hasSameOwner)) {
        return false;
      }
    }
    return streams.containsAll(earlier.streams);
  }
}

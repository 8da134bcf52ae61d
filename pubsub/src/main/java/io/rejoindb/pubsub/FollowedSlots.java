package io.rejoindb.pubsub;

import io.rejoindb.commands.channel.LoggedClaim;
import io.rejoindb.commands.channel.MessageBatch;
import io.rejoindb.commands.channel.MessageStart;
import io.rejoindb.resp.HashSlots;
import java.util.BitSet;
import java.util.List;

/**
 * The slots whose messages a process reads, each with the epoch in which it began to. Every group
 * that claims such a slot in a later epoch must be read from before that claim. No clock takes
 * part.
 */
final class FollowedSlots {
  private final BitSet slots = new BitSet();
  private final long[] firstEpochs = new long[HashSlots.SLOT_COUNT];

  /** Whether a leader of release 0.3.0 has served a slot, without naming its epoch. */
  private boolean lacksEpochs;

  /** Adds those of {@code addedSlots} that are new. {@code start} must serve them all. */
  void addSlots(BitSet addedSlots, MessageStart start) {
    BitSet newSlots = (BitSet) addedSlots.clone();
    newSlots.andNot(slots);
    slots.or(newSlots);
    MessageStart.Claims claims = start.claims();
    lacksEpochs |= claims == null && !newSlots.isEmpty();
    for (LoggedClaim claim : claims == null ? List.<LoggedClaim>of() : claims.served()) {
      newSlots.get(claim.firstSlot(), claim.lastSlot() + 1).stream()
          .forEach(offset -> firstEpochs[claim.firstSlot() + offset] = claim.epoch());
    }
  }

  boolean containsAll(BitSet otherSlots) {
    BitSet missingSlots = (BitSet) otherSlots.clone();
    missingSlots.andNot(slots);
    return missingSlots.isEmpty();
  }

  /** Returns the slots of {@code handoff} whose recipient must be read. */
  BitSet selectMovedSlots(MessageBatch.Handoff handoff) {
    return selectSlotsBefore(handoff.firstSlot(), handoff.lastSlot(), handoff.epoch());
  }

  /** Returns whether {@link #findStartIndex} also covers the handoffs that are not known yet. */
  boolean canProveStart(MessageStart start) {
    return slots.isEmpty() || (start.claims() != null && !lacksEpochs);
  }

  /**
   * Returns the index after which to read the group of {@code start}, or {@link
   * MessageStart#UNKNOWN_INDEX} if it may lack messages.
   */
  long findStartIndex(MessageStart start) {
    MessageStart.Claims claims = start.claims();
    if (claims == null || lacksEpochs) {
      return start.servedSlots().intersects(slots)
          ? MessageStart.UNKNOWN_INDEX
          : start.committedIndex();
    }
    long startIndex = start.committedIndex();
    for (LoggedClaim claim : claims.all()) {
      if (!selectClaimedSlots(claim).isEmpty()) {
        startIndex = Math.min(startIndex, claim.index());
      }
    }
    return startIndex;
  }

  /**
   * Returns whether the group of {@code start} knows that it has got {@code movedSlots}. A ballot
   * erases the record of a release, without which {@link #findStartIndex} can be too late.
   */
  boolean areClaimed(BitSet movedSlots, MessageStart start) {
    MessageStart.Claims claims = start.claims();
    if (claims == null || lacksEpochs) {
      return false;
    }
    BitSet unclaimedSlots = (BitSet) movedSlots.clone();
    claims.all().forEach(claim -> unclaimedSlots.andNot(selectClaimedSlots(claim)));
    return unclaimedSlots.isEmpty();
  }

  private BitSet selectClaimedSlots(LoggedClaim claim) {
    return selectSlotsBefore(claim.firstSlot(), claim.lastSlot(), claim.epoch());
  }

  private BitSet selectSlotsBefore(int firstSlot, int lastSlot, long epoch) {
    BitSet selected = new BitSet();
    for (int slot = slots.nextSetBit(firstSlot);
        slot >= 0 && slot <= lastSlot;
        slot = slots.nextSetBit(slot + 1)) {
      selected.set(slot, firstEpochs[slot] < epoch);
    }
    return selected;
  }
}

package io.rejoindb.config;

import io.rejoindb.consensus.model.GroupId;
import org.jspecify.annotations.Nullable;

/**
 * What a group's log says about a range that it owns, or has owned.
 *
 * @param epoch rises with each change of a slot's owner; 0 in the initial layout
 * @param recipient the group that got the range in {@code epoch}, or null if this group owns it
 */
public record SlotAssignment(SlotRange slots, long epoch, @Nullable GroupId recipient) {
  /** Only an adoption assigns a multiple of this; moves and confirmations add far less. */
  private static final long ADOPTION_EPOCH_STEP = 1L << 32;

  /** Returns an epoch above those that a lost group may have spread as hints. */
  public static long computeAdoptionEpoch(long highestKnownEpoch) {
    return (Math.ceilDiv(highestKnownEpoch, ADOPTION_EPOCH_STEP) + 1) * ADOPTION_EPOCH_STEP;
  }

  /**
   * Returns whether {@code claim-slots} has replaced the owner at {@code epoch} by the one at
   * {@code otherEpoch}. If both follow an adoption, they may not have known of each other.
   */
  public static boolean isSupersededByAdoption(long epoch, long otherEpoch) {
    return epoch < ADOPTION_EPOCH_STEP && otherEpoch >= ADOPTION_EPOCH_STEP;
  }

  /** Returns whether {@code claim-slots} assigned the range, which no group then has released. */
  public boolean isAdopted() {
    return epoch > 0 && epoch % ADOPTION_EPOCH_STEP == 0;
  }

  public boolean isOwned() {
    return recipient == null;
  }
}

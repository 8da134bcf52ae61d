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
  /** A confirmation or a restore adds this. */
  public static final long CONFIRMATION_EPOCH_STEP = 1L << 16;

  /** The bit for {@link #isVerified}. A move adds 1 to the epoch, and so passes it on. */
  private static final long VERIFIED_FLAG = CONFIRMATION_EPOCH_STEP / 2;

  /**
   * Only an adoption assigns a multiple of this, apart from the flag; moves and confirmations add
   * far less.
   */
  private static final long ADOPTION_EPOCH_STEP = 1L << 32;

  /** The bits from here on are the generation; see {@link #startGeneration}. */
  private static final long GENERATION_STEP = 1L << 44;

  /**
   * Returns {@code epoch} in the generation after that of {@code highestKnownEpoch}. A group starts
   * one when it takes or confirms slots without the answer of a lost group. Moves and all other
   * confirmations and claims stay in the generation.
   */
  public static long startGeneration(long epoch, long highestKnownEpoch) {
    long generation = getGeneration(Math.max(epoch, highestKnownEpoch)) + 1;
    return generation * GENERATION_STEP + epoch % GENERATION_STEP;
  }

  /**
   * Returns whether each claim and confirmation that led to {@code epoch} has recorded that it
   * skipped no lost group and found no other owner. Otherwise an independent copy of the rows may
   * exist with any epoch, even in the same generation. Earlier releases record nothing.
   */
  public static boolean isVerified(long epoch) {
    return epoch < CONFIRMATION_EPOCH_STEP || (epoch & VERIFIED_FLAG) != 0;
  }

  /** Returns the {@code epoch} of a claim, confirmation or restore, with {@code isVerified}. */
  public static long setVerified(long epoch, boolean isVerified) {
    return isVerified ? epoch | VERIFIED_FLAG : epoch & ~VERIFIED_FLAG;
  }

  /** Returns the epoch of a move, which is verified only if all its slots are. */
  public static long computeMoveEpoch(long highestEpoch, boolean areSlotsVerified) {
    long epoch = highestEpoch + 1;
    return areSlotsVerified || !isVerified(epoch)
        ? epoch
        : setVerified(epoch + CONFIRMATION_EPOCH_STEP, false);
  }

  /** Returns whether no claim or confirmation separates {@code epoch} and {@code otherEpoch}. */
  public static boolean differsOnlyByMoves(long epoch, long otherEpoch) {
    return epoch / CONFIRMATION_EPOCH_STEP == otherEpoch / CONFIRMATION_EPOCH_STEP;
  }

  /** Returns whether a claim or a new generation separates {@code epoch} and {@code otherEpoch}. */
  public static boolean differsByAdoption(long epoch, long otherEpoch) {
    return epoch / ADOPTION_EPOCH_STEP != otherEpoch / ADOPTION_EPOCH_STEP;
  }

  /** Returns whether the owner in {@code epoch} has the rows of {@code rowEpoch} or later ones. */
  public static boolean continuesRows(long epoch, long rowEpoch) {
    return epoch >= rowEpoch
        && isVerified(epoch)
        && isVerified(rowEpoch)
        && getGeneration(epoch) == getGeneration(rowEpoch);
  }

  /** Returns an epoch above those that a lost group may have spread as hints. */
  public static long computeAdoptionEpoch(long highestKnownEpoch) {
    return (Math.ceilDiv(setVerified(highestKnownEpoch, false), ADOPTION_EPOCH_STEP) + 1)
        * ADOPTION_EPOCH_STEP;
  }

  /**
   * Returns whether {@code claim-slots} has replaced the owner at {@code epoch} by the one at
   * {@code otherEpoch}. If both follow an adoption, they may not have known of each other.
   */
  public static boolean isSupersededByAdoption(long epoch, long otherEpoch) {
    return epoch < otherEpoch
        && epoch % GENERATION_STEP < ADOPTION_EPOCH_STEP
        && otherEpoch % GENERATION_STEP >= ADOPTION_EPOCH_STEP
        // A confirmation in a generation above 0 may have skipped the adopter, after the adoption.
        && !(followsConfirmation(epoch)
            && (getGeneration(epoch) > 0 || followsConfirmation(otherEpoch)));
  }

  public static long getGeneration(long epoch) {
    return epoch / GENERATION_STEP;
  }

  /** The epochs of two histories that each follow a confirmation have no order. */
  public static boolean followsConfirmation(long epoch) {
    return epoch % ADOPTION_EPOCH_STEP >= CONFIRMATION_EPOCH_STEP;
  }

  /** Returns whether {@code claim-slots} assigned the range, which no group then has released. */
  public boolean isAdopted() {
    return epoch >= ADOPTION_EPOCH_STEP && setVerified(epoch, false) % ADOPTION_EPOCH_STEP == 0;
  }

  public boolean isOwned() {
    return recipient == null;
  }
}

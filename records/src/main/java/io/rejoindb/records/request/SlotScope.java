package io.rejoindb.records.request;

import static io.rejoindb.commands.spec.CommandSpec.NO_SLOT;
import static io.rejoindb.consensus.model.Invariants.checkInvariant;

import io.rejoindb.commands.spec.CommandFlag;
import io.rejoindb.commands.spec.CommandSpec;
import io.rejoindb.config.SlotOwnership;
import io.rejoindb.resp.HashSlots;
import java.util.BitSet;
import java.util.List;

/**
 * The slots that a request uses, which decide where it is routed and what conflicts with it.
 *
 * @param keySlot the slot that the group must own, or {@link CommandSpec#NO_SLOT}
 * @param otherSlots what the request does with the group's other slots
 */
public record SlotScope(int keySlot, Access otherSlots) {
  /** What a request does with the slots other than its key's. */
  public enum Access {
    NONE,
    /** A transaction has {@code DBSIZE}, on whose reply no other command depends. */
    COUNTS_KEYS,
    /** A transaction deletes their keys, without reading them. */
    FLUSHES,
    /** A transaction reads which keys exist, and may delete all of them. */
    LISTS_KEYS,
    ANY
  }

  public SlotScope {
    checkInvariant(
        keySlot != NO_SLOT || (otherSlots != Access.NONE && otherSlots != Access.COUNTS_KEYS),
        "a request that is confined to one slot names it",
        otherSlots);
  }

  /** {@code slot} is that of all keys of the command, or {@link CommandSpec#NO_SLOT}. */
  static SlotScope ofCommand(CommandSpec spec, int slot) {
    boolean spansGroup = slot == NO_SLOT || spec.hasFlag(CommandFlag.SPANS_GROUP);
    return new SlotScope(slot, spansGroup ? Access.ANY : Access.NONE);
  }

  static SlotScope ofTransaction(List<Request> queued) {
    int keySlot = queued.stream().mapToInt(Request::getSlot).max().orElse(NO_SLOT);
    List<Request> others =
        queued.stream()
            .filter(each -> each.getSlot() == NO_SLOT || each.getSlot() != keySlot)
            .toList();
    if (keySlot != NO_SLOT && others.stream().allMatch(each -> each.getBody().isKeyCount())) {
      return new SlotScope(keySlot, others.isEmpty() ? Access.NONE : Access.COUNTS_KEYS);
    }
    if (!others.stream().allMatch(each -> each.getBody().isListing() || each.getBody().isFlush())) {
      return new SlotScope(keySlot, Access.ANY);
    }
    boolean listsKeys = others.stream().anyMatch(each -> each.getBody().isListing());
    return new SlotScope(keySlot, listsKeys ? Access.LISTS_KEYS : Access.FLUSHES);
  }

  /** Returns the only slot that the request uses, or {@link CommandSpec#NO_SLOT}. */
  int getOnlySlot() {
    return otherSlots == Access.NONE ? keySlot : NO_SLOT;
  }

  boolean isServedUnder(SlotOwnership ownership) {
    return otherSlots == Access.NONE
        ? ownership.servesSlot(keySlot)
        : !ownership.hasFrozenSlots() && (keySlot == NO_SLOT || ownership.ownsSlot(keySlot));
  }

  /** Adds the slots whose records the request may read or change to {@code slots}. */
  BitSet addSlots(BitSet slots) {
    if (otherSlots == Access.NONE || otherSlots == Access.COUNTS_KEYS) {
      slots.set(keySlot);
    } else {
      slots.set(0, HashSlots.SLOT_COUNT);
    }
    return slots;
  }

  /** Adds the slots whose values the request may read or overwrite to {@code slots}. */
  BitSet addValueSlots(BitSet slots) {
    if (otherSlots == Access.ANY) {
      return addSlots(slots);
    }
    if (keySlot != NO_SLOT) {
      slots.set(keySlot);
    }
    return slots;
  }
}

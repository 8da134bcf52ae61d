package io.rejoindb.config;

import io.rejoindb.consensus.model.GroupId;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/** The presumed owner of every slot. Immutable, and only a hint: an owner's log decides. */
public final class SlotMap {
  private final short[] owners = new short[ClusterLayout.SLOT_COUNT];
  private final BitSet rangeStarts = new BitSet();
  private final Map<GroupId, List<SlotRange>> rangesByOwner = new HashMap<>();

  /**
   * Gives each slot to the owner in its claim with the highest epoch, or to its initial owner if no
   * claim has an epoch above 0.
   */
  public SlotMap(ClusterLayout layout, Iterable<SlotClaim> claims) {
    for (int slot = 0; slot < owners.length; slot++) {
      owners[slot] = (short) layout.getInitialOwner(slot).value();
    }
    long[] epochs = new long[owners.length];
    for (SlotClaim claim : claims) {
      for (int slot = claim.slots().first(); slot <= claim.slots().last(); slot++) {
        if (claim.epoch().toLong() > epochs[slot]) {
          epochs[slot] = claim.epoch().toLong();
          owners[slot] = (short) claim.owner().value();
        }
      }
    }
    for (int first = 0, next = 1; first < owners.length; next++) {
      if (next == owners.length || owners[next] != owners[first]) {
        rangesByOwner
            .computeIfAbsent(getOwner(first), _ -> new ArrayList<>(1))
            .add(new SlotRange(first, next - 1));
        rangeStarts.set(first);
        first = next;
      }
    }
    rangeStarts.set(owners.length);
  }

  public GroupId getOwner(int slot) {
    return new GroupId(owners[slot]);
  }

  /** Returns the longest range with one owner that contains {@code slot}. */
  public SlotRange getRange(int slot) {
    return new SlotRange(rangeStarts.previousSetBit(slot), rangeStarts.nextSetBit(slot + 1) - 1);
  }

  /** Returns the ranges of {@code owner} in order. No two are adjacent. */
  public List<SlotRange> getRanges(GroupId owner) {
    return Collections.unmodifiableList(rangesByOwner.getOrDefault(owner, List.of()));
  }

  public Set<GroupId> getOwners() {
    return Collections.unmodifiableSet(rangesByOwner.keySet());
  }

  /** Returns text such as {@code 0-99,200-299}, or {@code none}. */
  public static String formatRanges(List<SlotRange> ranges) {
    return ranges.isEmpty()
        ? "none"
        : ranges.stream().map(SlotRange::toString).collect(Collectors.joining(","));
  }
}

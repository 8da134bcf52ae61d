package io.rejoindb.client;

import io.rejoindb.resp.HashSlots;
import io.rejoindb.resp.Reply;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.StringJoiner;
import java.util.concurrent.atomic.AtomicReferenceArray;
import org.jspecify.annotations.Nullable;

/**
 * The latest owner of each slot that a watermark has named. A slot's epoch rises with each change
 * of owner, so another group that serves it in a lower epoch has lost its release. Thread-safe.
 */
final class SlotEpochs {
  private static final int REPLY_FIELD_INDEX = 5;

  /** Has null for a slot that was seen only in epoch 0. */
  private final AtomicReferenceArray<@Nullable Owner> ownersBySlot =
      new AtomicReferenceArray<>(HashSlots.SLOT_COUNT);

  /** A group that has served a slot in {@code epoch}. */
  record Owner(int groupId, long epoch) {}

  /** An inclusive range of slots with one epoch. */
  record EpochRange(int firstSlot, int lastSlot, long epoch) {}

  /**
   * Returns the ranges in a reply to {@code RJ.WATERMARK}. A push message has only changed ones.
   */
  static List<EpochRange> listRanges(Reply watermarkReply) {
    List<Reply> fields = Replies.toList(watermarkReply);
    return fields.size() > REPLY_FIELD_INDEX
        ? parseRanges(Replies.toText(fields.get(REPLY_FIELD_INDEX)))
        : List.of();
  }

  /** Parses a comma-separated list of {@code first-last:epoch}. */
  static List<EpochRange> parseRanges(String text) {
    List<EpochRange> ranges = new ArrayList<>();
    String[] numbers = text.split("[-:,]", -1);
    for (int index = 0; index + 2 < numbers.length; index += 3) {
      ranges.add(
          new EpochRange(
              Integer.parseInt(numbers[index]),
              Integer.parseInt(numbers[index + 1]),
              Long.parseLong(numbers[index + 2])));
    }
    return ranges;
  }

  /** Returns the latest owner of {@code slot}, or null if that is unknown or {@code groupId}. */
  @Nullable Owner findOtherOwner(int slot, int groupId) {
    Owner owner = ownersBySlot.get(slot);
    return owner == null || owner.groupId == groupId ? null : owner;
  }

  /** A group's own earlier epoch is always replaced, because a forced recovery can lower it. */
  void recordRanges(int groupId, List<EpochRange> ranges) {
    for (EpochRange range : ranges) {
      Owner owner = new Owner(groupId, range.epoch);
      for (int slot = range.firstSlot; range.epoch > 0 && slot <= range.lastSlot; slot++) {
        ownersBySlot.updateAndGet(
            slot,
            known ->
                known == null || known.groupId == groupId || known.epoch <= owner.epoch
                    ? owner
                    : known);
      }
    }
  }

  void clearOwners() {
    for (int slot = 0; slot < HashSlots.SLOT_COUNT; slot++) {
      ownersBySlot.set(slot, null);
    }
  }

  /** Returns the text for {@link #parseRanges} of each group that is a latest owner. */
  Map<Integer, StringJoiner> formatRangesByGroup() {
    Map<Integer, StringJoiner> textByGroup = new HashMap<>();
    for (int slot = 0; slot < HashSlots.SLOT_COUNT; ) {
      int firstSlot = slot++;
      Owner owner = ownersBySlot.get(firstSlot);
      while (slot < HashSlots.SLOT_COUNT && Objects.equals(owner, ownersBySlot.get(slot))) {
        slot++;
      }
      if (owner != null) {
        textByGroup
            .computeIfAbsent(owner.groupId, groupId -> new StringJoiner(","))
            .add(firstSlot + "-" + (slot - 1) + ":" + owner.epoch);
      }
    }
    return textByGroup;
  }
}

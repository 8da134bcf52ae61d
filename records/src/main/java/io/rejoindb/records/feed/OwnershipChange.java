package io.rejoindb.records.feed;

import static java.util.Objects.requireNonNull;

import io.rejoindb.commands.syntax.CommandException;
import io.rejoindb.config.SlotAssignment;
import io.rejoindb.config.SlotMove;
import io.rejoindb.config.SlotOwnership;
import io.rejoindb.config.SlotRange;
import io.rejoindb.config.SlotSet;
import io.rejoindb.resp.feed.Change;
import io.rejoindb.store.RowKey;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The ranges that one entry adds to a stream, and those that it removes. */
record OwnershipChange(List<SlotAssignment> acquired, List<SlotAssignment> released) {
  private static final OwnershipChange NONE = new OwnershipChange(List.of(), List.of());

  /** Compares {@code slots} with {@code ownership}, unless that is null or precedes the stream. */
  static OwnershipChange compare(
      SlotSet slots, long streamRevision, @Nullable SlotOwnership ownership) {
    if (ownership == null || ownership.revision() < streamRevision) {
      return NONE;
    }
    OwnershipChange change = new OwnershipChange(new ArrayList<>(), new ArrayList<>());
    BitSet streamSlots = slots.toBits();
    for (SlotAssignment assignment : ownership.assignments()) {
      int first = assignment.slots().first();
      int end = assignment.slots().last() + 1;
      BitSet changed = streamSlots.get(first, end);
      if (assignment.isOwned()) {
        changed.flip(0, end - first);
      }
      for (SlotRange offsets : SlotSet.ofBits(changed).ranges()) {
        SlotRange range = new SlotRange(first + offsets.first(), first + offsets.last());
        (assignment.isOwned() ? change.acquired : change.released)
            .add(new SlotAssignment(range, assignment.epoch(), assignment.recipient()));
      }
    }
    checkNoLoss(ownership, slots, collectSlots(change.released));
    return change;
  }

  /** The new owner of slots that left without a move does not continue the consumer's records. */
  private static void checkNoLoss(SlotOwnership ownership, SlotSet slots, SlotSet releasedSlots) {
    SlotSet lostSlots =
        ownership.listMoves(releasedSlots).stream()
            .filter(SlotMove::isYielded)
            .map(SlotMove::slots)
            .reduce(slots.subtract(ownership.selectSlots(_ -> true)), SlotSet::union);
    if (!lostSlots.isEmpty()) {
      throw new CommandException(
          "CURSORINVALID the cursor is from before the group gave up its copy of slots "
              + lostSlots);
    }
  }

  static SlotSet collectSlots(List<SlotAssignment> assignments) {
    return new SlotSet(assignments.stream().map(SlotAssignment::slots).toList());
  }

  /** A consumer would wait forever for the release of a range that a ballot has assigned. */
  void checkNoAdoption() {
    SlotSet adopted =
        collectSlots(acquired.stream().filter(range -> range.epoch().isAssigned()).toList());
    if (!adopted.isEmpty()) {
      throw new CommandException(
          "CURSORINVALID the cursor is from before a ballot assigned slots " + adopted);
    }
  }

  List<Change> listAcquires() {
    return acquired.stream()
        .<Change>map(range ->
            new Change.Acquire(collectSlots(List.of(range)).toBits(), range.epoch().toLong()))
        .toList();
  }

  List<Change> listReleases(@Nullable CopyPosition copy) {
    return released.stream().map(range -> createRelease(range, copy)).toList();
  }

  private static Change createRelease(SlotAssignment range, @Nullable CopyPosition copy) {
    RowKey end = CopyPosition.ofSlot(range.slots().last() + 1).recordKey();
    FeedCursor target =
        new FeedCursor.Handoff(
            requireNonNull(range.recipient()), range.slots().first(), range.epoch().toLong());
    return new Change.Release(
        collectSlots(List.of(range)).toBits(),
        range.epoch().toLong(),
        copy == null || copy.recordKey().compareTo(end) >= 0,
        target.group().value(),
        FeedCursorCodec.formatCursor(target));
  }
}

package io.rejoindb.config;

import static java.util.Objects.requireNonNullElse;

import io.rejoindb.consensus.model.GroupId;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.UUID;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The slots of one group at one position of its log. See docs/slot-moves.md.
 *
 * @param revision counts the changes within one history
 * @param assignments sorted and disjoint; they omit the slots that the group has never owned, or
 *     has lost in a ballot
 * @param aborts the latest moves that this group has aborted as their source, oldest first, and
 *     those since the last ballot of which a target may have a complete copy
 * @param needsConfirmation whether the group is in a new history, and serves nothing until a ballot
 *     has assigned its slots
 */
public record SlotOwnership(
    long revision,
    List<SlotAssignment> assignments,
    List<SlotMove> moves,
    List<Abort> aborts,
    boolean needsConfirmation,
    BallotState ballotState) {
  private static final int MAX_ABORT_COUNT = 16;

  /** Why a move was aborted. One without a {@code reason} is kept until the next ballot ends. */
  public record Abort(UUID moveId, String reason) {
    private boolean isKeptUntilBallot() {
      return reason.isEmpty();
    }
  }

  public SlotOwnership {
    assignments = List.copyOf(assignments);
    moves = List.copyOf(moves);
    aborts = List.copyOf(aborts);
    // The JSON of a build before format 6 lacks the field.
    ballotState = requireNonNullElse(ballotState, BallotState.NONE);
  }

  public static SlotOwnership createInitial(List<SlotRange> slots) {
    return new SlotOwnership(
        0,
        slots.stream().map(range -> new SlotAssignment(range, SlotEpoch.INITIAL, null)).toList(),
        List.of(),
        List.of(),
        false,
        BallotState.NONE);
  }

  public @Nullable SlotAssignment findAssignment(int slot) {
    int index = SlotSet.findIndex(assignments, SlotAssignment::slots, slot);
    return index < 0 ? null : assignments.get(index);
  }

  public SlotEpoch getEpoch(int slot) {
    SlotAssignment assignment = findAssignment(slot);
    return assignment == null ? SlotEpoch.NONE : assignment.epoch();
  }

  /** Returns the highest {@link #getEpoch} of {@code slots}. */
  public SlotEpoch getHighestEpoch(SlotSet slots) {
    return slots.toBits().stream().mapToObj(this::getEpoch).reduce(SlotEpoch.NONE, SlotEpoch::max);
  }

  /**
   * Returns the epoch of a move that starts now. No earlier move from this group has a higher one.
   */
  public SlotEpoch computeMoveEpoch() {
    SlotEpoch highest =
        assignments.stream()
            .map(SlotAssignment::epoch)
            .reduce(new SlotEpoch(ballotState.assignedNumber(), 0), SlotEpoch::max);
    return new SlotEpoch(highest.ballotNumber(), highest.moveNumber() + 1);
  }

  /**
   * Returns whether it contradicts this confirmed state that {@code owner} has ever had a slot. A
   * ballot lists a group in every log before it can get one, and no later ballot lowers the limit
   * of the ids. So this log has lost that ballot, and may have lost releases.
   */
  public boolean isOutdatedByOwner(GroupId owner) {
    return !needsConfirmation
        && ballotState.hasAssignment()
        && owner.value() >= ballotState.groups().idLimit();
  }

  /** Returns whether the group may release and acquire slots. */
  public boolean canMoveSlots() {
    return !needsConfirmation && !ballotState.isLocked();
  }

  public boolean ownsSlot(int slot) {
    SlotAssignment assignment = findAssignment(slot);
    return assignment != null && assignment.isOwned();
  }

  /**
   * Returns whether the group owns or imports {@code slot}, so that its leader decides who serves
   * it.
   */
  public boolean acceptsSlot(int slot) {
    return ownsSlot(slot) || findImport(slot) != null;
  }

  /** Returns whether the group owns {@code slot} and has not frozen it. */
  public boolean servesSlot(int slot) {
    for (int index = 0; index < moves.size(); index++) {
      if (moves.get(index).step() == SlotMove.Step.FROZEN
          && moves.get(index).slots().contains(slot)) {
        return false;
      }
    }
    return ownsSlot(slot);
  }

  public boolean hasFrozenSlots() {
    return moves.stream().anyMatch(move -> move.step() == SlotMove.Step.FROZEN);
  }

  public @Nullable SlotMove findImport(int slot) {
    return moves.stream()
        .filter(move -> move.isImport() && move.slots().contains(slot))
        .findFirst()
        .orElse(null);
  }

  /** Returns the slots of which the group may store rows that no command may see. */
  public SlotSet getHiddenSlots() {
    return moves.stream()
        .filter(move -> !move.isUndecided())
        .map(SlotMove::slots)
        .reduce(SlotSet.EMPTY, SlotSet::union);
  }

  public SlotSet getOwnedSlots() {
    return selectSlots(SlotAssignment::isOwned);
  }

  /** Returns the slots for which {@link #servesSlot} is true. */
  public SlotSet getServedSlots() {
    return moves.stream()
        .filter(move -> move.step() == SlotMove.Step.FROZEN)
        .map(SlotMove::slots)
        .reduce(getOwnedSlots(), SlotSet::subtract);
  }

  /** Returns the owned slots, or none while the group has yet to confirm them. */
  public SlotSet getConfirmedSlots() {
    return needsConfirmation ? SlotSet.EMPTY : getOwnedSlots();
  }

  public SlotSet selectSlots(Predicate<SlotAssignment> filter) {
    return new SlotSet(assignments.stream().filter(filter).map(SlotAssignment::slots).toList());
  }

  public @Nullable SlotMove findMove(UUID moveId) {
    for (SlotMove move : moves) {
      if (move.id().equals(moveId)) {
        return move;
      }
    }
    return null;
  }

  public List<SlotMove> listMoves(SlotSet slots) {
    return moves.stream().filter(move -> move.slots().intersects(slots)).toList();
  }

  /**
   * Returns a copy in which {@code slots} belong to {@code recipient}, or with null, to this group.
   */
  public SlotOwnership assignSlots(SlotSet slots, SlotEpoch epoch, @Nullable GroupId recipient) {
    return replaceAssignments(
        slots,
        slots.ranges().stream().map(range -> new SlotAssignment(range, epoch, recipient)).toList());
  }

  /** Returns a copy that has no record of {@code slots}. */
  public SlotOwnership withoutSlots(SlotSet slots) {
    return replaceAssignments(slots, List.of());
  }

  private SlotOwnership replaceAssignments(SlotSet slots, List<SlotAssignment> replacements) {
    BitSet assigned = slots.toBits();
    List<SlotAssignment> parts = new ArrayList<>(replacements);
    for (SlotAssignment old : assignments) {
      for (int first = assigned.nextClearBit(old.slots().first()); first <= old.slots().last(); ) {
        int end = assigned.nextSetBit(first);
        int last = end < 0 ? old.slots().last() : Math.min(old.slots().last(), end - 1);
        parts.add(new SlotAssignment(new SlotRange(first, last), old.epoch(), old.recipient()));
        first = assigned.nextClearBit(last + 1);
      }
    }
    parts.sort(Comparator.comparingInt(part -> part.slots().first()));
    return new SlotOwnership(revision + 1, parts, moves, aborts, needsConfirmation, ballotState);
  }

  /** Returns a copy with {@code move}, which replaces any move with its id. */
  public SlotOwnership withMove(SlotMove move) {
    List<SlotMove> updated = new ArrayList<>(withoutMove(move.id()).moves);
    updated.add(move);
    return new SlotOwnership(
        revision + 1, assignments, updated, aborts, needsConfirmation, ballotState);
  }

  public SlotOwnership withoutMove(UUID moveId) {
    List<SlotMove> updated = moves.stream().filter(move -> !move.id().equals(moveId)).toList();
    return new SlotOwnership(
        revision + 1, assignments, updated, aborts, needsConfirmation, ballotState);
  }

  /**
   * Returns a copy in which {@code move} is aborted. If it was ever frozen, its target may keep a
   * complete copy, which a ballot must not prefer to this group's later writes.
   */
  public SlotOwnership withAbort(SlotMove move, String reason) {
    List<Abort> updated = new ArrayList<>(aborts);
    List<Abort> recentAborts = aborts.stream().filter(abort -> !abort.isKeptUntilBallot()).toList();
    if (recentAborts.size() >= MAX_ABORT_COUNT) {
      updated.remove(recentAborts.getFirst());
    }
    updated.add(new Abort(move.id(), reason));
    if (move.freezeNumber() > 0) {
      updated.add(new Abort(move.id(), ""));
    }
    return withoutMove(move.id()).withAborts(updated);
  }

  /**
   * Returns a copy after the end of a ballot, whose number shows that all earlier moves have ended.
   */
  public SlotOwnership withBallotEnded(BallotState state) {
    return withAborts(aborts.stream().filter(abort -> !abort.isKeptUntilBallot()).toList())
        .withBallotState(state)
        .withNeedsConfirmation(false);
  }

  private SlotOwnership withAborts(List<Abort> updated) {
    return new SlotOwnership(
        revision + 1, assignments, moves, updated, needsConfirmation, ballotState);
  }

  public boolean hasAborted(UUID moveId) {
    return aborts.stream().anyMatch(abort -> abort.moveId().equals(moveId));
  }

  public SlotOwnership withBallotState(BallotState state) {
    return new SlotOwnership(revision + 1, assignments, moves, aborts, needsConfirmation, state);
  }

  public SlotOwnership withNeedsConfirmation(boolean isNeeded) {
    return new SlotOwnership(revision + 1, assignments, moves, aborts, isNeeded, ballotState);
  }
}

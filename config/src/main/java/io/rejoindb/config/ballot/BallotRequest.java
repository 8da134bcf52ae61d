package io.rejoindb.config.ballot;

import static java.util.Objects.requireNonNull;

import io.rejoindb.config.GroupList;
import io.rejoindb.config.SlotBallot;
import io.rejoindb.config.SlotSet;
import io.rejoindb.consensus.model.HistoryId;
import java.util.BitSet;
import java.util.List;
import java.util.UUID;

/**
 * A coordinator's request to a group's leader, which answers with a {@link GroupReport}. Requests
 * may be lost, repeated, reordered and delayed without limit.
 */
public sealed interface BallotRequest {
  /** Changes nothing. */
  record Describe() implements BallotRequest {}

  /**
   * Ends the group's moves until an {@link Assign}, unless a later ballot has locked it.
   *
   * @param followsLoss whether some group is unconfirmed, and so may have lost writes
   */
  record Lock(SlotBallot ballot, GroupList groups, long versionFloor, boolean followsLoss)
      implements BallotRequest {
    public Lock {
      requireNonNull(ballot, "ballot is missing");
      requireNonNull(groups, "groups is missing");
    }
  }

  /**
   * Confirms and unlocks the group, if {@code ballot} has its lock and it is still in {@code
   * history}.
   *
   * @param ownedSlots all slots that the group owns afterwards; a bitmap has a bounded size
   * @param completedMoves the target of each acquires its slots now, and the source goes on with it
   */
  record Assign(
      SlotBallot ballot,
      HistoryId history,
      GroupList groups,
      BitSet ownedSlots,
      List<UUID> completedMoves)
      implements BallotRequest {
    public Assign {
      requireNonNull(ballot, "ballot is missing");
      requireNonNull(history, "history is missing");
      requireNonNull(groups, "groups is missing");
      ownedSlots = SlotSet.ofBits(requireNonNull(ownedSlots, "owned_slots is missing")).toBits();
      completedMoves = List.copyOf(requireNonNull(completedMoves, "completed_moves is missing"));
    }

    @Override
    public String toString() {
      return "Assign[%s, history=%s, %s, ownedSlots=%s, completedMoves=%s]"
          .formatted(ballot, history, groups, SlotSet.ofBits(ownedSlots), completedMoves);
    }
  }
}

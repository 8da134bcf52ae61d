package io.rejoindb.records.moves;

import io.rejoindb.config.SlotOwnership;
import io.rejoindb.consensus.model.GroupId;
import io.rejoindb.consensus.model.HistoryId;
import io.rejoindb.consensus.model.MemberName;
import io.rejoindb.records.partition.PartitionReply;
import org.jspecify.annotations.Nullable;

/** The state of a group in an entry that it has committed after the request arrived. */
public sealed interface MoveReply {
  /** The order is part of the wire format. */
  enum Status implements MoveReply {
    /** There is no answer now. The request may or may not have taken effect. */
    UNAVAILABLE,
    /** The group neither imports the slots nor has acquired them. */
    ABSENT,
    ACQUIRED
  }

  /**
   * The state of an import.
   *
   * @param readyFreezeNumber the freeze up to which the target has everything, or 0
   */
  record Importing(@Nullable CopyPosition position, int readyFreezeNumber, long keyCount)
      implements MoveReply {}

  /** The free space of one replica's volume, whose {@code totalBytes} are 0 if unknown. */
  record FreeSpace(MemberName member, long availableBytes, long totalBytes) implements MoveReply {
    public FreeSpace(MemberName member, long availableBytes) {
      this(member, availableBytes, 0);
    }
  }

  record Partition(PartitionReply reply) implements MoveReply {}

  /** The target does not take the slots. */
  record Refused(String reason) implements MoveReply {}

  /** The slots of {@code group}. */
  record Report(GroupId group, HistoryId history, SlotOwnership ownership) implements MoveReply {}
}

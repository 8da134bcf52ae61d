package io.rejoindb.topology;

import io.rejoindb.config.GroupList;
import io.rejoindb.config.SlotRange;
import io.rejoindb.consensus.model.GroupId;
import io.rejoindb.consensus.model.LogPosition;
import io.rejoindb.consensus.model.MemberAddress;
import io.rejoindb.consensus.model.MemberName;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One frame of a gossip connection. */
public sealed interface GossipMessage {
  /** Keeps an idle link open. */
  GossipMessage HEARTBEAT = new Views(List.of());

  /**
   * The first message in each direction of a link.
   *
   * @param viewIds for each group, the id of the sender's view, or 0 if it has none
   */
  @SuppressWarnings("ArrayRecordComponent") // Never modified or compared; a list would box them.
  record Digest(int[] viewIds) implements GossipMessage {}

  /** Views to merge. */
  record Views(List<GroupView> views) implements GossipMessage {}

  /** A statement of peer protocol 3 about claimed slots, which is ignored. */
  record Claims() implements GossipMessage {}

  /** Watermarks to keep, or the answer to a {@link WatermarkRequest}. */
  record Watermarks(List<GroupWatermark> watermarks) implements GossipMessage {}

  /** Asks for the watermarks of {@code group}. */
  record WatermarkRequest(GroupId group) implements GossipMessage {}

  /**
   * Asks the receiver to sync {@code entry} to its volume, and then to answer as to a {@link
   * WatermarkRequest}. From peer protocol 4 on.
   */
  record WatermarkSync(GroupWatermark entry) implements GossipMessage {}

  /**
   * Asks for the {@link Seats} of {@code group}. Only its members know more than addresses. From
   * peer protocol 5 on.
   */
  record SeatRequest(GroupId group) implements GossipMessage {}

  /** Whether an observer runs on its own volume. The order is part of the wire format. */
  enum VolumeState {
    OPEN,
    /** The volume may hold a log. */
    OPENING,
    /** It has refused its volume, or waits for a lock or for space. */
    UNAVAILABLE
  }

  /**
   * A leader sends this to its neighbors each second, and a neighbor repeats it before its answer
   * to a {@link WatermarkRequest}. From peer protocol 5 on.
   *
   * @param leader null once the sender has stopped serving
   */
  record ServingLeader(GroupId group, @Nullable MemberName leader) implements GossipMessage {}

  /**
   * What one process knows about the members of its group.
   *
   * @param epoch that of the log's history
   * @param holders the data members in the log's latest membership; empty without a log
   * @param peers the processes of the group to which it is connected
   */
  record Seats(
      VolumeState volumeState,
      int epoch,
      LogPosition lastPosition,
      List<MemberName> holders,
      List<MemberAddress> peers)
      implements GossipMessage {
    static Seats createWithoutLog(VolumeState volumeState, List<MemberAddress> peers) {
      return new Seats(volumeState, 0, LogPosition.ZERO, List.of(), peers);
    }

    boolean hasLaterLogThan(Seats other) {
      return epoch != other.epoch ? epoch > other.epoch : lastPosition.isAfter(other.lastPosition);
    }
  }

  /** Asks for an {@link OwnershipAnswer}, which only a leader gives. From peer protocol 4 on. */
  record OwnershipRequest(long sequence) implements GossipMessage {}

  /**
   * The result of a linearizable read in {@code group}.
   *
   * @param sequence that of the request
   * @param groups includes every group that can own slots
   * @param views the leader's own view, if it has published one
   */
  record OwnershipAnswer(
      long sequence,
      GroupId group,
      GroupList groups,
      List<SlotRange> ownedRanges,
      List<GroupView> views)
      implements GossipMessage {}
}

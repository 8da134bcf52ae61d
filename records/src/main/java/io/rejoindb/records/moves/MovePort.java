package io.rejoindb.records.moves;

import io.rejoindb.config.SlotClaim;
import io.rejoindb.config.SlotSet;
import io.rejoindb.consensus.model.GroupId;
import java.util.List;
import java.util.UUID;
import java.util.function.Consumer;

/** What a {@link SlotMover} needs from its host. Any thread may call it. */
public interface MovePort {
  /**
   * Passes {@code request} to {@link SlotMover#handleRequest} of the presumed leader of {@code
   * group}. Requests may be lost, repeated or reordered, which only costs time.
   *
   * @param callback runs once and within a bounded time, on any thread; with {@link
   *     MoveReply.Status#UNAVAILABLE} if there is no reply
   */
  void sendRequest(GroupId group, MoveRequest request, Consumer<MoveReply> callback);

  /** Returns one more than the highest group id of which this process has learned. */
  int getGroupIdLimit();

  /** Makes {@link #getGroupIdLimit} at least {@code limit} until this process ends. */
  void raiseGroupIdLimit(int limit);

  /** Returns whether this process's configuration has removed {@code group}. */
  boolean isRemoved(GroupId group);

  /**
   * Returns the ranges that each group has last published as its own, which may be outdated. The
   * host calls {@link SlotMover#onHintsChanged} after a change.
   */
  List<SlotClaim> listOwnerHints();

  /**
   * Like {@link #listOwnerHints}, for the ranges that each group has released in a generation above
   * 0. The {@code owner} of each is the releasing group.
   */
  List<SlotClaim> listReleaseHints();

  UUID drawMoveId();

  /**
   * Returns the size of a batch's new rows. They are one entry of the target, which delays the
   * requests behind it.
   */
  default long getScanBytes() {
    return 128 << 10;
  }

  /**
   * Finds the fullest volume among those of this group's replicas that answer.
   *
   * @param callback runs once and within a bounded time, on any thread
   */
  void findLeastFreeSpace(Consumer<MoveReply.FreeSpace> callback);

  /**
   * Returns roughly the space that {@code slots} take in this replica. It is called on a worker.
   */
  long estimateBytes(SlotSet slots);
}

package io.rejoindb.records.moves;

import io.rejoindb.config.SlotSet;
import io.rejoindb.consensus.model.GroupId;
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

  /** Returns the presumed owner of {@code slot}. A wrong one only costs time. */
  GroupId findSlotOwner(int slot);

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

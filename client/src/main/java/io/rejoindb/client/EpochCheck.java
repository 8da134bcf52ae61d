package io.rejoindb.client;

import io.rejoindb.resp.Reply;
import org.jspecify.annotations.Nullable;

/**
 * Precedes a call to a group other than the slot's {@code latestOwner}. The client may have no
 * watermark of that group that covers a release of the slot, so it compares the slot's epochs.
 *
 * @param ownerCheck encloses {@code RJ.WATERMARK}, and proves that the group serves the slot now
 */
record EpochCheck(
    ClusterIdentity identity, int slot, SlotEpochs.Owner latestOwner, OwnerCheck ownerCheck) {
  /** Returns null if a call for {@code slot} can go to the group of {@code router} at once. */
  static @Nullable EpochCheck createIfNeeded(GroupRouter router, int slot) {
    ClusterIdentity identity = router.getIdentity();
    SlotEpochs.Owner owner = identity.slotEpochs.findOtherOwner(slot, router.getGroupId());
    return owner == null ? null : new EpochCheck(identity, slot, owner, new OwnerCheck(slot));
  }

  /** Returns the error of the call's attempt, or null after recording the slot's new owner. */
  Reply.@Nullable SimpleError checkReply(Reply reply) {
    if (reply instanceof Reply.SimpleError error) {
      return error;
    }
    SlotEpochs.EpochRange range =
        SlotEpochs.listRanges(reply).stream()
            .filter(each -> each.firstSlot() <= slot && slot <= each.lastSlot())
            .findFirst()
            .orElse(null);
    if (range == null) {
      return new Reply.SimpleError(
          "NOTAPPLIED the leader or the owner of slot " + slot + " is changing");
    }
    if (range.epoch() < latestOwner.epoch()) {
      return new Reply.SimpleError(
          "ROLLEDBACK the client saw slot %d at group %d in epoch %d, but another group serves it in epoch %d"
              .formatted(slot, latestOwner.groupId(), latestOwner.epoch(), range.epoch()));
    }
    identity.recordWatermark(reply);
    return null;
  }
}

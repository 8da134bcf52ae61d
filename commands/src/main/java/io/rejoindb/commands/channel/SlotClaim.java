package io.rejoindb.commands.channel;

import io.rejoindb.resp.Reply;
import java.util.List;

/**
 * A group owns, imports or has released the slots up to and including {@code lastSlot}, in {@code
 * epoch}. A slot's epoch rises with each change of its owner.
 *
 * @param index a log index before that claim, or {@link MessageStart#UNKNOWN_INDEX} if the messages
 *     since then are not all known
 */
public record SlotClaim(int firstSlot, int lastSlot, long epoch, long index) {
  static Reply encodeClaims(List<SlotClaim> claims) {
    return Reply.array(
        claims.stream()
            .map(claim ->
                MessageBatch.encodeNumbers(
                    claim.firstSlot, claim.lastSlot, claim.epoch, claim.index))
            .toList());
  }

  static List<SlotClaim> parseClaims(Reply reply) {
    return ((Reply.Array) reply)
        .elements().stream()
            .map(MessageBatch::parseNumbers)
            .map(numbers ->
                new SlotClaim((int) numbers[0], (int) numbers[1], numbers[2], numbers[3]))
            .toList();
  }
}

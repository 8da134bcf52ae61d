package io.rejoindb.commands.channel;

import io.rejoindb.resp.Reply;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;

/**
 * A group owns, imports or has released the slots up to and including {@code lastSlot}, in {@code
 * epoch}. A slot's epoch rises with each change of its owner.
 *
 * @param index a log index before that claim, or {@link MessageStart#UNKNOWN_INDEX} if the messages
 *     since then are not all known
 */
public record LoggedClaim(int firstSlot, int lastSlot, long epoch, long index) {
  private static final int ENCODED_BYTES = 2 * Short.BYTES + 2 * Long.BYTES;

  /** A group can have thousands, and a replica refuses a large reply while memory is scarce. */
  static Reply encodeClaims(List<LoggedClaim> claims) {
    ByteBuffer bytes = ByteBuffer.allocate(claims.size() * ENCODED_BYTES);
    for (LoggedClaim claim : claims) {
      bytes.putShort((short) claim.firstSlot).putShort((short) claim.lastSlot);
      bytes.putLong(claim.epoch).putLong(claim.index);
    }
    return Reply.bulk(bytes.array());
  }

  static List<LoggedClaim> parseClaims(Reply reply) {
    List<LoggedClaim> claims = new ArrayList<>();
    for (ByteBuffer bytes = ByteBuffer.wrap(((Reply.Bulk) reply).toBytes());
        bytes.hasRemaining(); ) {
      claims.add(
          new LoggedClaim(bytes.getShort(), bytes.getShort(), bytes.getLong(), bytes.getLong()));
    }
    return claims;
  }
}

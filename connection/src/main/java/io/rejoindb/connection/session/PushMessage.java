package io.rejoindb.connection.session;

import io.rejoindb.commands.reply.ReplySizes;
import io.rejoindb.resp.Reply;
import io.rejoindb.resp.RespEncoder;
import io.rejoindb.resp.RespVersion;

/**
 * A message that answers no command: a push in RESP3, and an array in RESP2, as on a subscribed
 * connection. It is encoded once, however many connections get it.
 */
public record PushMessage(Reply.PreEncoded encoded) {
  private static final byte PUSH_TYPE = '>';

  /** Creates a message of {@code elements}, of which the first names its kind. */
  public static PushMessage of(Reply... elements) {
    Reply array = Reply.array(elements);
    return new PushMessage(
        new Reply.PreEncoded(
            RespEncoder.encodeToBytes(array, RespVersion.RESP2), encodePush(array)));
  }

  /** Like {@link #of}, for a router, which gets a push in RESP2 too. */
  public static PushMessage ofRouterMessage(Reply... elements) {
    return new PushMessage(encodeInAllVersions(Reply.array(elements)));
  }

  /** Encodes {@code array} as a push in RESP2 too, for a client that has asked for that. */
  public static Reply.PreEncoded encodeInAllVersions(Reply array) {
    byte[] push = encodePush(array);
    return new Reply.PreEncoded(push, push);
  }

  private static byte[] encodePush(Reply array) {
    byte[] bytes = RespEncoder.encodeToBytes(array, RespVersion.RESP3);
    // A push differs from an array only in its type byte.
    bytes[0] = PUSH_TYPE;
    return bytes;
  }

  /** Returns the memory that a queue retains with this message. */
  public long getSizeBytes() {
    return 2L * ReplySizes.ELEMENT_OVERHEAD_BYTES + encoded.resp2().length + encoded.resp3().length;
  }
}

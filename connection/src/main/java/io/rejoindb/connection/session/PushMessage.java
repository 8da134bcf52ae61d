package io.rejoindb.connection.session;

import static java.util.Objects.requireNonNull;

import io.rejoindb.commands.reply.ReplySizes;
import io.rejoindb.platform.memory.MemoryAccount;
import io.rejoindb.platform.memory.Reservation;
import io.rejoindb.resp.Reply;
import io.rejoindb.resp.RespEncoder;
import io.rejoindb.resp.RespVersion;
import org.jspecify.annotations.Nullable;

/**
 * A message that answers no command: a push in RESP3, and an array in RESP2, as on a subscribed
 * connection. It is encoded and reserved once, however many connections get it. Thread-safe.
 */
public final class PushMessage {
  private static final byte PUSH_TYPE = '>';

  private final Reply.PreEncoded encoded;

  /** Is set while {@link #referenceCount} is positive. */
  private @Nullable Reservation reservation;

  private int referenceCount;

  public PushMessage(Reply.PreEncoded encoded) {
    this.encoded = encoded;
  }

  public Reply.PreEncoded getEncoded() {
    return encoded;
  }

  /** Adds a reference. The first reserves the message in the budget of {@code account}. */
  public synchronized void retain(MemoryAccount account) {
    if (referenceCount++ == 0) {
      reservation = account.createSharedReservation();
      reservation.forceResize(getSizeBytes());
    }
  }

  public synchronized void release() {
    if (--referenceCount == 0) {
      requireNonNull(reservation).release();
      reservation = null;
    }
  }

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

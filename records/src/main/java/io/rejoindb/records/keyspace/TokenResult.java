package io.rejoindb.records.keyspace;

import static java.util.Objects.requireNonNull;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.rejoindb.records.reply.ReplyEncoder;
import io.rejoindb.resp.Reply;
import io.rejoindb.resp.ReplyDecoder;
import io.rejoindb.resp.RespVersion;
import java.nio.ByteBuffer;

/**
 * What a token was used for.
 *
 * @param fingerprint a checksum of the request's arguments
 * @param encodedReply the reply in RESP3; empty for {@code OK}, the most common one
 */
public record TokenResult(long fingerprint, byte[] encodedReply) {
  private static final byte[] ENCODED_OK = {};

  /** Encodes {@code reply}, and throws a {@link CommandException} if it is too large to store. */
  public static TokenResult of(long fingerprint, Reply reply) {
    if (reply.equals(Reply.OK)) {
      return new TokenResult(fingerprint, ENCODED_OK);
    }
    ByteBuf encoded = Unpooled.buffer(32);
    ReplyEncoder encoder = new ReplyEncoder();
    encoder.startReply(reply, RespVersion.RESP3);
    encoder.encodeSlice(encoded, RecordLimits.MAX_WRITTEN_BYTES);
    if (!encoder.isFinished()) {
      throw RecordLimits.createWriteLimitError();
    }
    return new TokenResult(fingerprint, ByteBufUtil.getBytes(encoded));
  }

  public Reply decodeReply() {
    return encodedReply.length == 0
        ? Reply.OK
        : requireNonNull(new ReplyDecoder().decode(Unpooled.wrappedBuffer(encodedReply)));
  }

  int getEncodedSize() {
    return Long.BYTES + Integer.BYTES + encodedReply.length;
  }

  ByteBuffer encode(ByteBuffer target) {
    return target.putLong(fingerprint).putInt(encodedReply.length).put(encodedReply);
  }

  static TokenResult decode(ByteBuffer source) {
    long fingerprint = source.getLong();
    byte[] encodedReply = new byte[source.getInt()];
    source.get(encodedReply);
    return new TokenResult(fingerprint, encodedReply);
  }
}

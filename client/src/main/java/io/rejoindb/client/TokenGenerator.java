package io.rejoindb.client;

import java.nio.ByteBuffer;
import java.util.UUID;

/**
 * Generates the sequenced tokens of {@code RJ.ONCE}: a random stream id and a counter. The server
 * accepts a token above the stream's highest without a lookup. Not thread-safe.
 */
final class TokenGenerator {
  private static final byte SEQUENCED_TOKEN_TYPE = 0x01;
  private static final int TOKEN_BYTES = 1 + 3 * Long.BYTES;

  private final UUID streamId;
  private long nextSequenceNumber;

  TokenGenerator(UUID streamId) {
    this.streamId = streamId;
  }

  byte[] generateToken() {
    return ByteBuffer.allocate(TOKEN_BYTES)
        .put(SEQUENCED_TOKEN_TYPE)
        .putLong(streamId.getMostSignificantBits())
        .putLong(streamId.getLeastSignificantBits())
        .putLong(nextSequenceNumber++)
        .array();
  }
}

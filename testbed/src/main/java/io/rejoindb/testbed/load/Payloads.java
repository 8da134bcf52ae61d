package io.rejoindb.testbed.load;

import io.rejoindb.resp.Reply;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Random;

/**
 * Creates values that identify their write, and verifies every byte of them.
 *
 * <p>A value is its write id, its key id and its length, followed by the slice of a fixed pool of
 * random bytes that the write id selects. It is incompressible, and any run can verify it.
 */
final class Payloads {
  static final int MIN_BYTES = 2 * Long.BYTES + Integer.BYTES;
  static final int MAX_BYTES = 8 << 20;

  private static final int OFFSET_BITS = 23;
  private static final long GOLDEN_RATIO_MULTIPLIER = 0x9e3779b97f4a7c15L;
  private static final byte[] POOL = createPool();

  private Payloads() {}

  /** Initializes this class. Filling the pool takes about 80 ms, which no request may wait for. */
  static void initializePool() {}

  static byte[] createValue(long writeId, long keyId, int length) {
    return ByteBuffer.allocate(length)
        .putLong(writeId)
        .putLong(keyId)
        .putInt(length)
        .put(POOL, getPoolOffset(writeId), length - MIN_BYTES)
        .array();
  }

  /**
   * Returns the write id of a value that was read from {@code keyId}.
   *
   * @throws InvalidReplyException if {@code reply} is not an intact value of that key
   */
  static long verifyValue(Reply reply, long keyId) {
    if (!(reply instanceof Reply.Bulk(byte[] array, int offset, int length))
        || length < MIN_BYTES
        || length > MAX_BYTES) {
      throw new InvalidReplyException("expected a value");
    }
    ByteBuffer header = ByteBuffer.wrap(array, offset, length);
    long writeId = header.getLong();
    if (header.getLong() != keyId) {
      throw new InvalidReplyException("the value belongs to another key");
    }
    int poolOffset = getPoolOffset(writeId);
    int poolEnd = poolOffset + length - MIN_BYTES;
    if (header.getInt() != length
        || !Arrays.equals(array, offset + MIN_BYTES, offset + length, POOL, poolOffset, poolEnd)) {
      throw new InvalidReplyException("the value's bytes differ from those written");
    }
    return writeId;
  }

  private static int getPoolOffset(long writeId) {
    return (int) ((writeId * GOLDEN_RATIO_MULTIPLIER) >>> (Long.SIZE - OFFSET_BITS));
  }

  /** {@link Random} has a specified algorithm, so the pool is the same in every JVM. */
  private static byte[] createPool() {
    byte[] pool = new byte[(1 << OFFSET_BITS) + MAX_BYTES];
    new Random(1).nextBytes(pool);
    return pool;
  }
}

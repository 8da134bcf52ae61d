package io.rejoindb.storage.log;

import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/**
 * A batch in the {@link NewestSegmentFile}. It was written after {@code segment} had become durable
 * up to {@code offset}.
 *
 * @param bytes start with the batch's intact header; the payload may be torn
 */
record BatchCopy(SegmentId segment, long offset, ByteBuffer bytes) {
  /** Returns null unless {@code slot} starts with a header of {@code segment}. */
  static @Nullable BatchCopy parse(ByteBuffer slot, SegmentId segment) {
    long offset = BatchHeader.getOffset(slot);
    return BatchHeader.read(slot, segment, offset) == null
        ? null
        : new BatchCopy(segment, offset, slot);
  }
}

package io.rejoindb.storage.log;

import io.rejoindb.consensus.codec.Decoder;
import io.rejoindb.consensus.codec.Encoder;
import io.rejoindb.consensus.codec.ValueCodec;
import io.rejoindb.consensus.model.LogIndex;

/**
 * A segment that holds the entries from {@code firstIndex} up to the next segment's first index.
 * Any entries in the file beyond that have been truncated.
 */
record Segment(SegmentId id, LogIndex firstIndex, long sizeBytes) {
  static void write(Encoder out, Segment segment) {
    out.writeLong(segment.id.number());
    out.writeLong(segment.id.salt());
    ValueCodec.writeIndex(out, segment.firstIndex);
    out.writeLong(segment.sizeBytes);
  }

  static Segment read(Decoder in) {
    return new Segment(
        new SegmentId(in.readLong(), in.readLong()), ValueCodec.readIndex(in), in.readLong());
  }
}

package io.rejoindb.storage.state;

import io.rejoindb.consensus.codec.Decoder;
import io.rejoindb.consensus.codec.Encoder;
import io.rejoindb.consensus.codec.ValueCodec;
import io.rejoindb.consensus.model.Generation;
import io.rejoindb.consensus.model.LogPosition;
import io.rejoindb.consensus.model.MembershipEntry;
import io.rejoindb.consensus.model.Seat;

/**
 * Identifies the membership entry of a recovery.
 *
 * @param generationHash a hash of its random generations. Two recoveries from copies of one log
 *     have the same {@code position}.
 */
public record AppliedRecovery(LogPosition position, long generationHash) {
  static AppliedRecovery ofEntry(MembershipEntry entry) {
    long hash = 0;
    for (Seat seat : entry.membership().seats()) {
      Generation generation = seat.generation();
      if (generation != null) {
        hash ^= generation.id().value().getLeastSignificantBits();
      }
    }
    return new AppliedRecovery(entry.position(), hash);
  }

  public static void write(Encoder out, AppliedRecovery recovery) {
    ValueCodec.writePosition(out, recovery.position);
    out.writeLong(recovery.generationHash);
  }

  public static AppliedRecovery read(Decoder in) {
    return new AppliedRecovery(ValueCodec.readPosition(in), in.readLong());
  }
}

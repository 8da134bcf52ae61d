package io.rejoindb.storage;

import io.rejoindb.consensus.codec.Decoder;
import io.rejoindb.consensus.codec.Encoder;
import io.rejoindb.consensus.codec.EntryCodec;
import io.rejoindb.consensus.codec.ValueCodec;
import io.rejoindb.consensus.model.LogEntry;
import io.rejoindb.consensus.model.LogPosition;
import io.rejoindb.consensus.model.MembershipEntry;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * How far a state store has applied the log.
 *
 * @param position the last applied entry
 * @param membership the last applied membership entry; null if there is none
 */
public record AppliedState(LogPosition position, @Nullable MembershipEntry membership) {
  public static final AppliedState EMPTY = new AppliedState(LogPosition.ZERO, null);

  /** Returns the state after {@code entries} have been applied too. */
  public AppliedState advance(List<LogEntry> entries) {
    LogPosition lastPosition = position;
    MembershipEntry lastMembership = membership;
    for (LogEntry entry : entries) {
      lastPosition = entry.position();
      if (entry instanceof MembershipEntry membershipEntry) {
        lastMembership = membershipEntry;
      }
    }
    return new AppliedState(lastPosition, lastMembership);
  }

  public static void write(Encoder out, AppliedState state) {
    ValueCodec.writePosition(out, state.position);
    out.writeNullable(state.membership, EntryCodec::writeMembershipEntry);
  }

  public static AppliedState read(Decoder in) {
    return new AppliedState(
        ValueCodec.readPosition(in), in.readNullable(EntryCodec::readMembershipEntry));
  }
}

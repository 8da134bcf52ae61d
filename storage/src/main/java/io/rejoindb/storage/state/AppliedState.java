package io.rejoindb.storage.state;

import io.rejoindb.consensus.codec.Decoder;
import io.rejoindb.consensus.codec.Encoder;
import io.rejoindb.consensus.codec.EntryCodec;
import io.rejoindb.consensus.codec.ValueCodec;
import io.rejoindb.consensus.model.Lineage;
import io.rejoindb.consensus.model.LogEntry;
import io.rejoindb.consensus.model.LogPosition;
import io.rejoindb.consensus.model.MembershipEntry;
import io.rejoindb.consensus.model.RecoveryMark;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * How far a state store has applied the log.
 *
 * @param position the last applied entry
 * @param membership the last applied membership entry; null if there is none
 */
public record AppliedState(
    LogPosition position, @Nullable MembershipEntry membership, Lineage lineage) {
  public static final AppliedState EMPTY = new AppliedState(LogPosition.ZERO, null);

  /** Creates a state whose recoveries are unknown. */
  public AppliedState(LogPosition position, @Nullable MembershipEntry membership) {
    this(position, membership, Lineage.createUnknown(position));
  }

  /** Returns the state after {@code entries} have been applied too. */
  public AppliedState advance(List<LogEntry> entries) {
    LogPosition lastPosition = position;
    MembershipEntry lastMembership = membership;
    Lineage lastLineage = lineage;
    for (LogEntry entry : entries) {
      if (entry instanceof MembershipEntry membershipEntry) {
        lastMembership = membershipEntry;
        if (membershipEntry.isRecoveryAfter(lastPosition)) {
          lastLineage = lastLineage.append(RecoveryMark.ofEntry(membershipEntry));
        }
      }
      lastPosition = entry.position();
    }
    return new AppliedState(lastPosition, lastMembership, lastLineage);
  }

  public AppliedState withLineage(Lineage newLineage) {
    return new AppliedState(position, membership, newLineage);
  }

  /** Writes the encoding of release 0.1.0, which has only the position and the membership. */
  public static void write(Encoder out, AppliedState state) {
    ValueCodec.writePosition(out, state.position);
    out.writeNullable(state.membership, EntryCodec::writeMembershipEntry);
  }

  public static AppliedState read(Decoder in) {
    return new AppliedState(
        ValueCodec.readPosition(in), in.readNullable(EntryCodec::readMembershipEntry));
  }
}

package io.rejoindb.storage;

import io.rejoindb.consensus.codec.Decoder;
import io.rejoindb.consensus.codec.Encoder;
import io.rejoindb.consensus.codec.EntryCodec;
import io.rejoindb.consensus.codec.ValueCodec;
import io.rejoindb.consensus.model.LogEntry;
import io.rejoindb.consensus.model.LogPosition;
import io.rejoindb.consensus.model.MembershipEntry;
import io.rejoindb.consensus.model.Term;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * How far a state store has applied the log.
 *
 * @param position the last applied entry
 * @param membership the last applied membership entry; null if there is none
 * @param maxRecoveryTerm no applied entry of a later term was written by a recovery
 */
public record AppliedState(
    LogPosition position, @Nullable MembershipEntry membership, Term maxRecoveryTerm) {
  public static final AppliedState EMPTY = new AppliedState(LogPosition.ZERO, null);

  /** Creates a state whose last recovery is unknown. */
  public AppliedState(LogPosition position, @Nullable MembershipEntry membership) {
    this(position, membership, position.term());
  }

  /** Returns the state after {@code entries} have been applied too. */
  public AppliedState advance(List<LogEntry> entries) {
    LogPosition lastPosition = position;
    MembershipEntry lastMembership = membership;
    Term recoveryTerm = maxRecoveryTerm;
    for (LogEntry entry : entries) {
      if (entry instanceof MembershipEntry membershipEntry) {
        lastMembership = membershipEntry;
        if (membershipEntry.isRecoveryAfter(lastPosition)) {
          recoveryTerm = entry.position().term();
        }
      }
      lastPosition = entry.position();
    }
    return new AppliedState(lastPosition, lastMembership, recoveryTerm);
  }

  public AppliedState withMaxRecoveryTerm(Term term) {
    return new AppliedState(position, membership, term);
  }

  /** Writes the encoding of release 0.1.0, which lacks {@code maxRecoveryTerm}. */
  public static void write(Encoder out, AppliedState state) {
    ValueCodec.writePosition(out, state.position);
    out.writeNullable(state.membership, EntryCodec::writeMembershipEntry);
  }

  public static AppliedState read(Decoder in) {
    return new AppliedState(
        ValueCodec.readPosition(in), in.readNullable(EntryCodec::readMembershipEntry));
  }
}

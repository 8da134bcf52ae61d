package io.rejoindb.storage.state;

import io.rejoindb.consensus.codec.Decoder;
import io.rejoindb.consensus.codec.Encoder;
import io.rejoindb.consensus.codec.EntryCodec;
import io.rejoindb.consensus.codec.ValueCodec;
import io.rejoindb.consensus.model.LogEntry;
import io.rejoindb.consensus.model.LogIndex;
import io.rejoindb.consensus.model.LogPosition;
import io.rejoindb.consensus.model.MembershipEntry;
import io.rejoindb.consensus.model.Term;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * How far a state store has applied the log.
 *
 * @param position the last applied entry
 * @param membership the last applied membership entry; null if there is none
 * @param maxRecoveryTerm no applied entry of a later term was written by a recovery
 * @param recoveries the last applied entries that a recovery wrote, oldest first and without a gap.
 *     Earlier ones are unknown.
 */
public record AppliedState(
    LogPosition position,
    @Nullable MembershipEntry membership,
    Term maxRecoveryTerm,
    List<AppliedRecovery> recoveries) {
  /** Limits the size of the state, which every batch rewrites. */
  private static final int MAX_RECOVERY_COUNT = 8;

  public static final AppliedState EMPTY = new AppliedState(LogPosition.ZERO, null);

  /** Creates a state whose last recovery is unknown. */
  public AppliedState(LogPosition position, @Nullable MembershipEntry membership) {
    this(position, membership, position.term(), List.of());
  }

  /** Returns the state after {@code entries} have been applied too. */
  public AppliedState advance(List<LogEntry> entries) {
    LogPosition lastPosition = position;
    MembershipEntry lastMembership = membership;
    Term recoveryTerm = maxRecoveryTerm;
    List<AppliedRecovery> lastRecoveries = recoveries;
    for (LogEntry entry : entries) {
      if (entry instanceof MembershipEntry membershipEntry) {
        lastMembership = membershipEntry;
        if (membershipEntry.isRecoveryAfter(lastPosition)) {
          recoveryTerm = entry.position().term();
          lastRecoveries =
              Stream.concat(
                      lastRecoveries.stream(), Stream.of(AppliedRecovery.ofEntry(membershipEntry)))
                  .skip(Math.max(0, lastRecoveries.size() + 1 - MAX_RECOVERY_COUNT))
                  .toList();
        }
      }
      lastPosition = entry.position();
    }
    return new AppliedState(lastPosition, lastMembership, recoveryTerm, lastRecoveries);
  }

  /**
   * Returns whether the two states are known to have applied different entries at one index.
   * Committed logs of one history diverge only at a recovery that one of them lacks.
   */
  public boolean conflictsWith(AppliedState other) {
    return other.recoveries.stream().anyMatch(this::lacksRecovery)
        || recoveries.stream().anyMatch(other::lacksRecovery);
  }

  private boolean lacksRecovery(AppliedRecovery recovery) {
    LogIndex index = recovery.position().index();
    boolean isCovered =
        recovery.position().term().isAfter(maxRecoveryTerm)
            || (!recoveries.isEmpty() && index.isAtLeast(recoveries.getFirst().position().index()));
    return isCovered && position.index().isAtLeast(index) && !recoveries.contains(recovery);
  }

  public AppliedState withRecoveries(List<AppliedRecovery> lastRecoveries) {
    return new AppliedState(position, membership, maxRecoveryTerm, List.copyOf(lastRecoveries));
  }

  public AppliedState withMaxRecoveryTerm(Term term) {
    return new AppliedState(position, membership, term, recoveries);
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

package io.rejoindb.consensus.recovery;

import static java.util.Objects.requireNonNull;

import io.rejoindb.consensus.model.GenerationId;
import io.rejoindb.consensus.model.MemberName;
import io.rejoindb.consensus.model.Membership;
import io.rejoindb.consensus.model.Peer;
import io.rejoindb.consensus.model.Quorum;
import io.rejoindb.consensus.model.Role;
import io.rejoindb.consensus.model.Seat;
import io.rejoindb.consensus.state.PeerTable;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Function;

/**
 * Builds M, the membership that ends a recovery. It promotes nobody, and makes only a witness
 * absent.
 */
final class RecoveryMembership {
  private final Evidence evidence;

  /** K, without the silent witnesses that M removes. */
  private final Membership membership;

  private final Set<MemberName> placeholders = new HashSet<>();
  private final Set<MemberName> retainedWitnesses = new HashSet<>();
  private final boolean replacesSilentVoters;
  private final int voterShortfall;

  RecoveryMembership(Evidence evidence) {
    this.evidence = evidence;
    replacesSilentVoters = SuspendedSeats.canReplaceSilentVoters(evidence);
    membership = replacesSilentVoters ? evidence.getMembership() : removeSilentWitnesses(evidence);
    int shortfall = -Quorum.countSpareVoters(membership, evidence::hasMatchingVolume);
    // Seats without a usable process go before usable ones, which then become learners at once.
    membership.seats().stream()
        .filter(this::isDemoted)
        // A placeholder counts as holding M. A donated volume is intact, and could return to vouch
        // for K.
        .filter(seat -> !evidence.isDonated(seat))
        .sorted(
            Comparator.comparing((Seat seat) -> !isRetainableWitness(seat))
                .thenComparing(evidence::hasUsableVolume)
                .thenComparing(Seat::isWitness))
        .limit(Math.max(0, shortfall))
        .forEach(seat ->
            (isRetainableWitness(seat) ? retainedWitnesses : placeholders).add(seat.name()));
    voterShortfall = shortfall - placeholders.size() - retainedWitnesses.size();
  }

  /** No leader can make them absent, since it needs them to commit. */
  private static Membership removeSilentWitnesses(Evidence evidence) {
    List<Seat> seats = evidence.getMembership().seats();
    boolean mayRemove =
        evidence.isMembershipCommitted()
            && seats.stream()
                .filter(seat -> seat.isVoter() && !seat.isWitness())
                .allMatch(evidence::isHeldByProvenProcess);
    return new Membership(
        seats.stream()
            .map(seat ->
                mayRemove && seat.removable() && !evidence.isHeard(seat)
                    ? seat.withRole(Role.ABSENT)
                    : seat)
            .toList());
  }

  /** Returns whether M can be acknowledged, and the entry after it can commit on a real quorum. */
  boolean canReachQuorum() {
    int usableCount =
        membership.countSeats(seat ->
            evidence.hasUsableVolume(seat)
                && !placeholders.contains(seat.name())
                && !isAdmittedOnlyByLeader(seat));
    return voterShortfall <= 0 && usableCount >= Quorum.getSize(membership);
  }

  /** Returns M, given the generation that each prepared process has opened. */
  Membership create(Function<Peer, GenerationId> getNewGeneration) {
    return new Membership(
        membership.seats().stream().map(seat -> createSeat(seat, getNewGeneration)).toList());
  }

  /** Returns the first membership of a forced history: every usable data member is a voter. */
  static Membership createForced(Evidence evidence, Function<Peer, GenerationId> getNewGeneration) {
    return new Membership(
        evidence.getMembership().seats().stream()
            .map(seat -> {
              if (seat.isWitness() || !evidence.hasUsableVolume(seat)) {
                return Seat.createAbsent(seat.name(), seat.kind());
              }
              return admitReporter(evidence, seat, Role.VOTER, getNewGeneration);
            })
            .toList());
  }

  /**
   * Returns whether a voter may lose its process in M. An unheard one never does, not even a
   * witness: its intact volume would later vouch for a membership that M has replaced. The
   * exception is a takeover by {@link SuspendedSeats}, which every recovery from that membership
   * hears.
   */
  private boolean isDemoted(Seat seat) {
    if (!seat.isVoter() || evidence.hasMatchingVolume(seat)) {
      return false;
    }
    return evidence.isHeard(seat) || evidence.isDeclaredLost(seat) || replacesSilentVoters;
  }

  /**
   * Returns whether a witness on a non-matching volume may stay a voter instead of becoming a
   * placeholder. With every data member accounted for, its old position adds nothing to M's log.
   */
  private boolean isRetainableWitness(Seat seat) {
    return seat.isWitness()
        && evidence.hasUsableVolume(seat)
        && evidence.listMissingMembers().isEmpty();
  }

  /**
   * An absent witness would raise the quorum, and a new name awaits a sync at the observers. The
   * entry that replaces a silent voter must commit on members that any recovery under K hears.
   */
  private boolean isAdmittedOnlyByLeader(Seat seat) {
    return seat.isAbsent() && (replacesSilentVoters || seat.isWitness() || seat.isUnusedDataSeat());
  }

  private Seat createSeat(Seat seat, Function<Peer, GenerationId> getNewGeneration) {
    if (retainedWitnesses.contains(seat.name())) {
      return admitReporter(evidence, seat, Role.VOTER, getNewGeneration);
    }
    if (placeholders.contains(seat.name())) {
      return seat.vacate();
    }
    if (isAdmittedOnlyByLeader(seat) || (seat.isAbsent() && !evidence.hasUsableVolume(seat))) {
      return seat;
    }
    if (evidence.hasUsableVolume(seat)) {
      return admitReporter(
          evidence,
          seat,
          seat.isVoter() && evidence.hasMatchingVolume(seat) ? Role.VOTER : Role.LEARNER,
          getNewGeneration);
    }
    boolean hasNoProcess = evidence.isHeard(seat) || evidence.isDeclaredLost(seat) || seat.vacant();
    return hasNoProcess ? seat.withRole(Role.LEARNER).vacate() : seat;
  }

  private static Seat admitReporter(
      Evidence evidence, Seat seat, Role role, Function<Peer, GenerationId> getNewGeneration) {
    PeerTable.PeerReport reporter = requireNonNull(evidence.findReporter(seat));
    return seat.admit(
        role,
        getNewGeneration.apply(reporter.peer()),
        reporter.report().address(),
        evidence.getOwn().report().format());
  }
}

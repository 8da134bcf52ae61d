package io.rejoindb.consensus.recovery;

import io.rejoindb.consensus.model.History;
import io.rejoindb.consensus.model.MemberKind;
import io.rejoindb.consensus.model.MemberName;
import io.rejoindb.consensus.model.Membership;
import io.rejoindb.consensus.model.MembershipEntry;
import io.rejoindb.consensus.model.Quorum;
import io.rejoindb.consensus.model.Report;
import io.rejoindb.consensus.model.Seat;
import io.rejoindb.consensus.model.VolumeOffer;
import io.rejoindb.consensus.model.VolumeUse;
import io.rejoindb.consensus.model.WitnessPosition;
import io.rejoindb.consensus.state.PeerTable;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The reports that a coordinator has, sorted by what they mean under K, the latest membership in
 * its own log.
 */
final class Evidence {
  private final History history;
  private final MembershipEntry latest;
  private final PeerTable.PeerReport own;
  private final List<PeerTable.PeerReport> all = new ArrayList<>();
  private final List<PeerTable.PeerReport> valid = new ArrayList<>();
  private final Map<MemberName, Optional<PeerTable.PeerReport>> reporters = new HashMap<>();

  Evidence(
      History history,
      MembershipEntry latest,
      PeerTable.PeerReport own,
      List<PeerTable.PeerReport> others) {
    this.history = history;
    this.latest = latest;
    this.own = own;
    all.add(own);
    all.addAll(others);
    valid.add(own);
    others.stream().filter(this::isValid).forEach(valid::add);
  }

  History getHistory() {
    return history;
  }

  MembershipEntry getLatest() {
    return latest;
  }

  Membership getMembership() {
    return latest.membership();
  }

  PeerTable.PeerReport getOwn() {
    return own;
  }

  /** Returns every report, the coordinator's first, with those of zombies and donors. */
  List<PeerTable.PeerReport> getAll() {
    return all;
  }

  /** Returns the reports that count as a member's, the coordinator's first. */
  List<PeerTable.PeerReport> getValid() {
    return valid;
  }

  /**
   * Returns the processes whose promise a recovery needs: the valid ones, and the donors that it
   * counts.
   */
  List<PeerTable.PeerReport> listParticipants() {
    return Stream.concat(
            valid.stream(),
            getMembership().seats().stream()
                .filter(seat -> isDonated(seat) || isOnOtherVolume(seat))
                .flatMap(seat -> listDonors(seat).stream()))
        .toList();
  }

  /**
   * Returns the reports that name a volume of this group which a recovery may need, and for which
   * no verified offer has arrived.
   */
  List<PeerTable.PeerReport> listUnverifiedOffers() {
    return all.stream()
        .filter(other -> {
          VolumeOffer offer = other.report().offer();
          return offer != null
              && getMembership().findSeat(offer.owner()) != null
              && all.stream()
                  .noneMatch(donor ->
                      (isVerifiedDonor(donor, offer.owner())
                              || isRedundantDonor(donor, offer.owner()))
                          && donor.report().address().equals(other.report().address()));
        })
        .toList();
  }

  /** Returns whether {@code other} offers no later log, for a seat that needs no donor. */
  private boolean isRedundantDonor(PeerTable.PeerReport other, MemberName owner) {
    Seat seat = getMembership().findSeat(owner);
    return seat != null
        && other.report().volumeUse() == VolumeUse.DONOR
        && other.name().equals(owner)
        && !other.report().lastPosition().isAfter(own.report().lastPosition())
        && (seat.isAbsent() || hasUsableVolume(seat) || isDeclaredLost(seat));
  }

  private List<PeerTable.PeerReport> listDonors(Seat seat) {
    return all.stream()
        .filter(other ->
            isVerifiedDonor(other, seat.name())
                && !other.report().has(Report.Flag.STALLED)
                && isMatching(seat, other.report()))
        .toList();
  }

  private static boolean isVerifiedDonor(PeerTable.PeerReport other, MemberName owner) {
    VolumeOffer offer = other.report().offer();
    return other.report().volumeUse() == VolumeUse.DONOR
        && other.name().equals(owner)
        && offer != null
        && offer.verified();
  }

  boolean isSuperseded(PeerTable.PeerReport other) {
    Report report = other.report();
    return report.hasHistory(history) && latest.supersedes(other.name(), report.admission());
  }

  private boolean isValid(PeerTable.PeerReport other) {
    Report report = other.report();
    Seat seat = getMembership().findSeat(other.name());
    return seat != null
        && seat.kind() == report.kind()
        && (report.representsMember()
            || (report.volumeUse() == VolumeUse.REFUSED && !listDonors(seat).isEmpty()))
        && (report.history() == null || report.hasHistory(history))
        && !report.has(Report.Flag.LEAVING)
        && !isSuperseded(other);
  }

  boolean isMatching(Seat seat, Report report) {
    if (report.history() == null) {
      // Only init and force-recover name a voter before its volume has stored the history. A volume
      // with a plan is activated instead.
      return report.planId() == null
          && !seat.isWitness()
          && seat.isLastVoterListedIn(report.generations());
    }
    return report.hasHistory(history) && seat.isMatchedBy(report.generations());
  }

  /** Returns the process that M names for {@code seat}: the coordinator, else the best one. */
  PeerTable.@Nullable PeerReport findReporter(Seat seat) {
    return reporters.computeIfAbsent(seat.name(), _ -> chooseReporter(seat)).orElse(null);
  }

  private Optional<PeerTable.PeerReport> chooseReporter(Seat seat) {
    return valid.stream()
        .filter(other -> other.name().equals(seat.name()))
        .max(
            Comparator.comparing((PeerTable.PeerReport other) -> other.equals(own))
                .thenComparing(other -> other.report().has(Report.Flag.PROVEN))
                .thenComparing(other -> isMatching(seat, other.report()))
                .thenComparing(other -> other.report().volumeUse() == VolumeUse.OWN)
                .thenComparing(other -> other.report().lastPosition()));
  }

  /**
   * Returns whether every commit in K needed a process that still runs, and so has lost nothing.
   */
  boolean hasProvenVoterInEveryQuorum() {
    return !Quorum.isReached(getMembership(), seat -> !isHeldByProvenProcess(seat));
  }

  boolean isMembershipCommitted() {
    return valid.stream()
        .flatMap(other -> Stream.ofNullable(other.report().committedPrefix()))
        .anyMatch(committed -> !latest.position().isAfter(committed.position()));
  }

  boolean isHeldByProvenProcess(Seat seat) {
    PeerTable.PeerReport reporter = findReporter(seat);
    return reporter != null
        && reporter.report().has(Report.Flag.PROVEN)
        && seat.isHeldBy(reporter.report().generation());
  }

  boolean isHeard(Seat seat) {
    return findReporter(seat) != null;
  }

  /** Returns whether a report shows the volume of {@code name}, which need not have a seat in K. */
  boolean hasProcessOf(MemberName name) {
    return all.stream()
        .anyMatch(other -> other.name().equals(name) && other.report().representsMember());
  }

  /** Returns whether {@code seat} is heard only through a donor of its volume. */
  boolean isDonated(Seat seat) {
    return isHeard(seat) && !hasUsableVolume(seat);
  }

  boolean hasMatchingVolume(Seat seat) {
    PeerTable.PeerReport reporter = findReporter(seat);
    return reporter != null && isMatching(seat, reporter.report());
  }

  /** Returns whether a process that can store entries reported for {@code seat}. */
  boolean hasUsableVolume(Seat seat) {
    PeerTable.PeerReport reporter = findReporter(seat);
    return reporter != null && reporter.report().volumeUse() == VolumeUse.OWN;
  }

  /**
   * Returns whether an operator's declaration stands in for the volume of {@code seat}. Every other
   * reporting data member that may have voted must hold it: one that has restarted since may have
   * forgotten that the member came back.
   */
  boolean isDeclaredLost(Seat seat) {
    Membership membership = getMembership();
    return (!isHeard(seat) || isOnOtherVolume(seat))
        && membership.countSeats(holder -> holdsDeclaration(holder, seat))
            >= Quorum.getDataMajority(membership)
        && membership.seats().stream()
            .allMatch(holder ->
                holder.equals(seat)
                    || holder.isWitness()
                    || holder.isAbsent()
                    || !isHeard(holder)
                    || holdsDeclaration(holder, seat));
  }

  private boolean holdsDeclaration(Seat holder, Seat lost) {
    PeerTable.PeerReport reporter = findReporter(holder);
    return !holder.isWitness()
        && reporter != null
        && reporter.report().declarations().stream()
            .anyMatch(declaration -> declaration.appliesTo(lost));
  }

  /** Returns the data members that may hold an acknowledged write and are not accounted for. */
  List<MemberName> listMissingMembers() {
    return listMembers(seat ->
        !seat.isWitness()
            && !seat.isAbsent()
            && !isHeard(seat)
            && !isDeclaredLost(seat)
            && !isOptional(seat));
  }

  private boolean isOptional(Seat seat) {
    return seat.suspended() && SuspendedSeats.areOptional(this);
  }

  /**
   * Returns the data members that run on another volume than their own, which may be intact and
   * hold an acknowledged write, and which no donor offers and no declaration gives up.
   */
  List<MemberName> listMembersWithUnseenVolume() {
    return listMembers(seat ->
        isOnOtherVolume(seat)
            && !isOptional(seat)
            && listDonors(seat).isEmpty()
            && !isDeclaredLost(seat)
            && !isDestroyed(seat));
  }

  /** The member's own volume is attached and corrupt, so no intact one is to be awaited. */
  private boolean isDestroyed(Seat seat) {
    PeerTable.PeerReport reporter = findReporter(seat);
    return reporter != null && seat.isDestroyedOn(reporter.report().generations());
  }

  /**
   * Returns whether a data member that may have voted runs on an empty or outdated volume. That of
   * a learner which K has admitted is its own even before it has stored the history.
   */
  private boolean isOnOtherVolume(Seat seat) {
    PeerTable.PeerReport reporter = findReporter(seat);
    return !seat.isWitness()
        && !seat.isAbsent()
        && reporter != null
        && reporter.report().volumeUse() == VolumeUse.OWN
        && !seat.isMatchedBy(reporter.report().generations());
  }

  /**
   * Returns how many witnesses are voters in K, are not removable, and report from a matching
   * volume.
   */
  int countMatchingWitnessVoters() {
    return getMembership()
        .countSeats(seat ->
            seat.isWitness()
                && seat.isVoter()
                && !seat.vacant()
                && hasMatchingVolume(seat)
                && !seat.removable());
  }

  /** Returns the data members that are declared lost, or run on a volume that does not match. */
  List<MemberName> listDamagedMembers() {
    return listMembers(seat ->
        !seat.isWitness()
            && !seat.isAbsent()
            && (isDeclaredLost(seat) || (hasUsableVolume(seat) && !hasMatchingVolume(seat))));
  }

  /** Returns the witnesses that may have acknowledged a position and have no valid report. */
  List<MemberName> listSilentWitnesses() {
    return listMembers(
        seat -> seat.isWitness() && !seat.isAbsent() && !seat.vacant() && !isHeard(seat));
  }

  List<MemberName> listMembers(Predicate<Seat> predicate) {
    return getMembership().seats().stream().filter(predicate).map(Seat::name).toList();
  }

  /**
   * Returns the most up-to-date log of this history among the reports that satisfy {@code filter}.
   */
  Optional<PeerTable.PeerReport> findBestLog(Predicate<PeerTable.PeerReport> filter) {
    return all.stream()
        .filter(other -> other.report().hasHistory(history) && filter.test(other))
        .max(Comparator.comparing(other -> other.report().lastPosition()));
  }

  /**
   * Returns a log, or a witness's position, that is more up to date than the coordinator's. A
   * stalled data volume cannot be copied, and counts as silent: its member stays among the missing.
   */
  Optional<PeerTable.PeerReport> findLaterPosition(MemberKind kind) {
    return findBestLog(other ->
        other.report().kind() == kind
            && !(kind == MemberKind.DATA && other.report().has(Report.Flag.STALLED))
            && other.report().lastPosition().isAfter(own.report().lastPosition()));
  }

  /**
   * Returns the latest position of this history after the coordinator's log that a witness reports,
   * or that a data member has retained from an earlier report.
   */
  Optional<WitnessPosition> findLaterWitnessPosition() {
    WitnessPosition latestPosition =
        findLaterPosition(MemberKind.WITNESS)
            .map(other ->
                new WitnessPosition(other.name(), history.id(), other.report().lastPosition()))
            .orElse(null);
    for (PeerTable.PeerReport other : all) {
      WitnessPosition retained = other.report().witnessPosition();
      if (retained != null
          && retained.historyId().equals(history.id())
          && retained
              .position()
              .isAfter(
                  latestPosition == null
                      ? own.report().lastPosition()
                      : latestPosition.position())) {
        latestPosition = retained;
      }
    }
    return Optional.ofNullable(latestPosition);
  }

  /** Returns a data volume whose log is more up to date than the coordinator's. */
  Optional<PeerTable.PeerReport> findBetterLog() {
    return findBestLog(other ->
        other.report().kind() == MemberKind.DATA
            && other.report().lastPosition().isAfter(own.report().lastPosition()));
  }
}

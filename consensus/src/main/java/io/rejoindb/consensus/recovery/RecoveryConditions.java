package io.rejoindb.consensus.recovery;

import io.rejoindb.consensus.model.History;
import io.rejoindb.consensus.model.LogPosition;
import io.rejoindb.consensus.model.MemberKind;
import io.rejoindb.consensus.model.MemberName;
import io.rejoindb.consensus.model.Membership;
import io.rejoindb.consensus.model.Quorum;
import io.rejoindb.consensus.model.Watermark;
import io.rejoindb.consensus.state.PeerTable;
import io.rejoindb.consensus.status.RecoveryObstacle;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Whether the evidence shows that the coordinator's log holds every acknowledged write. */
final class RecoveryConditions {
  private RecoveryConditions() {}

  /**
   * Returns what is missing, or null if the recovery may go on.
   *
   * @param mayUseWitness whether the wait for all data members has timed out
   */
  static @Nullable RecoveryObstacle findObstacle(Evidence evidence, boolean mayUseWitness) {
    Membership membership = evidence.getMembership();
    List<MemberName> missing = evidence.listMissingMembers();
    Optional<RecoveryObstacle> witnessAhead = findPositionObstacle(evidence);
    if (!missing.isEmpty()
        && !(mayUseWitness
            && witnessAhead.isEmpty()
            && (canWitnessesStandIn(evidence, missing.size())
                || SuspendedSeats.canReplaceSilentVoters(evidence)))) {
      return new RecoveryObstacle(
          RecoveryObstacle.Kind.WAITING_FOR_MEMBERS,
          missing,
          "no report on the volumes of "
              + missing
              + ", which may hold acknowledged writes that no other volume has");
    }
    int matchingCount =
        membership.countSeats(seat -> !seat.isWitness() && evidence.hasMatchingVolume(seat));
    int majority = Quorum.getDataMajority(membership);
    if (matchingCount < majority) {
      return new RecoveryObstacle(
          RecoveryObstacle.Kind.TOO_FEW_MATCHING_VOLUMES,
          evidence.listMembers(seat -> !seat.isWitness() && !evidence.hasMatchingVolume(seat)),
          matchingCount
              + " volumes match the membership at "
              + evidence.getLatest().position()
              + ", and "
              + majority
              + " are needed");
    }
    if (witnessAhead.isPresent()) {
      return witnessAhead.get();
    }
    if (!new RecoveryMembership(evidence).canReachQuorum()) {
      return new RecoveryObstacle(
          RecoveryObstacle.Kind.TOO_FEW_USABLE_MEMBERS,
          evidence.listMembers(
              seat -> !evidence.hasUsableVolume(seat) && !(seat.isWitness() && seat.isAbsent())),
          "the members that run on usable volumes cannot form a quorum of "
              + Quorum.getSize(membership));
    }
    return null;
  }

  private static Optional<RecoveryObstacle> findPositionObstacle(Evidence evidence) {
    return evidence
        .findLaterWitnessPosition()
        .map(later -> createPositionObstacle(evidence, later.witness(), later.position()))
        .or(() ->
            evidence
                .findLaterPosition(MemberKind.DATA)
                .map(other ->
                    createPositionObstacle(evidence, other.name(), other.report().lastPosition())));
  }

  private static RecoveryObstacle createPositionObstacle(
      Evidence evidence, MemberName reporter, LogPosition position) {
    return new RecoveryObstacle(
        RecoveryObstacle.Kind.BEHIND_WATERMARK,
        List.of(reporter),
        reporter
            + " reported position "
            + position
            + ", but the best log ends at "
            + evidence.getOwn().report().lastPosition());
  }

  /** Returns whether every process that a recovery under K would wait for has reported. */
  static boolean hasRequiredReports(Evidence evidence) {
    return evidence.listMissingMembers().isEmpty()
        && findDamageObstacle(evidence) == null
        && new RecoveryMembership(evidence).canReachQuorum();
  }

  /**
   * Returns the wait for a process that may know of later writes, or null. Once one data volume is
   * known to be lost, others may be stale unnoticed.
   */
  static @Nullable RecoveryObstacle findDamageObstacle(Evidence evidence) {
    List<MemberName> damaged = evidence.listDamagedMembers();
    if (damaged.isEmpty()) {
      return null;
    }
    RecoveryObstacle obstacle = findAddedMemberObstacle(evidence);
    if (obstacle == null) {
      obstacle = findSilentWitnessObstacle(evidence, damaged);
    }
    return obstacle != null ? obstacle : findUnseenVolumeObstacle(evidence);
  }

  /**
   * Returns the wait for volumes that may be intact but attached nowhere, or null. Each trusted
   * witness stands in for one. It raises the quorum by one, so a write that no witness has is on
   * one more data volume than a majority.
   */
  private static @Nullable RecoveryObstacle findUnseenVolumeObstacle(Evidence evidence) {
    List<MemberName> unseen = evidence.listMembersWithUnseenVolume();
    int unseenCount = unseen.size() + evidence.listMissingMembers().size();
    return unseen.isEmpty()
            || unseenCount <= countTrustedWitnesses(evidence)
            || SuspendedSeats.canReplaceSilentVoters(evidence)
        ? null
        : new RecoveryObstacle(
            RecoveryObstacle.Kind.WAITING_FOR_VOLUMES,
            unseen,
            unseen
                + " run on empty or outdated volumes, and their own may hold acknowledged writes that no other volume has");
  }

  /**
   * Returns the wait for silent members that K lacks, or null. K may predate the {@code
   * replace-member} that added them, and then counts retired names, which no fault bound limits.
   * Every report counts, since the machine with the best log under K may have an outdated file.
   */
  private static @Nullable RecoveryObstacle findAddedMemberObstacle(Evidence evidence) {
    List<MemberName> silent =
        evidence.getAll().stream()
            .flatMap(other -> other.report().addedMembers().stream())
            .distinct()
            .sorted()
            .filter(name -> evidence.getMembership().findSeat(name) == null)
            .filter(name -> !evidence.hasProcessOf(name))
            .toList();
    List<MemberName> listingMembers =
        evidence.getAll().stream()
            .filter(other -> !Collections.disjoint(other.report().addedMembers(), silent))
            .map(PeerTable.PeerReport::name)
            .toList();
    return silent.isEmpty()
        ? null
        : new RecoveryObstacle(
            RecoveryObstacle.Kind.TOO_FEW_USABLE_MEMBERS,
            silent,
            "the best log may predate the replace-member that added "
                + silent
                + "; remove a name from the address file of "
                + listingMembers
                + " only if it is not a member");
  }

  /** Returns the wait for a silent witness, which could veto the best log, or null. */
  private static @Nullable RecoveryObstacle findSilentWitnessObstacle(
      Evidence evidence, List<MemberName> damaged) {
    List<MemberName> silent = evidence.listSilentWitnesses();
    return silent.isEmpty()
        ? null
        : new RecoveryObstacle(
            RecoveryObstacle.Kind.TOO_FEW_USABLE_MEMBERS,
            silent,
            "the volumes of "
                + damaged
                + " are lost or stale, and only "
                + silent
                + " can show whether acknowledged writes are missing");
  }

  /** Returns the wait for a misplaced volume, which may hold the best log, or null. */
  static @Nullable RecoveryObstacle findVerificationObstacle(Evidence evidence) {
    return evidence.listUnverifiedOffers().stream()
        .findFirst()
        .map(other -> {
          MemberName owner = Objects.requireNonNull(other.report().offer()).owner();
          return new RecoveryObstacle(
              RecoveryObstacle.Kind.IN_PROGRESS,
              List.of(owner),
              "waiting for the process at "
                  + other.report().address()
                  + " to verify the volume of "
                  + owner);
        })
        .orElse(null);
  }

  /**
   * Returns how many witnesses may stand in for a volume. Nothing shows that a witness was not
   * rolled back, so every reporter must be set to trust it.
   */
  private static int countTrustedWitnesses(Evidence evidence) {
    return evidence.getValid().stream().allMatch(other -> other.report().trustsWitness())
        ? evidence.countMatchingWitnessVoters()
        : 0;
  }

  /** Rule 7: one trusted witness for each missing member, and a quorum of members heard. */
  private static boolean canWitnessesStandIn(Evidence evidence, int missingCount) {
    Membership membership = evidence.getMembership();
    int heardCount =
        membership.countSeats(
            seat -> !seat.isAbsent() && (evidence.isHeard(seat) || evidence.isDeclaredLost(seat)));
    boolean hasUnheardPlaceholder =
        membership.countSeats(seat ->
            seat.isPlaceholder() && !evidence.isHeard(seat) && !evidence.isDeclaredLost(seat))
            > 0;
    return countTrustedWitnesses(evidence) >= missingCount
        && heardCount >= Quorum.getSize(membership)
        && !hasUnheardPlaceholder;
  }

  /** Returns why {@code watermark} forbids a recovery from this evidence, or null. */
  static @Nullable RecoveryObstacle findWatermarkObstacle(Evidence evidence, Watermark watermark) {
    History history = evidence.getHistory();
    LogPosition lastPosition = evidence.getOwn().report().lastPosition();
    if (watermark.epoch() > history.epoch()
        || (watermark.historyId().equals(history.id())
            && watermark.position().isAfter(lastPosition))) {
      return new RecoveryObstacle(
          RecoveryObstacle.Kind.BEHIND_WATERMARK,
          List.of(),
          "other groups saw position "
              + watermark.position()
              + " of epoch "
              + watermark.epoch()
              + " commit, but the best log ends at "
              + lastPosition
              + " of epoch "
              + history.epoch());
    }
    return null;
  }
}

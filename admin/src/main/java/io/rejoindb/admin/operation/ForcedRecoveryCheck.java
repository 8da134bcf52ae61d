package io.rejoindb.admin.operation;

import io.rejoindb.admin.AdminException;
import io.rejoindb.admin.protocol.ProcessStatus;
import io.rejoindb.admin.status.GroupAnalysis;
import io.rejoindb.admin.status.GroupStatus;
import io.rejoindb.admin.status.GroupView;
import io.rejoindb.admin.status.Observation;
import io.rejoindb.admin.status.StatusText;
import io.rejoindb.consensus.model.GenerationId;
import io.rejoindb.consensus.model.History;
import io.rejoindb.consensus.model.LogPosition;
import io.rejoindb.consensus.model.MemberKind;
import io.rejoindb.consensus.model.MemberName;
import io.rejoindb.consensus.model.Membership;
import io.rejoindb.consensus.model.Quorum;
import io.rejoindb.consensus.model.Seat;
import io.rejoindb.consensus.status.RecoveryObstacle;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Decides from one round of answers whether a forced recovery may start: no better log can still
 * turn up, and the group cannot recover by itself.
 *
 * @param lostMembers those that the operator has named, for which the command does not wait
 */
record ForcedRecoveryCheck(GroupView view, Set<MemberName> lostMembers) {
  private static final String LOST_MEMBER_ADVICE =
      "; pass --lost-member only for a member whose volume is gone for good";

  /** Throws if a member runs but rejects the request, or if the group may be serving. */
  void refuseUnknownState() {
    List<Observation> rejections = findUnnamed(Observation::isRejected);
    if (!rejections.isEmpty()) {
      throw new AdminException(
          "%s is running and may have the best log of group %s, but gave no status (%s); repair that, or stop it"
              .formatted(
                  rejections.getFirst().name(), view.group(), rejections.getFirst().failure()));
    }
    List<Observation> silent = findUnnamed(Observation::isStateUnknown);
    if (!silent.isEmpty() && GroupAnalysis.analyze(view).unknown()) {
      throw new AdminException(
          "the state of group %s is unknown, and it may be serving: %s gave no status (%s); nothing was changed. Pass --lost-member for each name that is retired or gone for good"
              .formatted(view.group(), formatNames(silent), silent.getFirst().failure()));
    }
  }

  /**
   * Returns the wait for members that have not shown their own volume. A closed port proves
   * nothing: a process has none while it restarts, or waits for its secrets or its IP address.
   */
  Optional<String> findAwaitedLog() {
    List<Observation> awaited = findUnnamed(observation -> !view.showsOwnVolume(observation));
    if (!awaited.isEmpty()) {
      return Optional.of(
          "%s, which may have the best log (%s: %s)%s"
              .formatted(
                  formatNames(awaited),
                  awaited.getFirst().name(),
                  describeState(awaited.getFirst()),
                  LOST_MEMBER_ADVICE));
    }
    List<Observation> copying =
        findUnnamed(observation ->
            observation.status() != null && observation.status().snapshotCopy() != null);
    return copying.isEmpty()
        ? Optional.empty()
        : Optional.of(formatNames(copying) + " to finish copying a more up-to-date log");
  }

  /** Returns the progress of the images that members are copying. */
  long sumCopiedBytes() {
    return view.observations().stream()
        .flatMap(observation -> Stream.ofNullable(observation.status()))
        .flatMap(status -> Stream.ofNullable(status.snapshotCopy()))
        .mapToLong(ProcessStatus.SnapshotCopy::copiedBytes)
        .sum();
  }

  /** Returns the wait for a recovery without loss, unless the answers rule one out. */
  Optional<String> findAwaitedRecovery(GroupView.Responder source) {
    List<RecoveryObstacle.Kind> obstacles =
        listObstaclesOfBestLogs(source).stream().map(RecoveryObstacle::kind).toList();
    Membership membership = Objects.requireNonNull(source.core().membership()).membership();
    boolean isNeeded =
        obstacles.contains(RecoveryObstacle.Kind.BEHIND_WATERMARK)
            || obstacles.contains(RecoveryObstacle.Kind.DIVERGED)
            || membership.countSeats(seat -> isMatching(seat, source))
                < Quorum.getDataMajority(membership);
    if (isNeeded && !obstacles.contains(RecoveryObstacle.Kind.OTHER_HISTORY)) {
      return Optional.empty();
    }
    GroupStatus status = GroupAnalysis.analyze(view);
    return Optional.of(
        "group %s, which is not known to need a forced recovery: %s %s"
            .formatted(view.group(), status.reason(), status.advice()));
  }

  /**
   * Returns an unnamed member that can restore a later log than its own and that of {@code source}.
   *
   * @param source null if no member has a log
   */
  Optional<GroupView.Responder> findRestorableLogHolder(GroupView.@Nullable Responder source) {
    return view.getResponders().stream()
        .filter(responder -> !lostMembers.contains(responder.name()))
        .filter(responder ->
            streamCorruptLogs(responder)
                .anyMatch(log ->
                    log.restorable()
                        && (responder.report().history() == null || isLaterLog(log, responder))
                        && (source == null || isLaterLog(log, source))))
        .findFirst();
  }

  /**
   * Throws if an unnamed member has set aside a log that may be later than that of {@code source}.
   */
  void refuseLaterCorruptLog(GroupView.Responder source) {
    for (GroupView.Responder responder : view.getResponders()) {
      String description = describeLaterCorruptLog(responder, source);
      if (!description.isEmpty() && !lostMembers.contains(responder.name())) {
        throw new AdminException(
            "the best intact log of group %s, that of %s, ends at index %s.%s To recover without its later writes, pass --lost-member %s"
                .formatted(
                    view.group(),
                    source.name(),
                    source.report().lastPosition().index(),
                    description,
                    responder.name()));
      }
    }
  }

  /** Returns a sentence, after a space, for each corrupt log that may have later writes. */
  String describeLaterCorruptLogs(GroupView.Responder source) {
    return view.getResponders().stream()
        .map(responder -> describeLaterCorruptLog(responder, source))
        .collect(Collectors.joining());
  }

  private static String describeLaterCorruptLog(
      GroupView.Responder responder, GroupView.Responder source) {
    return streamCorruptLogs(responder)
        .map(log -> describeLaterCorruptLog(log, responder, source))
        .distinct()
        .collect(Collectors.joining());
  }

  private static String describeLaterCorruptLog(
      ProcessStatus.SetAsideLog log, GroupView.Responder responder, GroupView.Responder source) {
    LogPosition last = log.lastPosition();
    if (last != null && hasSameHistory(log, source)) {
      return last.isAfter(source.report().lastPosition())
          ? " %s has set corrupt data aside, with a later log up to index %s."
              .formatted(responder.name(), last.index())
          : "";
    }
    // The positions cannot be compared. A log that has admitted the member again is the later one.
    boolean isReadmitted = hasAdmitted(source, responder.name(), responder.report().generations());
    return responder.core().membership() == null || (hasSameHistory(log, source) && !isReadmitted)
        ? " %s has set corrupt data aside, which may have a later log.".formatted(responder.name())
        : "";
  }

  /**
   * Returns whether {@code generations} match {@code member}'s seat in the log of {@code source}.
   */
  static boolean hasAdmitted(
      GroupView.Responder source, MemberName member, List<GenerationId> generations) {
    Seat seat = Objects.requireNonNull(source.core().membership()).membership().findSeat(member);
    return seat != null && seat.isMatchedBy(generations);
  }

  private static Stream<ProcessStatus.SetAsideLog> streamCorruptLogs(
      GroupView.Responder responder) {
    return ProcessStatus.SetAsideLog.streamLogs(
        Objects.requireNonNull(responder.observation().status()).corruptLog());
  }

  private static boolean isLaterLog(ProcessStatus.SetAsideLog log, GroupView.Responder holder) {
    LogPosition last = log.lastPosition();
    return last != null
        && hasSameHistory(log, holder)
        && last.isAfter(holder.report().lastPosition());
  }

  private static boolean hasSameHistory(ProcessStatus.SetAsideLog log, GroupView.Responder source) {
    History history = source.report().history();
    return history != null && history.id().equals(log.historyId());
  }

  /** The obstacle of a shorter log may predate the start of {@code source}. */
  private List<RecoveryObstacle> listObstaclesOfBestLogs(GroupView.Responder source) {
    return view.getResponders().stream()
        .filter(responder -> responder.report().kind() == MemberKind.DATA)
        .filter(
            responder -> responder.report().lastPosition().equals(source.report().lastPosition()))
        .map(responder -> responder.core().obstacle())
        .filter(Objects::nonNull)
        .toList();
  }

  private boolean isMatching(Seat seat, GroupView.Responder source) {
    return !seat.isWitness()
        && view.getResponders().stream()
            .filter(responder -> responder.name().equals(seat.name()))
            .map(GroupView.Responder::report)
            .anyMatch(report ->
                (report.history() == null || report.history().equals(source.report().history()))
                    && seat.isMatchedBy(report.generations()));
  }

  private List<Observation> findUnnamed(Predicate<Observation> condition) {
    return view.streamPossibleLogHolders()
        .filter(observation -> !lostMembers.contains(observation.name()))
        .filter(condition)
        .toList();
  }

  private static String describeState(Observation observation) {
    ProcessStatus status = observation.status();
    return status == null
        ? String.valueOf(observation.failure())
        : (status.state() + " " + status.detail()).strip();
  }

  private static String formatNames(List<Observation> observations) {
    return StatusText.formatNames(observations.stream().map(Observation::name).toList());
  }
}

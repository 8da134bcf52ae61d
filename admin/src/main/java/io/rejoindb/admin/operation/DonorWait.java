package io.rejoindb.admin.operation;

import io.rejoindb.admin.protocol.ForeignVolume;
import io.rejoindb.admin.protocol.ProcessStatus;
import io.rejoindb.admin.status.GroupView;
import io.rejoindb.admin.status.Observation;
import io.rejoindb.admin.status.StatusText;
import io.rejoindb.consensus.model.ClusterId;
import io.rejoindb.consensus.model.GroupId;
import io.rejoindb.consensus.model.History;
import io.rejoindb.consensus.model.LogPosition;
import io.rejoindb.consensus.model.MemberName;
import io.rejoindb.consensus.model.RequiredLog;
import io.rejoindb.consensus.model.VolumeOffer;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Finds the witnesses, and the members of other groups, to which a volume of the recovered group is
 * or may be attached.
 */
final class DonorWait {
  private static final Set<ProcessStatus.State> STARTING_STATES =
      Set.of(
          ProcessStatus.State.STARTING,
          ProcessStatus.State.WAITING_FOR_LOCK,
          ProcessStatus.State.WAITING_FOR_PORT);

  private final ClusterId cluster;
  private final GroupId group;
  private final Set<MemberName> lostMembers;

  DonorWait(ClusterId cluster, GroupId group, Set<MemberName> lostMembers) {
    this.cluster = cluster;
    this.group = group;
    this.lostMembers = lostMembers;
  }

  /** Returns the wait that results from one round of answers. */
  Optional<String> findAwaitedDonors(List<GroupView> views) {
    List<MemberName> awaited =
        views.stream()
            .flatMap(view ->
                streamPossibleDonors(view).filter(observation -> isAwaited(view, observation)))
            .map(Observation::name)
            .filter(name -> !lostMembers.contains(name))
            .distinct()
            .toList();
    return awaited.isEmpty()
        ? Optional.empty()
        : Optional.of(
            "%s to show the attached volume, which may be one of group %s; start it, or pass --group %2$s and --lost-member if it has no such volume"
                .formatted(StatusText.formatNames(awaited), group));
  }

  /** {@link ForcedRecoveryCheck} waits for the data members of the recovered group. */
  private Stream<Observation> streamPossibleDonors(GroupView view) {
    return Stream.concat(
        view.group().equals(group) ? Stream.empty() : view.streamPossibleLogHolders(),
        view.layout().getWitnesses(view.group()).stream().map(view::getObservation));
  }

  /**
   * Returns the wait for a refused volume in {@code views} with a log that may be the best one, but
   * is not offered. Only the volume's owner can restore a corrupt or set-aside log.
   *
   * @param source null if no member has a log
   */
  Optional<String> findUnofferedLog(List<GroupView> views, GroupView.@Nullable Responder source) {
    return streamRefusingProcesses(views)
        .flatMap(status ->
            describeUnofferedLog(status, source).stream()
                .map(description ->
                    "%s (%s), which may have the best log of group %s; start its owner on it, or pass --group %3$s --lost-member %s to recover without it"
                        .formatted(description, status.detail(), group, status.name())))
        .findFirst();
  }

  /** Returns the logs that donors offer to the group. */
  Stream<RequiredLog> streamOfferedLogs(List<GroupView> views) {
    return streamRefusingProcesses(views)
        .flatMap(status ->
            findLogs(status).stream()
                .map(logs -> new RequiredLog(status.name(), logs.history(), logs.lastPosition())))
        .distinct();
  }

  /** Returns the unnamed processes whose refused volume may belong to the recovered group. */
  private Stream<ProcessStatus> streamRefusingProcesses(List<GroupView> views) {
    return views.stream()
        .flatMap(view -> view.observations().stream())
        .map(Observation::status)
        .filter(Objects::nonNull)
        .filter(status -> status.state() == ProcessStatus.State.REFUSED)
        .filter(status -> !lostMembers.contains(status.name()))
        .filter(status -> mayBelongToGroup(status.foreignVolume()));
  }

  private boolean mayBelongToGroup(@Nullable ForeignVolume volume) {
    return volume == null || (cluster.equals(volume.cluster()) && group.equals(volume.group()));
  }

  private static Optional<String> describeUnofferedLog(
      ProcessStatus status, GroupView.@Nullable Responder source) {
    if (streamOffers(status).findAny().isEmpty()) {
      return Optional.of("the volume that " + status.name() + " refuses and does not offer");
    }
    return findLogs(status)
        .filter(logs -> mayHaveLaterCorruptLog(status, logs, source))
        .map(_ -> "the volume with set-aside data that " + status.name() + " refuses");
  }

  private static boolean mayHaveLaterCorruptLog(
      ProcessStatus status, ForeignVolume.Logs logs, GroupView.@Nullable Responder source) {
    boolean isReadmitted =
        logs.admitted()
            || (source != null
                && streamOffers(status)
                    .anyMatch(offer ->
                        ForcedRecoveryCheck.hasAdmitted(
                            source, offer.owner(), logs.generations())));
    return ProcessStatus.SetAsideLog.streamLogs(logs.corruptLog())
        .filter(log -> log.lastPosition() != null || !isReadmitted)
        .anyMatch(log ->
            logs.history().ancestors().stream().noneMatch(id -> id.equals(log.historyId()))
                && !isCoveredBy(log, logs.history(), logs.lastPosition())
                && (source == null
                    || !isCoveredBy(
                        log, source.report().history(), source.report().lastPosition())));
  }

  private static boolean isCoveredBy(
      ProcessStatus.SetAsideLog log, @Nullable History history, LogPosition position) {
    LogPosition last = log.lastPosition();
    return history != null
        && history.id().equals(log.historyId())
        && last != null
        && !last.isAfter(position);
  }

  private static Optional<ForeignVolume.Logs> findLogs(ProcessStatus status) {
    return Optional.ofNullable(status.foreignVolume()).map(ForeignVolume::logs);
  }

  private static Stream<VolumeOffer> streamOffers(ProcessStatus status) {
    return status.cores().stream()
        .map(core -> core.status().report().offer())
        .filter(Objects::nonNull);
  }

  private boolean isAwaited(GroupView view, Observation observation) {
    ProcessStatus status = observation.status();
    if (status == null || status.state() == ProcessStatus.State.STOPPING) {
      return true;
    }
    List<VolumeOffer> offers =
        streamOffers(status)
            .filter(offer -> view.layout().parseGroup(offer.owner()).equals(Optional.of(group)))
            .toList();
    boolean isStarting =
        STARTING_STATES.contains(status.state()) && !view.showsOwnVolume(observation);
    return isStarting || offers.stream().anyMatch(offer -> !offer.verified());
  }
}

package io.rejoindb.admin.operation;

import io.rejoindb.admin.AdminClient;
import io.rejoindb.admin.AdminException;
import io.rejoindb.admin.Parallel;
import io.rejoindb.admin.protocol.AdminAction;
import io.rejoindb.admin.protocol.ProcessConfiguration;
import io.rejoindb.admin.protocol.ProcessStatus;
import io.rejoindb.admin.protocol.SlotUsageReport;
import io.rejoindb.admin.protocol.SlotUsageReport.MoveFormat;
import io.rejoindb.admin.status.GroupView;
import io.rejoindb.admin.status.Observation;
import io.rejoindb.admin.status.StatusText;
import io.rejoindb.config.ClusterLayout;
import io.rejoindb.config.SlotMove;
import io.rejoindb.config.SlotOwnership;
import io.rejoindb.config.SlotSet;
import io.rejoindb.consensus.model.GroupFormat;
import io.rejoindb.consensus.model.GroupId;
import java.util.Collection;
import java.util.List;
import java.util.Objects;
import java.util.Optional;

/** Makes sure that a forced recovery will not serve slots that have moved to another group. */
final class RecoverySourceCheck {
  private RecoverySourceCheck() {}

  /** Returns the wait for a replica whose log's format {@link #prepareSource} needs. */
  static Optional<String> findAwaitedFormat(
      AdminClient client, Observation source, List<GroupId> recoveredGroups) {
    MoveFormat sourceFormat = fetchMoveFormat(client, source);
    Optional<Observation> awaited =
        switch (sourceFormat) {
          case PRESENT -> Optional.empty();
          case UNKNOWN -> Optional.of(source);
          case ABSENT ->
              client.observeGroups(recoveredGroups).stream()
                  .filter(view -> view.findLeader().isEmpty())
                  .flatMap(view -> listRunningReplicas(view).stream())
                  .filter(replica -> fetchMoveFormat(client, replica) == MoveFormat.UNKNOWN)
                  .findFirst();
        };
    return awaited.map(replica -> replica.name() + " to report the format of its log");
  }

  /**
   * Tells the members of {@code view} which groups must confirm its slots, since their own files
   * may be outdated.
   *
   * @param source the member whose log the new history will continue
   * @param recoveredGroups all groups that the command recovers
   * @throws AdminException if {@code source} might serve moved slots
   */
  static void prepareSource(
      AdminClient client, GroupView view, Observation source, Collection<GroupId> recoveredGroups) {
    if (fetchMoveFormat(client, source) != MoveFormat.PRESENT) {
      checkOtherGroups(client, view.group(), source, recoveredGroups);
    }
    List<Observation> replicas = listRunningReplicas(view);
    ClusterLayout layout = client.getConfig().getLayout();
    int groupIdLimit = Math.max(layout.getGroupIdLimit(), fetchGroupIdLimit(client, replicas));
    if (groupIdLimit == layout.initialGroupCount()) {
      return;
    }
    AdminAction announcement = new AdminAction.AnnounceGroups(groupIdLimit);
    replicas.stream()
        .filter(replica -> !replica.equals(source))
        .forEach(replica -> client.send(replica, view.group(), announcement));
    if (!client.send(source, view.group(), announcement).accepted()
        && fetchGroupIdLimit(client, List.of(source)) < groupIdLimit) {
      throw new AdminException(
          "%s has the best log of group %s, but does not know group %d; update its group-changes file"
              .formatted(source.name(), view.group(), groupIdLimit - 1));
    }
  }

  /** A log from before format 4 confirms nothing, so the other groups must rule out a move. */
  private static void checkOtherGroups(
      AdminClient client, GroupId group, Observation source, Collection<GroupId> recoveredGroups) {
    ClusterLayout layout = client.getConfig().getLayout();
    SlotSet initialSlots = new SlotSet(layout.getInitialSlots(group));
    List<GroupView> otherGroups =
        client.observeGroups(
            layout.getGroups().stream().filter(other -> !other.equals(group)).toList());
    boolean hasMoved =
        otherGroups.stream()
            .flatMap(view -> view.observations().stream())
            .flatMap(observation ->
                Optional.ofNullable(observation.status()).map(ProcessStatus::slots).stream())
            .anyMatch(report -> mayHaveReceivedSlots(report.ownership(), initialSlots));
    if (hasMoved) {
      throw new AdminException(
          "the best log of group %s, that of %s, is older than format %s, and slots of the group have moved since; restore a backup, or give its slots to another group with claim-slots"
              .formatted(group, source.name(), GroupFormat.SLOT_TAGS));
    }
    List<GroupId> silentGroups =
        otherGroups.stream()
            .filter(view -> view.findCurrentOwnership().isEmpty())
            .filter(view -> !hasLostItsMoves(client, view, recoveredGroups))
            .map(GroupView::group)
            .toList();
    if (!silentGroups.isEmpty()) {
      throw new AdminException(
          "the best log of group %s is older than format %s, so only the other groups know whether its slots have moved; group %s needs a leader first. Recover groups with such logs in one command, and start all replicas of a group without a log on empty volumes"
              .formatted(group, GroupFormat.SLOT_TAGS, StatusText.formatNames(silentGroups)));
    }
    int groupIdLimit =
        fetchGroupIdLimit(
            client,
            otherGroups.stream().flatMap(view -> listRunningReplicas(view).stream()).toList());
    if (groupIdLimit > layout.getGroupIdLimit()) {
      throw client.getConfig().createOutdatedError(new GroupId(groupIdLimit - 1));
    }
  }

  /**
   * Returns whether the administrator has given up every log of the group that could have a move.
   */
  private static boolean hasLostItsMoves(
      AdminClient client, GroupView view, Collection<GroupId> recoveredGroups) {
    List<Observation> replicas = listRunningReplicas(view);
    List<Observation> logHolders =
        replicas.stream()
            .filter(replica -> replica.findCore(view.group()).orElseThrow().membership() != null)
            .toList();
    return logHolders.isEmpty()
        ? replicas.size() == view.layout().groupSize()
        : recoveredGroups.contains(view.group())
            && 2 * replicas.size() > view.layout().groupSize()
            && logHolders.stream()
                .allMatch(holder -> fetchMoveFormat(client, holder) == MoveFormat.ABSENT);
  }

  /** A complete import counts, because its release may be among the lost entries. */
  private static boolean mayHaveReceivedSlots(SlotOwnership ownership, SlotSet slots) {
    return ownership.getHighestEpoch(slots) > 0
        || ownership.listMoves(slots).stream().anyMatch(move -> move.step() == SlotMove.Step.READY);
  }

  /** A rebuilt store applies nothing without a leader, so its format is only a lower bound. */
  private static MoveFormat fetchMoveFormat(AdminClient client, Observation replica) {
    if (allowsMoves(replica.findConfiguration().map(ProcessConfiguration::activeFormat))) {
      return MoveFormat.PRESENT;
    }
    if (!allowsMoves(replica.findSupportedFormat())) {
      return MoveFormat.ABSENT;
    }
    // An earlier build omits the field, and never rebuilds a store.
    return client
        .fetchSlotUsage(replica, false)
        .map(report -> Objects.requireNonNullElse(report.moveFormat(), MoveFormat.ABSENT))
        .orElse(MoveFormat.UNKNOWN);
  }

  private static boolean allowsMoves(Optional<GroupFormat> format) {
    return format.orElse(GroupFormat.INITIAL).isAtLeast(GroupFormat.SLOT_TAGS);
  }

  private static List<Observation> listRunningReplicas(GroupView view) {
    return view.findDataObservations(replica -> replica.findCore(view.group()).isPresent());
  }

  private static int fetchGroupIdLimit(AdminClient client, List<Observation> replicas) {
    return Parallel.map(replicas, replica -> client.fetchSlotUsage(replica, false)).stream()
        .flatMap(Optional::stream)
        .mapToInt(SlotUsageReport::groupIdLimit)
        .max()
        .orElse(0);
  }
}

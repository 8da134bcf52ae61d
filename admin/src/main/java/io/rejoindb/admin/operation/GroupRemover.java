package io.rejoindb.admin.operation;

import io.rejoindb.admin.AdminClient;
import io.rejoindb.admin.AdminException;
import io.rejoindb.admin.Poller;
import io.rejoindb.admin.protocol.AdminAction;
import io.rejoindb.admin.slots.OwnershipSurvey;
import io.rejoindb.admin.status.GroupView;
import io.rejoindb.admin.status.Observation;
import io.rejoindb.admin.status.StatusText;
import io.rejoindb.config.ClusterConfig;
import io.rejoindb.config.GroupBatch;
import io.rejoindb.config.SlotMove;
import io.rejoindb.config.SlotSet;
import io.rejoindb.config.TextFiles;
import io.rejoindb.consensus.model.GroupId;
import io.rejoindb.consensus.model.MemberName;
import io.rejoindb.consensus.model.Seat;
import io.rejoindb.consensus.status.RequestResult;
import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/** {@code remove-group}: takes a group that owns nothing out of the configuration. */
public final class GroupRemover {
  private GroupRemover() {}

  /** Removes {@code group}, and returns the processes that no longer have a group. */
  public static List<MemberName> removeGroup(AdminClient client, GroupId group, Poller poller)
      throws IOException {
    ClusterConfig config = client.getConfig();
    OwnershipSurvey survey =
        OwnershipSurvey.waitUntil(client, current -> findObstacle(client, current, group), poller);
    survey.checkLayoutIsCurrent(client);
    if (survey.hasLeader(group) && !survey.getOwnership(group).getOwnedSlots().isEmpty()) {
      throw new AdminException(
          "group %s owns slots %s; first run rebalance --empty-group %s"
              .formatted(group, survey.getOwnership(group).getOwnedSlots(), group));
    }
    for (GroupId other : survey.getGroups()) {
      if (survey.getOwnership(other).needsConfirmation()) {
        throw new AdminException(
            "group %s has yet to confirm its slots; see status".formatted(other));
      }
      for (SlotMove move : survey.getOwnership(other).moves()) {
        if (other.equals(group) || move.peer().equals(group)) {
          throw new AdminException(
              "group %s takes part in the unfinished move of slots %s"
                  .formatted(group, move.slots()));
        }
      }
    }
    // The groups were asked at different moments, in between which a whole move could have run.
    Optional<String> missingOwner = survey.describeMissingOwners(SlotSet.ALL);
    if (missingOwner.isPresent()) {
      throw new AdminException(
          "the cluster lacks "
              + missingOwner.get()
              + "; if their group is gone for good, see claim-slots");
    }
    List<MemberName> names = listProcesses(client.observeGroup(group));
    if (survey.hasLeader(group)) {
      // The retirement cannot be undone.
      TextFiles.checkReplaceable(config.getGroupChangesFile());
      // A move may have started since the survey.
      RequestResult result =
          client.send(survey.getLeader(group), group, new AdminAction.RetireGroup());
      if (!result.accepted()) {
        throw new AdminException("group %s was not removed: %s".formatted(group, result.detail()));
      }
    }
    try {
      config.updateLayout(layout -> layout.isRemoved(group) ? layout : layout.withoutGroup(group));
    } catch (IOException e) {
      if (!survey.hasLeader(group)) {
        throw e;
      }
      throw new AdminException(
          "group %s now refuses all slots, but %s was not written (%s); run remove-group again"
              .formatted(group, config.getGroupChangesFile(), e),
          e);
    }
    List<MemberName> remainingNames = config.readCurrentLayout().getAllProcesses();
    return names.stream().filter(name -> !remainingNames.contains(name)).toList();
  }

  /** Only a membership shows which names {@code replace-member} has retired. Some may still run. */
  private static List<MemberName> listProcesses(GroupView view) {
    boolean hasMembership = view.findMembership().isPresent();
    return Stream.concat(
            view.getSeats().stream().map(Seat::name),
            view.observations().stream()
                .filter(observation -> !hasMembership || observation.status() != null)
                .map(Observation::name))
        .distinct()
        .toList();
  }

  /**
   * A lost {@code group} needs no leader, nor does one of an incomplete addition: they own nothing
   * if the others own every slot. While a replica with a log runs, they could still receive slots.
   */
  private static Optional<String> findObstacle(
      AdminClient client, OwnershipSurvey survey, GroupId group) {
    List<GroupId> pendingGroups =
        GroupAdder.findPendingBatch(client.getConfig())
            .map(GroupBatch::getGroups)
            .orElse(List.of());
    List<GroupId> awaitedGroups =
        client.getConfig().getLayout().getGroups().stream()
            .filter(other -> !survey.hasLeader(other) && !other.equals(group))
            .filter(other -> !pendingGroups.contains(other) || hasRunningLog(survey, other))
            .toList();
    if (!awaitedGroups.isEmpty()) {
      return Optional.of("a leader in group " + StatusText.formatNames(awaitedGroups));
    }
    return !survey.hasLeader(group) && hasRunningLog(survey, group)
        ? Optional.of("a leader in group %s, or the stop of all its replicas".formatted(group))
        : Optional.empty();
  }

  private static boolean hasRunningLog(OwnershipSurvey survey, GroupId group) {
    return survey.getReplicas(group).stream()
        .flatMap(replica -> replica.findCore(group).stream())
        .anyMatch(core -> core.report().history() != null);
  }
}

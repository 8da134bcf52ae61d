package io.rejoindb.admin.operation;

import io.rejoindb.admin.AdminClient;
import io.rejoindb.admin.AdminException;
import io.rejoindb.admin.Poller;
import io.rejoindb.admin.bootstrap.BootstrapFile;
import io.rejoindb.admin.slots.OwnershipSurvey;
import io.rejoindb.admin.slots.SlotAssigner;
import io.rejoindb.admin.status.GroupView;
import io.rejoindb.admin.status.Observation;
import io.rejoindb.config.ClusterConfig;
import io.rejoindb.config.SlotOwnership;
import io.rejoindb.config.TextFiles;
import io.rejoindb.consensus.model.GroupId;
import io.rejoindb.consensus.model.MemberName;
import io.rejoindb.consensus.model.Seat;
import java.io.IOException;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/** {@code remove-group}: takes a group that owns nothing out of the configuration. */
public final class GroupRemover {
  private GroupRemover() {}

  /** Removes {@code group}, and returns the processes that no longer have a group. */
  public static List<MemberName> removeGroup(AdminClient client, GroupId group, Poller poller)
      throws IOException {
    ClusterConfig config = client.getConfig();
    OwnershipSurvey survey = OwnershipSurvey.surveyGroups(client, config.getLayout().getGroups());
    boolean isPending =
        BootstrapFile.findPendingBatch(config)
            .filter(batch -> batch.getGroups().contains(group))
            .filter(batch -> survey.hasCompleteLogsBefore(batch, config.getLayout()))
            .filter(batch -> !survey.namesAnyGroupOf(batch))
            .isPresent();
    List<MemberName> names = listProcesses(client.observeGroup(group));
    checkGroupIsEmpty(survey, group);
    // The removal from the logs cannot be undone.
    TextFiles.checkReplaceable(config.getGroupChangesFile());
    // No ballot has added a group that is yet to be created.
    if (!isPending
        && SlotAssigner.assignSlots(client, List.of(group), Set.of(), poller)
            .groups()
            .contains(group)) {
      throw new AdminException(
          "group %s has received slots; first run rebalance --empty-group %1$s".formatted(group));
    }
    try {
      config.updateLayout(layout -> layout.isRemoved(group) ? layout : layout.withoutGroup(group));
    } catch (IOException e) {
      throw new AdminException(
          "group %s gets no slots any more, but %s was not written (%s); run remove-group again"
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

  /** Spares the running moves a ballot that would remove nothing. The ballot checks again. */
  private static void checkGroupIsEmpty(OwnershipSurvey survey, GroupId group) {
    if (!survey.hasLeader(group)) {
      return;
    }
    SlotOwnership own = survey.getOwnership(group);
    if (!own.getConfirmedSlots().isEmpty()) {
      throw new AdminException(
          "group %s owns slots %s; first run rebalance --empty-group %1$s"
              .formatted(group, own.getOwnedSlots()));
    }
    if (own.canMoveSlots() && !own.moves().isEmpty()) {
      throw new AdminException(
          "group %s takes part in the unfinished move of slots %s"
              .formatted(group, own.moves().getFirst().slots()));
    }
  }
}

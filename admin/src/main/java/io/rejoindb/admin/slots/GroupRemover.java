package io.rejoindb.admin.slots;

import io.rejoindb.admin.AdminClient;
import io.rejoindb.admin.AdminException;
import io.rejoindb.admin.Poller;
import io.rejoindb.config.ClusterConfig;
import io.rejoindb.config.SlotMove;
import io.rejoindb.config.SlotSet;
import io.rejoindb.consensus.model.GroupId;
import java.io.IOException;
import java.util.Optional;

/** {@code remove-group}: takes a group that owns nothing out of the configuration. */
public final class GroupRemover {
  private GroupRemover() {}

  public static void removeGroup(AdminClient client, GroupId group, Poller poller)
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
    config.writeLayout(config.readCurrentLayout().withoutGroup(group));
  }

  /** A lost group needs no leader: it owns nothing if the others own every slot. */
  private static Optional<String> findObstacle(
      AdminClient client, OwnershipSurvey survey, GroupId group) {
    return client.getConfig().getLayout().getGroups().stream()
            .allMatch(other -> other.equals(group) || survey.hasLeader(other))
        ? Optional.empty()
        : survey.describeMissingLeaders();
  }
}

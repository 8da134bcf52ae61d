package io.rejoindb.admin.slots;

import io.rejoindb.admin.AdminClient;
import io.rejoindb.admin.AdminException;
import io.rejoindb.admin.Poller;
import io.rejoindb.config.ClusterConfig;
import io.rejoindb.config.SlotMove;
import io.rejoindb.config.SlotOwnership;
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
    OwnershipSurvey survey = OwnershipSurvey.waitForAllGroups(client, poller);
    survey.checkLayoutIsCurrent(client);
    SlotOwnership ownership = survey.getOwnership(group);
    if (!ownership.getOwnedSlots().isEmpty()) {
      throw new AdminException(
          "group %s owns slots %s; first run rebalance --empty-group %s"
              .formatted(group, ownership.getOwnedSlots(), group));
    }
    for (GroupId other : survey.getGroups()) {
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
      throw new AdminException("the cluster lacks " + missingOwner.get());
    }
    config.writeLayout(config.readCurrentLayout().withoutGroup(group));
  }
}

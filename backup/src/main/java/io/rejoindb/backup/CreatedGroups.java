package io.rejoindb.backup;

import io.rejoindb.admin.AdminClient;
import io.rejoindb.config.ClusterLayout;
import io.rejoindb.config.GroupChanges;
import io.rejoindb.consensus.model.GroupId;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Tells the groups that exist from those that {@code add-groups} has only configured so far. */
final class CreatedGroups {
  private CreatedGroups() {}

  /**
   * Returns the configured layout, without its last addition if no process and no {@code previous}
   * backup shows a log of those groups. They may only be stopped, so the caller must check that the
   * others own every slot.
   */
  static ClusterLayout findLayout(AdminClient admin, @Nullable BackupManifest previous) {
    ClusterLayout layout = admin.getConfig().getLayout();
    List<Integer> additionSizes = layout.changes().additionSizes();
    List<GroupId> lastGroups = layout.getBatches().getLast().getGroups();
    if (additionSizes.isEmpty()
        || lastGroups.stream().anyMatch(layout::isRemoved)
        || (previous != null && previous.layout().getGroupIdLimit() >= layout.getGroupIdLimit())
        || admin.observeGroups(lastGroups).stream()
            .flatMap(view -> view.getResponders().stream())
            .anyMatch(responder -> responder.report().history() != null)) {
      return layout;
    }
    return layout.withChanges(
        new GroupChanges(
            additionSizes.subList(0, additionSizes.size() - 1), layout.changes().removedGroups()));
  }
}

package io.rejoindb.config;

import io.rejoindb.consensus.model.GroupId;
import java.time.Duration;
import java.util.List;

/**
 * The settings on which a group's answers depend. They are part of its replicated state.
 *
 * @param dimensions those with which the cluster was created
 */
public record GroupSettings(
    ClusterDimensions dimensions, List<SlotRange> ownedSlots, long tokenWindowMillis) {
  public GroupSettings {
    ownedSlots = List.copyOf(ownedSlots);
  }

  /** Returns the settings that {@code config} gives {@code group}. */
  public static GroupSettings fromConfig(ClusterConfig config, GroupId group) {
    ClusterLayout layout = config.getLayout();
    return new GroupSettings(
        layout.getDimensions(),
        layout.getInitialSlots(group),
        config.get(Settings.TOKEN_WINDOW).toMillis());
  }

  public GroupSettings withTokenWindowMillis(long millis) {
    return new GroupSettings(dimensions, ownedSlots, millis);
  }

  /** Returns the settings of a cluster's only group, which has three members. */
  public static GroupSettings createStandalone(Duration tokenWindow) {
    return new GroupSettings(
        new ClusterDimensions(1, 3, 0),
        List.of(new SlotRange(0, ClusterLayout.SLOT_COUNT - 1)),
        tokenWindow.toMillis());
  }
}

package io.rejoindb.records.keyspace;

import io.rejoindb.config.GroupSettings;
import io.rejoindb.consensus.model.GroupFormat;
import io.rejoindb.store.overlay.RowOverlay;
import io.rejoindb.store.state.GroupState;
import java.util.Objects;

/** Changes a group's format and settings, and migrates the rows of an earlier format. */
public final class GroupStateWriter {
  private final KeyspaceWriter keyspace;
  private final RowOverlay overlay;
  private GroupState groupState;
  private boolean isMigrating;

  GroupStateWriter(KeyspaceWriter keyspace) {
    this.keyspace = keyspace;
    overlay = keyspace.overlay;
    groupState = GroupState.read(overlay);
    keyspace.getTokens().applySettings(groupState.settings());
  }

  void startSession() {
    isMigrating = LegacyFormat.isMigrating(overlay);
  }

  GroupFormat getFormat() {
    return groupState.format();
  }

  /**
   * Raises a new group, or one that a release before 0.2.0 has written, to the earliest format that
   * this build writes. It must precede the session's first command.
   *
   * @param configuredSettings become the group's settings if it has none
   */
  public void raiseEarlierFormat(GroupSettings configuredSettings) {
    if (!getFormat().isAtLeast(GroupFormat.EARLIEST_WRITTEN)) {
      updateGroupState(
          new GroupState(
              GroupFormat.EARLIEST_WRITTEN,
              Objects.requireNonNullElse(groupState.settings(), configuredSettings)));
    }
  }

  /** Changes the group's format and settings. The open entry must have no command yet. */
  public void updateGroupState(GroupState requested) {
    keyspace.getForks().recordChangeOfAllSlots();
    if (!getFormat().isAtLeast(GroupFormat.SLOT_TAGS) && LegacyFormat.hasUntaggedChunk(overlay)) {
      LegacyFormat.startMigration(overlay);
      isMigrating = true;
    }
    groupState = groupState.writeUpdate(requested, overlay);

    keyspace.getTokens().applySettings(groupState.settings());
  }

  /** Returns whether rows of an earlier format may be left for {@link #advanceMigration}. */
  public boolean isMigrating() {
    return isMigrating;
  }

  /** Takes a bounded step of the migration, as a request. It may be repeated after a rollback. */
  public void advanceMigration() {
    isMigrating = LegacyFormat.advanceMigration(overlay);
  }
}

package io.rejoindb.backup.archiver;

import static java.util.Objects.requireNonNull;

import io.rejoindb.admin.AdminException;
import io.rejoindb.backup.plan.ListedGroups;
import io.rejoindb.config.ClusterLayout;
import io.rejoindb.consensus.model.GroupId;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentSkipListMap;
import org.jspecify.annotations.Nullable;

/**
 * Decides which groups are archived, and when the archive needs a new backup. Its host calls {@link
 * #refreshGroups} every {@link #POLL_INTERVAL}, drives each {@link GroupArchiver}, and takes the
 * backups. It may do each of these, {@link #verifyFiles} and {@link #reportLag} on its own thread.
 */
public final class ArchiveSupervisor {
  public static final Duration POLL_INTERVAL = Duration.ofMillis(500);

  private final ArchiverContext context;
  private final ArchiveCoverage coverage;
  private final LatestBackup latestBackup;
  private final Map<GroupId, GroupArchiver> archivers = new ConcurrentSkipListMap<>();
  private volatile @Nullable ClusterLayout layout;

  public ArchiveSupervisor(ArchiverContext context) {
    this.context = context;
    coverage = new ArchiveCoverage(context.repository().getDirectory(), context.nanoClock());
    latestBackup = new LatestBackup(context, coverage);
  }

  /**
   * Reads the latest backup, and returns the archivers of the groups that are new in {@code
   * configured}, that backup or the archived logs.
   */
  public List<GroupArchiver> refreshGroups(ClusterLayout configured) throws IOException {
    latestBackup.refreshManifest();
    ClusterLayout current =
        ListedGroups.resolveLayout(
            configured, configured.getGroupIdLimit(), coverage.getOwnershipByGroup().entrySet());
    layout = current;
    latestBackup.checkRemovals(current.changes().removedGroups());
    archivers.values().stream()
        .filter(archiver -> current.isRemoved(archiver.getGroup()))
        .forEach(GroupArchiver::recordRemoval);
    List<GroupArchiver> addedArchivers = new ArrayList<>();
    for (GroupId group : current.getGroups()) {
      if (!archivers.containsKey(group)) {
        addedArchivers.add(new GroupArchiver(context, group, coverage, latestBackup));
        archivers.put(group, addedArchivers.getLast());
      }
    }
    return addedArchivers;
  }

  /** Returns the archived groups, as of the last {@link #refreshGroups}. */
  public ClusterLayout getLayout() {
    return requireNonNull(layout);
  }

  /**
   * Returns whether a group's archive continues no backup. It first lets every archive start, since
   * one that starts after a backup may not continue it.
   */
  public boolean needsBackup() {
    return archivers.values().stream().allMatch(GroupArchiver::hasPolled)
        && archivers.values().stream().anyMatch(GroupArchiver::needsBackup);
  }

  /** Reads the files that a restore of the present time needs, and replaces damaged ones. */
  public void verifyFiles() {
    latestBackup.verifyHashes();
    for (GroupArchiver archiver : archivers.values()) {
      try {
        archiver.verifyFiles();
      } catch (AdminException | IOException damage) {
        context.progress().accept("Starting a new segment, because " + damage.getMessage());
      }
    }
  }

  /** Withdraws the state {@code current} of the groups whose requests or writes hang. */
  public void reportLag() {
    archivers.values().forEach(GroupArchiver::reportLag);
  }
}

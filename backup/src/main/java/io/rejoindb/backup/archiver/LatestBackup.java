package io.rejoindb.backup.archiver;

import io.rejoindb.admin.AdminException;
import io.rejoindb.backup.repository.BackupManifest;
import io.rejoindb.backup.repository.BackupManifest.GroupBackup;
import io.rejoindb.backup.repository.BackupRepository;
import io.rejoindb.consensus.model.GroupId;
import java.io.IOException;
import java.time.Duration;
import java.util.HashSet;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Tracks the backup that the archive must continue, and whether it is damaged. Thread-safe. */
final class LatestBackup {
  /** How often the manifest, which can have megabytes, is checked for damage. */
  private static final Duration MANIFEST_CHECK_INTERVAL = Duration.ofSeconds(5);

  /** A backup that is dated further ahead is replaced, because no time before that selects it. */
  private static final Duration MAX_CLOCK_SKEW = Duration.ofMinutes(1);

  private record NamedBackup(String name, BackupManifest manifest) {}

  private interface GroupCheck {
    void verifyGroup(String backupName, GroupBackup group) throws IOException;
  }

  private final ArchiverContext context;
  private final ArchiveCoverage coverage;
  private volatile @Nullable NamedBackup backup;
  private volatile @Nullable BackupManifest unusableManifest;
  private volatile boolean isFirstPassPending = true;
  private final Set<GroupId> handledRemovals = new HashSet<>();
  private String readName = "";
  private long readNanos;

  LatestBackup(ArchiverContext context, ArchiveCoverage coverage) {
    this.context = context;
    this.coverage = coverage;
  }

  /** Reads the latest manifest, unless it has done so recently. One thread calls this. */
  void refreshManifest() throws IOException {
    BackupRepository repository = context.repository();
    String name = repository.findLatestName().orElse("");
    long nowNanos = context.nanoClock().getAsLong();
    boolean isKnown = name.equals(readName);
    if (isKnown && nowNanos - readNanos <= MANIFEST_CHECK_INTERVAL.toNanos()) {
      return;
    }
    readName = name;
    readNanos = nowNanos;
    NamedBackup previous = backup;
    Consumer<String> onDamage = isKnown && previous == null ? _ -> {} : this::reportReplacement;
    BackupManifest manifest = name.isEmpty() ? null : repository.tryReadManifest(name, onDamage);
    NamedBackup current = manifest == null ? null : new NamedBackup(name, manifest);
    if (current == null || !current.equals(previous)) {
      repository.checkCluster(context.clusterId());
      if (manifest != null) {
        coverage.recordBackup(manifest);
      }
      backup = current;
    }
    verifyGroups(repository::verifyFileSizes);
  }

  /** Returns the manifest, also of a backup that must be replaced, or null. */
  @Nullable BackupManifest findManifest() {
    NamedBackup current = backup;
    return current == null ? null : current.manifest();
  }

  /** Returns null if no archive can continue the latest backup. */
  @Nullable BackupManifest findUsableManifest() {
    BackupManifest manifest = findManifest();
    return manifest == null
            || manifest.equals(unusableManifest)
            || manifest.startedAt().isAfter(context.wallClock().instant().plus(MAX_CLOCK_SKEW))
            || manifest.findUsableTime().isEmpty()
        ? null
        : manifest;
  }

  /** Gives up a backup from before a removal, since the group's release may not be archived. */
  void checkRemovals(Set<GroupId> removedGroups) {
    BackupManifest manifest = findManifest();
    if (manifest == null) {
      return;
    }
    for (GroupId group : removedGroups) {
      // A backup omits a cancelled addition, so another one would lack that removal too.
      if (!manifest.layout().isRemoved(group)
          && (group.value() < manifest.layout().getGroupIdLimit() || handledRemovals.add(group))) {
        unusableManifest = manifest;
      }
    }
  }

  /** Returns whether the backup that existed at the start has not been hashed yet. */
  boolean isFirstPassPending() {
    return isFirstPassPending;
  }

  /** Reads every file of the backup. */
  void verifyHashes() {
    verifyGroups(context.repository()::verifyGroup);
    isFirstPassPending = false;
  }

  private void verifyGroups(GroupCheck check) {
    NamedBackup current = backup;
    if (current == null || current.manifest().equals(unusableManifest)) {
      return;
    }
    try {
      for (GroupBackup group : current.manifest().groups()) {
        check.verifyGroup(current.name(), group);
      }
    } catch (AdminException | IOException damage) {
      reportDamage(current, damage);
    }
  }

  private synchronized void reportDamage(NamedBackup damaged, Exception damage) {
    if (damaged.equals(backup) && !damaged.manifest().equals(unusableManifest)) {
      unusableManifest = damaged.manifest();
      reportReplacement(String.valueOf(damage.getMessage()));
    }
  }

  private void reportReplacement(String cause) {
    context.progress().accept("Taking a backup, because " + cause);
  }
}

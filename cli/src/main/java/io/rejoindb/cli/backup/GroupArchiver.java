package io.rejoindb.cli.backup;

import static java.util.Objects.requireNonNull;

import io.rejoindb.cli.backup.BackupManifest.GroupBackup;
import io.rejoindb.config.ClusterLayout;
import io.rejoindb.config.SlotSet;
import io.rejoindb.consensus.clock.AgreedTime;
import io.rejoindb.consensus.model.GroupId;
import io.rejoindb.server.volume.ArchiveReply;
import io.rejoindb.server.volume.ArchiveRequest;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Follows one group's log. After a gap it continues at the log's end at once, because the log may
 * not outlast the backup that must follow.
 */
final class GroupArchiver {
  /** Below the time for which a leader keeps entries in memory for its readers. */
  static final Duration MAX_POLL_DELAY = Duration.ofMillis(500);

  /**
   * Likewise below the size. A busy group is polled sooner, so that its leader need not read its
   * disk.
   */
  private static final long POLL_BYTES = 1 << 20;

  private static final Duration AGREED_TIME_POLL_DELAY = Duration.ofMillis(50);
  static final Duration MAX_CURRENT_LAG = Duration.ofSeconds(10);

  private final Path backups;
  private final GroupId group;
  private final ArchiveCoverage coverage;
  private final Consumer<String> progress;
  private volatile @Nullable ArchiveWriter writer;

  /** The latest backup when the group's clock was last set back. Its time may be wrong. */
  private volatile @Nullable GroupBackup outdatedBackup;

  /** The latest backup whose time the group's clock has reached, which {@code --time} selects. */
  private @Nullable GroupBackup usableBackup;

  private String reportedState = "";
  private long caughtUpNanos = System.nanoTime();
  private long bytesSinceCaughtUp;

  GroupArchiver(Path backups, GroupId group, ArchiveCoverage coverage, Consumer<String> progress) {
    this.coverage = coverage;
    this.backups = backups;
    this.group = group;
    this.progress = progress;
  }

  /** Returns whether a leader has answered. Thread-safe. */
  boolean hasStarted() {
    return writer != null;
  }

  /** Returns this group's part of {@code manifest}, if an archive can continue it. Thread-safe. */
  @Nullable GroupBackup findBackup(@Nullable BackupManifest manifest) {
    return manifest == null
        ? null
        : manifest.findGroup(group).filter(backup -> backup.ownership() != null).orElse(null);
  }

  /** Thread-safe. */
  boolean continuesBackup(@Nullable GroupBackup backup) {
    ArchiveWriter current = writer;
    return current != null
        && current.continuesBackup(backup)
        && !Objects.equals(backup, outdatedBackup);
  }

  /**
   * Archives one reply, and returns the delay before the next request, which may be negative.
   *
   * @param manifest that of the latest backup, or null if no archive can continue it
   */
  Duration archiveReply(LogClient log, ClusterLayout layout, @Nullable BackupManifest manifest)
      throws IOException {
    GroupBackup latestBackup = findBackup(manifest);
    ArchiveWriter current = writer;
    ArchiveRequest request = current == null ? ArchiveRequest.PROBE : current.createNextRequest();
    long requestNanos = System.nanoTime();
    ArchiveReply reply = log.fetchReply(request);
    if (reply == null) {
      reportState("waiting for a leader");
      return MAX_POLL_DELAY;
    }
    if (reply.logEnd() != null) {
      return replaceWriter(request, reply.logEnd(), latestBackup);
    }
    long coveredMillis = resolveClockDisagreement(reply.coveredMillis(), requestNanos);
    bytesSinceCaughtUp +=
        requireNonNull(current)
            .appendReply(new ArchiveReply(null, reply.entries(), coveredMillis, null));
    current.reportOwnership(coverage);
    if (current.isClockSetBack()) {
      outdatedBackup = latestBackup;
      reportState("GAP: its clock was set back");
    }
    if (coveredMillis == 0) {
      if (System.nanoTime() - caughtUpNanos > MAX_CURRENT_LAG.toNanos()) {
        reportState("behind");
      }
      return reply.entries().isEmpty() ? AGREED_TIME_POLL_DELAY : Duration.ZERO;
    }
    coverage.recordCaughtUp(group, requestNanos);
    reportState(
        coveredMillis < 0
            ? "GAP: its members' clocks disagree"
            : current
                .listRecipients()
                .filter(recipient -> recipient.value() >= layout.getGroupIdLimit())
                .map("its slots have moved to group %s, which group-changes lacks"::formatted)
                .findFirst()
                .orElseGet(() -> describeBackup(manifest, layout, coveredMillis)));
    long nowNanos = System.nanoTime();
    // The time that a request takes counts toward the next interval.
    Duration delay =
        Duration.ofNanos(nowNanos - caughtUpNanos)
            .multipliedBy(POLL_BYTES)
            .dividedBy(bytesSinceCaughtUp)
            .minusNanos(nowNanos - requestNanos);
    caughtUpNanos = nowNanos;
    bytesSinceCaughtUp = 0;
    return delay.compareTo(MAX_POLL_DELAY) < 0 ? delay : MAX_POLL_DELAY;
  }

  private String describeBackup(
      @Nullable BackupManifest manifest, ClusterLayout layout, long coveredMillis) {
    if (manifest != null && manifest.layout().getGroupIdLimit() > layout.getGroupIdLimit()) {
      for (GroupId backedUpGroup : manifest.layout().getGroups()) {
        if (backedUpGroup.value() >= layout.getGroupIdLimit()) {
          return "the backup has group %s, which group-changes lacks".formatted(backedUpGroup);
        }
      }
    }
    GroupBackup latestBackup = findBackup(manifest);
    if (latestBackup == null || !continuesBackup(latestBackup)) {
      usableBackup = null;
      return "waiting for a backup";
    }
    if (latestBackup.timeMillis() <= coveredMillis + AgreedTime.TOLERANCE_MILLIS) {
      usableBackup = latestBackup;
    }
    return continuesBackup(usableBackup)
        ? describeCoverage()
        : "waiting for its clock to reach the time of the backup, "
            + Instant.ofEpochMilli(latestBackup.timeMillis());
  }

  /** Returns the reported state while the slots may only be changing their owner. */
  private String describeCoverage() {
    if (coverage.isExact()) {
      return "current";
    }
    SlotSet gapSlots = coverage.findGapSlots();
    return gapSlots.isEmpty()
        ? reportedState
        : "GAP: slots %s have no single owner".formatted(gapSlots);
  }

  /**
   * Accepts the time of a group whose clocks disagree if this machine's clock confirms it.
   * Otherwise a member that is down and a clock that is ahead would make every time ambiguous.
   */
  private static long resolveClockDisagreement(long coveredMillis, long requestNanos) {
    long requestMillis =
        System.currentTimeMillis() - Duration.ofNanos(System.nanoTime() - requestNanos).toMillis();
    long reachedMillis = Math.abs(coveredMillis);
    return Math.abs(reachedMillis - requestMillis) <= AgreedTime.TOLERANCE_MILLIS
        ? reachedMillis
        : coveredMillis;
  }

  private Duration replaceWriter(
      ArchiveRequest refused, ArchiveRequest logEnd, @Nullable GroupBackup latestBackup)
      throws IOException {
    GroupArchive archive = new GroupArchive(backups, group, logEnd.historyId());
    if (!logEnd.historyId().equals(refused.historyId())) {
      if (hasStarted()) {
        reportState("GAP: it has a new history");
      }
      writer = ArchiveWriter.resumeArchive(archive, latestBackup, logEnd.after());
    } else if (logEnd.after().index().isAfter(refused.after().index())) {
      reportState("GAP: its log no longer continues index " + refused.after().index());
      writer =
          ArchiveWriter.startArchive(
              archive, refused.after().index(), latestBackup, logEnd.after());
    } else {
      reportState("GAP: its log was rolled back to before index " + refused.after().index());
      return MAX_POLL_DELAY;
    }
    return Duration.ZERO;
  }

  private void reportState(String state) {
    if (!state.equals(reportedState)) {
      reportedState = state;
      progress.accept("Group " + group + ": " + state);
    }
  }
}

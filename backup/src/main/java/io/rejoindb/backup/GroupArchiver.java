package io.rejoindb.backup;

import static java.util.Objects.requireNonNull;

import io.rejoindb.admin.status.GroupAnalysis;
import io.rejoindb.admin.status.GroupStatus;
import io.rejoindb.admin.status.GroupView;
import io.rejoindb.backup.BackupManifest.GroupBackup;
import io.rejoindb.config.ClusterLayout;
import io.rejoindb.config.SlotSet;
import io.rejoindb.consensus.model.AgreedTime;
import io.rejoindb.consensus.model.GroupFormat;
import io.rejoindb.consensus.model.GroupId;
import io.rejoindb.consensus.model.History;
import io.rejoindb.consensus.model.LogIndex;
import io.rejoindb.consensus.model.LogPosition;
import io.rejoindb.consensus.port.EntryQueryResult.Failure;
import io.rejoindb.transfer.ArchiveReply;
import io.rejoindb.transfer.ArchiveRequest;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.function.Consumer;
import java.util.function.Supplier;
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
  private static final String CURRENT_STATE = "current";

  /** A backup that the leader at one connection has confirmed to be a prefix of its log. */
  private record ConfirmedBackup(GroupBackup backup, long connectionId) {}

  /** Likewise for the entries of an archive. */
  private record ConfirmedArchive(ArchiveWriter writer, long connectionId) {}

  private final Path backups;
  private final GroupId group;
  private final ArchiveCoverage coverage;
  private final Consumer<String> progress;
  private final BackupVerifier verifier;
  private final Supplier<GroupView> groupObserver;
  private volatile @Nullable ArchiveWriter writer;
  private @Nullable ConfirmedBackup confirmedBackup;
  private @Nullable ConfirmedArchive confirmedArchive;
  private boolean isLastWriteCompacted;

  /** The latest backup when the group's clock was last set back. Its time may be wrong. */
  private volatile @Nullable GroupBackup outdatedBackup;

  /** The latest backup whose time the group's clock has reached, which {@code --time} selects. */
  private @Nullable GroupBackup usableBackup;

  private volatile String reportedState = "";

  /** The time of the last request whose reply had every committed entry, and is synced. */
  private volatile long syncedRequestNanos = System.nanoTime();

  private long caughtUpNanos = System.nanoTime();
  private long bytesSinceCaughtUp;

  GroupArchiver(
      Path backups,
      GroupId group,
      ArchiveCoverage coverage,
      BackupVerifier verifier,
      Supplier<GroupView> groupObserver,
      Consumer<String> progress) {
    this.verifier = verifier;
    this.groupObserver = groupObserver;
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

  /** As {@link ArchiveWriter#verifyFiles}, for this group's part of {@code manifest}. */
  void verifyFiles(BackupManifest manifest) throws IOException {
    ArchiveWriter current = writer;
    GroupBackup backup = findBackup(manifest);
    if (current != null && backup != null) {
      current.verifyFiles(backup);
    }
  }

  /**
   * Archives one reply, and returns the delay before the next request, which may be negative.
   *
   * @param manifest that of the latest backup, or null if no archive can continue it
   */
  Duration archiveReply(LogClient log, ClusterLayout layout, @Nullable BackupManifest manifest)
      throws IOException {
    GroupBackup latestBackup = findBackup(manifest);
    ArchiveWriter current = writer == null ? null : writer.restartIfDamaged();
    writer = current;
    boolean isBackupAhead =
        current != null
            && current.continuesBackup(latestBackup)
            && !current.tryJoinBackup(requireNonNull(latestBackup));
    ArchiveRequest request = current == null ? ArchiveRequest.PROBE : current.createNextRequest();
    long requestNanos = System.nanoTime();
    ArchiveReply reply = fetchReply(log, request);
    if (isBackupAhead && reply != null && reply.logEnd() == null) {
      reply = confirmBackup(log, requireNonNull(manifest), reply);
    }
    if (current != null && !request.mark().isPresent() && reply != null && reply.logEnd() == null) {
      reply = confirmUnmarkedArchive(log, current, isBackupAhead ? null : manifest, reply);
    }
    if (reply == null) {
      reportState("waiting for a leader");
      return MAX_POLL_DELAY;
    }
    if (reply.logEnd() != null) {
      return replaceWriter(request, reply, manifest, log.getConnectionId());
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
    syncedRequestNanos = requestNanos;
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

  /** A group that was rolled back to a build without marks rejects a request that has one. */
  private @Nullable ArchiveReply fetchReply(LogClient log, ArchiveRequest request) {
    ArchiveReply reply = log.fetchReply(request);
    return reply == null && request.mark().isPresent() && lacksMarks()
        ? log.fetchReply(ArchiveRequest.PROBE)
        : reply;
  }

  private boolean lacksMarks() {
    GroupStatus status = GroupAnalysis.analyze(groupObserver.get());
    return status.hasLeader()
        && (status.format() == null || !status.format().isAtLeast(GroupFormat.ENTRY_MARKS));
  }

  /**
   * Returns {@code reply} if the log continues {@code backup}, and otherwise the leader's refusal,
   * or null without a leader. A rollback may have removed entries that only the backup has.
   */
  private @Nullable ArchiveReply confirmBackup(
      LogClient log, BackupManifest manifest, ArchiveReply reply) {
    GroupBackup backup = requireNonNull(findBackup(manifest));
    ConfirmedBackup expected = new ConfirmedBackup(backup, log.getConnectionId());
    if (expected.equals(confirmedBackup)) {
      return reply;
    }
    ArchiveReply confirmation = fetchReply(log, backup.createNextRequest());
    if (isConfirmation(confirmation)) {
      confirmation =
          checkLoggedClock(log, backup.createNextRequest(), readBackupClock(manifest), reply);
    }
    if (isConfirmation(confirmation)) {
      confirmedBackup = expected;
    }
    return confirmation;
  }

  /**
   * As {@link #confirmBackup}, for an archive whose requests have no mark for the leader to check.
   *
   * @param manifest null if the archive has not reached that backup
   */
  private @Nullable ArchiveReply confirmUnmarkedArchive(
      LogClient log, ArchiveWriter current, @Nullable BackupManifest manifest, ArchiveReply reply) {
    ConfirmedArchive expected = new ConfirmedArchive(current, log.getConnectionId());
    if (expected.equals(confirmedArchive)) {
      return reply;
    }
    OptionalLong clockMillis = OptionalLong.empty();
    if (current.getLastClockMillis() != 0) {
      clockMillis = OptionalLong.of(current.getLastClockMillis());
    } else if (current.continuesBackup(findBackup(manifest))) {
      clockMillis = readBackupClock(requireNonNull(manifest));
    }
    ArchiveReply confirmation =
        checkLoggedClock(log, current.createNextRequest(), clockMillis, reply);
    if (isConfirmation(confirmation)) {
      confirmedArchive = expected;
    }
    return confirmation;
  }

  /** Returns nothing if the leader checks the backup's mark instead, or if it is damaged. */
  private OptionalLong readBackupClock(BackupManifest manifest) {
    return requireNonNull(findBackup(manifest)).getMark().isPresent()
        ? OptionalLong.empty()
        : verifier.readClockMillis(manifest, group);
  }

  /**
   * Returns {@code reply} if the last data entry before {@code next} has {@code clockMillis}, or
   * that is empty. Otherwise it returns a refusal, or null without a leader.
   */
  private @Nullable ArchiveReply checkLoggedClock(
      LogClient log, ArchiveRequest next, OptionalLong clockMillis, ArchiveReply reply) {
    if (clockMillis.isEmpty()) {
      return reply;
    }
    LoggedClockCheck.Result result =
        new LoggedClockCheck(next.historyId(), next.after(), clockMillis.getAsLong())
            .compareWithLog(log::fetchReply);
    isLastWriteCompacted = result == LoggedClockCheck.Result.COMPACTED;
    return switch (result) {
      case CONFIRMED -> reply;
      case CONTRADICTED, COMPACTED -> log.fetchReply(ArchiveRequest.PROBE);
      case UNAVAILABLE -> null;
    };
  }

  private static boolean isConfirmation(@Nullable ArchiveReply reply) {
    return reply != null && reply.failure() != Failure.OTHER_HISTORY;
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
    if (verifier.isFirstPassPending()) {
      return "verifying the backup";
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
      return CURRENT_STATE;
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
      ArchiveRequest refused,
      ArchiveReply refusal,
      @Nullable BackupManifest manifest,
      long connectionId)
      throws IOException {
    GroupBackup latestBackup = findBackup(manifest);
    ArchiveRequest logEnd = requireNonNull(refusal.logEnd());
    GroupArchive archive = GroupArchive.findLatestBranch(backups, group, logEnd.historyId());
    if (!logEnd.historyId().equals(refused.historyId())) {
      if (hasStarted()) {
        reportState("GAP: it has a new history");
      }
      boolean isAddedGroup =
          manifest != null && group.value() >= manifest.layout().getGroupIdLimit();
      writer =
          ArchiveWriter.resumeArchive(
              archive,
              latestBackup,
              isAddedGroup && isInitialHistory(archive) ? LogPosition.ZERO : logEnd.after());
    } else if (refusal.failure() != Failure.OTHER_HISTORY) {
      reportState("GAP: its log no longer continues index " + refused.after().index());
      writer =
          ArchiveWriter.startArchive(
              archive, refused.after().index(), latestBackup, logEnd.after());
    } else {
      reportState(
          isLastWriteCompacted
              ? "GAP: its log lacks the last write, so a rollback cannot be excluded"
              : "GAP: its log was rolled back");
      isLastWriteCompacted = false;
      ArchiveWriter branchWriter =
          ArchiveWriter.startArchive(
              archive.createNextBranch(), LogIndex.ZERO, null, logEnd.after());
      writer = branchWriter;
      confirmedArchive = new ConfirmedArchive(branchWriter, connectionId);
      return MAX_POLL_DELAY;
    }
    return Duration.ZERO;
  }

  /** The log of a later history lacks the writes that a forced recovery has lost. */
  private boolean isInitialHistory(GroupArchive archive) {
    History initialHistory = History.createInitial(archive.historyId());
    return archive.branch() == 0
        && groupObserver.get().getResponders().stream()
            .anyMatch(responder -> initialHistory.equals(responder.report().history()));
  }

  void reportRemoval() {
    reportState("removed");
  }

  /** Withdraws {@code current} while {@link #archiveReply} blocks. Thread-safe. */
  synchronized void reportLag() {
    reportState(reportedState);
  }

  private synchronized void reportState(String observedState) {
    boolean isOutdated =
        observedState.equals(CURRENT_STATE)
            && System.nanoTime() - syncedRequestNanos > MAX_CURRENT_LAG.toNanos();
    String state = isOutdated ? "behind" : observedState;
    if (!state.equals(reportedState)) {
      reportedState = state;
      progress.accept("Group " + group + ": " + state);
    }
  }
}

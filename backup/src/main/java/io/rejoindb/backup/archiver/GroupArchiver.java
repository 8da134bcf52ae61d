package io.rejoindb.backup.archiver;

import static java.util.Objects.requireNonNull;

import io.rejoindb.backup.archive.ArchiveWriter;
import io.rejoindb.backup.archive.GroupArchive;
import io.rejoindb.backup.archiver.ArchiveState.Plain;
import io.rejoindb.backup.repository.BackupManifest;
import io.rejoindb.backup.repository.BackupManifest.GroupBackup;
import io.rejoindb.config.SlotSet;
import io.rejoindb.consensus.model.AgreedTime;
import io.rejoindb.consensus.model.GroupId;
import io.rejoindb.consensus.model.History;
import io.rejoindb.consensus.model.HistoryId;
import io.rejoindb.consensus.model.LogIndex;
import io.rejoindb.consensus.model.LogPosition;
import io.rejoindb.consensus.port.EntryQueryResult.Failure;
import io.rejoindb.records.keyspace.EntryMark;
import io.rejoindb.transfer.ArchiveReply;
import io.rejoindb.transfer.ArchiveRequest;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Follows one group's log. Its host sends {@link #createRequest} to the leader, passes the result
 * to {@link #handleReply}, and waits as that says. After a gap it continues at the log's end at
 * once, because the log may not outlast the backup that must follow.
 */
public final class GroupArchiver {
  /** Below the time for which a leader keeps entries in memory for its readers. */
  public static final Duration MAX_POLL_DELAY = Duration.ofMillis(500);

  static final Duration MAX_CURRENT_LAG = Duration.ofSeconds(10);

  /**
   * Below the size of those entries. A busy group is polled sooner, so that its leader need not
   * read its disk.
   */
  private static final long POLL_BYTES = 1 << 20;

  private static final Duration AGREED_TIME_POLL_DELAY = Duration.ofMillis(50);

  /** A request, with the time at which it was created and the latest backup at that time. */
  private record Poll(ArchiveRequest request, long startNanos, @Nullable GroupBackup backup) {}

  private final ArchiverContext context;
  private final GroupId group;
  private final ArchiveCoverage coverage;
  private final LatestBackup latestBackup;
  private volatile @Nullable ArchiveWriter writer;
  private volatile ArchiveState state = Plain.STARTING;
  private volatile boolean hasPolled;
  private @Nullable Poll poll;
  private @Nullable HistoryId initialHistoryId;

  /** The latest backup that the writer has reached, and whose last entry it has too. */
  private @Nullable GroupBackup joinedBackup;

  /** A backup of entries that a rollback has lost, or from before the clock was set back. */
  private volatile @Nullable GroupBackup rejectedBackup;

  /** The latest backup whose time the group's clock has reached, which {@code --time} selects. */
  private @Nullable GroupBackup usableBackup;

  /** The time of the last request whose reply had every committed entry, and is synced. */
  private volatile long syncedRequestNanos;

  private long caughtUpNanos;
  private long bytesSinceCaughtUp;

  GroupArchiver(
      ArchiverContext context, GroupId group, ArchiveCoverage coverage, LatestBackup latestBackup) {
    this.context = context;
    this.group = group;
    this.coverage = coverage;
    this.latestBackup = latestBackup;
    caughtUpNanos = context.nanoClock().getAsLong();
    syncedRequestNanos = caughtUpNanos;
  }

  public GroupId getGroup() {
    return group;
  }

  /** Thread-safe. The host stops polling in {@link Plain#REMOVED}. */
  public ArchiveState getState() {
    return state;
  }

  /** Returns the time since the synced archive last had every committed entry. Thread-safe. */
  public Duration computeLag() {
    return computeAge(syncedRequestNanos);
  }

  /** Takes the history that a leader of the group has reported, before that leader's reply. */
  public void recordHistory(History history) {
    if (history.epoch() == 0) {
      initialHistoryId = history.id();
    }
  }

  public ArchiveRequest createRequest() throws IOException {
    GroupBackup backup = findBackup();
    ArchiveRequest request = ArchiveRequest.PROBE;
    ArchiveWriter current = writer;
    if (current != null) {
      current = current.restartIfDamaged();
      writer = current;
      joinBackup(current, backup);
      request = current.createNextRequest();
    }
    poll = new Poll(request, context.nanoClock().getAsLong(), backup);
    return request;
  }

  /**
   * Archives a reply, and returns the delay before the next request, which may be negative.
   *
   * @param reply null if no leader has answered
   */
  public Duration handleReply(@Nullable ArchiveReply reply) throws IOException {
    Poll answered = requireNonNull(poll, "a reply must follow a request");
    poll = null;
    Duration delay = MAX_POLL_DELAY;
    if (reply == null) {
      reportState(Plain.WAITING_FOR_LEADER);
    } else if (reply.logEnd() != null) {
      delay = replaceWriter(answered, reply.failure(), reply.logEnd());
    } else {
      delay = appendReply(requireNonNull(writer), answered, reply);
    }
    hasPolled = true;
    return delay;
  }

  /** Thread-safe. */
  boolean hasPolled() {
    return hasPolled || state == Plain.REMOVED;
  }

  /** Thread-safe. */
  boolean needsBackup() {
    return writer != null
        && state != Plain.REMOVED
        && state != Plain.WAITING_FOR_LEADER
        && !continuesBackup(findBackup());
  }

  /** Throws if the files that continue the latest backup are damaged. Thread-safe. */
  void verifyFiles() throws IOException {
    ArchiveWriter current = writer;
    GroupBackup backup = findBackup();
    if (current != null && backup != null && state != Plain.REMOVED && continuesBackup(backup)) {
      current.verifyFiles(backup.position().index());
    }
  }

  /** Thread-safe. */
  void recordRemoval() {
    reportState(Plain.REMOVED);
  }

  /** Withdraws {@link Plain#CURRENT} while the host blocks. Thread-safe. */
  synchronized void reportLag() {
    reportState(state);
  }

  private Duration appendReply(ArchiveWriter current, Poll answered, ArchiveReply reply)
      throws IOException {
    long coveredMillis = resolveClockDisagreement(reply.coveredMillis(), answered.startNanos);
    // Without a mark, the leader cannot check that its log continues the archive.
    boolean isChecked = answered.request.mark().isPresent();
    if (!reply.entries().isEmpty() || (isChecked && coveredMillis != 0)) {
      bytesSinceCaughtUp += current.appendFrame(reply.entries(), isChecked ? coveredMillis : 0);
      coverage.recordOwnership(current.getArchive(), current.findOwnership());
      if (current.isClockSetBack()) {
        rejectBackup(findBackup(), Plain.CLOCK_SET_BACK);
      }
    }
    if (coveredMillis == 0) {
      if (computeAge(caughtUpNanos).compareTo(MAX_CURRENT_LAG) > 0) {
        reportState(Plain.BEHIND);
      }
      return reply.entries().isEmpty() ? AGREED_TIME_POLL_DELAY : Duration.ZERO;
    }
    joinBackup(current, answered.backup);
    if (continuesBackup(answered.backup) && !Objects.equals(answered.backup, joinedBackup)) {
      // The reply has every committed entry, and the backup has further ones.
      rejectBackup(answered.backup, Plain.ROLLED_BACK);
    }
    if (!isChecked) {
      boolean hasMark = current.createNextRequest().mark().isPresent();
      if (!hasMark) {
        reportState(
            continuesBackup(answered.backup) ? Plain.WAITING_FOR_MARKS : Plain.WAITING_FOR_BACKUP);
      }
      return hasMark ? Duration.ZERO : MAX_POLL_DELAY;
    }
    syncedRequestNanos = answered.startNanos;
    coverage.recordCaughtUp(group, answered.startNanos);
    reportState(
        coveredMillis < 0 ? Plain.CLOCKS_DISAGREE : assessBackup(answered.backup, coveredMillis));
    return computePollDelay(answered);
  }

  private Duration computePollDelay(Poll answered) {
    // The time that a request takes counts toward the next interval.
    Duration delay =
        computeAge(caughtUpNanos)
            .multipliedBy(POLL_BYTES)
            .dividedBy(bytesSinceCaughtUp)
            .minus(computeAge(answered.startNanos));
    caughtUpNanos = context.nanoClock().getAsLong();
    bytesSinceCaughtUp = 0;
    return delay.compareTo(MAX_POLL_DELAY) < 0 ? delay : MAX_POLL_DELAY;
  }

  private ArchiveState assessBackup(@Nullable GroupBackup backup, long coveredMillis) {
    if (backup == null || !continuesBackup(backup)) {
      usableBackup = null;
      return Plain.WAITING_FOR_BACKUP;
    }
    if (latestBackup.isFirstPassPending()) {
      return Plain.VERIFYING_BACKUP;
    }
    if (backup.timeMillis() <= coveredMillis + AgreedTime.TOLERANCE_MILLIS) {
      usableBackup = backup;
    }
    if (!continuesBackup(usableBackup)) {
      return new ArchiveState.FutureBackup(Instant.ofEpochMilli(backup.timeMillis()));
    }
    if (coverage.isExact()) {
      return Plain.CURRENT;
    }
    // The state stays while the slots may only be changing their owner.
    SlotSet gapSlots = coverage.findGapSlots();
    return gapSlots.isEmpty() ? state : new ArchiveState.UnclearSlots(gapSlots);
  }

  /** Compares {@code backup} with the archive once that has reached it. */
  private void joinBackup(ArchiveWriter current, @Nullable GroupBackup backup) throws IOException {
    if (backup == null
        || backup.equals(joinedBackup)
        || !continuesBackup(backup)
        || backup.position().index().isAfter(current.createNextRequest().after().index())) {
      return;
    }
    if (contradictsBackup(current.getArchive(), backup)) {
      rejectBackup(backup, Plain.ROLLED_BACK);
    } else {
      current.inheritMark(backup.getMark());
      joinedBackup = backup;
    }
  }

  private void rejectBackup(@Nullable GroupBackup backup, ArchiveState cause) {
    rejectedBackup = backup;
    reportState(cause);
  }

  private @Nullable GroupBackup findBackup() {
    BackupManifest manifest = latestBackup.findUsableManifest();
    return manifest == null ? null : manifest.findGroup(group).orElse(null);
  }

  /** Returns whether the entries that are appended now can be replayed on {@code backup}. */
  private boolean continuesBackup(@Nullable GroupBackup backup) {
    ArchiveWriter current = writer;
    return current != null
        && backup != null
        && !backup.equals(rejectedBackup)
        && isBackupOf(current.getArchive(), backup)
        && current.continuesIndex(backup.position().index());
  }

  private static boolean isBackupOf(GroupArchive archive, GroupBackup backup) {
    return backup.getArchive(archive.backups()).equals(archive);
  }

  /**
   * Accepts the time of a group whose clocks disagree if this machine's clock confirms it.
   * Otherwise a member that is down and a clock that is ahead would make every time ambiguous.
   */
  private long resolveClockDisagreement(long coveredMillis, long requestNanos) {
    long requestMillis = context.wallClock().millis() - computeAge(requestNanos).toMillis();
    long reachedMillis = Math.abs(coveredMillis);
    return Math.abs(reachedMillis - requestMillis) <= AgreedTime.TOLERANCE_MILLIS
        ? reachedMillis
        : coveredMillis;
  }

  private Duration replaceWriter(Poll refused, @Nullable Failure failure, ArchiveRequest logEnd)
      throws IOException {
    GroupArchive archive =
        GroupArchive.findLatestBranch(
            context.repository().getDirectory(), group, logEnd.historyId());
    GroupBackup backup = findBackup();
    backup = backup != null && isBackupOf(archive, backup) ? backup : null;
    joinedBackup = null;
    LogIndex refusedIndex = refused.request.after().index();
    if (!logEnd.historyId().equals(refused.request.historyId())) {
      if (writer != null) {
        reportState(Plain.NEW_HISTORY);
      }
      writer = resumeArchive(archive, backup, logEnd.after());
    } else if (failure != Failure.OTHER_HISTORY) {
      reportState(new ArchiveState.Compacted(refusedIndex));
      boolean isBackupLater = backup != null && backup.position().index().isAfter(refusedIndex);
      writer = startArchive(archive, isBackupLater ? backup : null, logEnd.after());
    } else {
      reportState(Plain.ROLLED_BACK);
      writer = startNextBranch(archive, logEnd.after());
      return MAX_POLL_DELAY;
    }
    return Duration.ZERO;
  }

  /** Continues the archive, or else {@code backup}, or else starts at {@code logEnd}. */
  private ArchiveWriter resumeArchive(
      GroupArchive archive, @Nullable GroupBackup backup, LogPosition logEnd) throws IOException {
    // This reads whole segments, and so runs for one group at a time.
    synchronized (context) {
      if (ArchiveWriter.endsWithoutMark(archive)
          || (backup != null && !backup.getMark().isPresent())) {
        // Nothing shows whether the group was rolled back since these files were written.
        return startNextBranch(archive, logEnd);
      }
      ArchiveWriter resumed = ArchiveWriter.tryResumeArchive(archive, context.maxSegmentBytes());
      return resumed != null
          ? resumed
          : startArchive(archive, backup, needsWholeLog(archive) ? LogPosition.ZERO : logEnd);
    }
  }

  private boolean contradictsBackup(GroupArchive archive, GroupBackup backup) throws IOException {
    synchronized (context) {
      return archive.contradictsBackup(backup.position(), backup.getMark());
    }
  }

  /**
   * Returns whether the group was added after the latest backup, which its whole log then extends.
   * The log of a later history lacks the writes that a forced recovery has lost.
   */
  private boolean needsWholeLog(GroupArchive archive) {
    BackupManifest manifest = latestBackup.findUsableManifest();
    return manifest != null
        && group.value() >= manifest.layout().getGroupIdLimit()
        && archive.branch() == 0
        && archive.historyId().equals(initialHistoryId);
  }

  private ArchiveWriter startNextBranch(GroupArchive archive, LogPosition logEnd)
      throws IOException {
    return startArchive(archive.createNextBranch(context.wallClock().millis()), null, logEnd);
  }

  /** Starts after {@code backup}, or without one, after {@code position}. */
  private ArchiveWriter startArchive(
      GroupArchive archive, @Nullable GroupBackup backup, LogPosition position) throws IOException {
    return ArchiveWriter.startArchive(
        archive,
        backup == null ? position : backup.position(),
        backup == null ? EntryMark.NONE : backup.getMark(),
        context.maxSegmentBytes());
  }

  private Duration computeAge(long startNanos) {
    return Duration.ofNanos(context.nanoClock().getAsLong() - startNanos);
  }

  private synchronized void reportState(ArchiveState observedState) {
    boolean isOutdated =
        observedState == Plain.CURRENT && computeLag().compareTo(MAX_CURRENT_LAG) > 0;
    ArchiveState newState = isOutdated ? Plain.BEHIND : observedState;
    if (!newState.equals(state) && state != Plain.REMOVED) {
      state = newState;
      context.progress().accept("Group " + group + ": " + newState.describeState());
    }
  }
}

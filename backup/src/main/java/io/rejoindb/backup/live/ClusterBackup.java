package io.rejoindb.backup.live;

import static java.util.Objects.requireNonNull;

import io.rejoindb.admin.AdminClient;
import io.rejoindb.admin.Parallel;
import io.rejoindb.admin.status.GroupAnalysis;
import io.rejoindb.admin.status.GroupView;
import io.rejoindb.admin.status.MemberState;
import io.rejoindb.admin.status.MemberStatus;
import io.rejoindb.backup.archive.GroupArchive;
import io.rejoindb.backup.archiver.GroupArchiver;
import io.rejoindb.backup.plan.BackupPlan;
import io.rejoindb.backup.plan.CommittedPrefix;
import io.rejoindb.backup.repository.BackupManifest;
import io.rejoindb.backup.repository.BackupManifest.GroupBackup;
import io.rejoindb.backup.repository.BackupRepository;
import io.rejoindb.config.ClusterConfig;
import io.rejoindb.config.ClusterLayout;
import io.rejoindb.config.PortableSettings;
import io.rejoindb.config.SlotOwnership;
import io.rejoindb.consensus.model.AgreedTime;
import io.rejoindb.consensus.model.GroupId;
import io.rejoindb.consensus.model.HistoryId;
import io.rejoindb.consensus.model.LogIndex;
import io.rejoindb.consensus.model.MemberName;
import io.rejoindb.consensus.model.Report;
import io.rejoindb.platform.disk.CorruptDataException;
import io.rejoindb.platform.disk.LocalDisk;
import io.rejoindb.platform.disk.PrivateFiles;
import io.rejoindb.storage.image.ImageSource;
import io.rejoindb.storage.image.ImageUnavailableException;
import io.rejoindb.transfer.ArchiveReply;
import io.rejoindb.transfer.ArchiveRequest;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Backs up a running cluster. Each group's backup is a committed prefix of its log that includes
 * every write acknowledged before that group's turn. Groups are not synchronized with one another,
 * except that each slot has exactly one owner.
 */
public final class ClusterBackup {
  /** A complete backup and its directory's name. */
  public record Result(String name, BackupManifest manifest) {}

  /**
   * How a backup runs.
   *
   * @param parallelism how many groups are copied at once
   * @param bytesPerSecond the limit for each of them
   * @param groupTimeout after how long a group's failing attempts end the backup
   * @param progress receives one line at a time, from any thread
   */
  public record Options(
      int parallelism, long bytesPerSecond, Duration groupTimeout, Consumer<String> progress) {}

  private static final int MAX_TIME_REQUEST_COUNT = 10;

  /** How often all groups are asked whether a group that does not answer was removed. */
  private static final Duration OBSERVATION_INTERVAL = Duration.ofSeconds(5);

  private final AdminClient configuredAdmin;
  private final LocalDisk disk;
  private final BackupRepository repository;
  private final PeerClient images;
  private final Options options;
  private final String previousName;
  private final @Nullable BackupManifest previous;
  private final BackupPlan plan;
  private long observationNanos;

  /** Knows the groups of {@link #plan}. */
  private volatile AdminClient admin;

  private ClusterBackup(
      AdminClient admin,
      LocalDisk disk,
      BackupRepository repository,
      PeerClient images,
      Options options)
      throws IOException {
    this.admin = admin;
    this.disk = disk;
    this.repository = repository;
    this.images = images;
    this.options = options;
    configuredAdmin = admin;
    previousName = repository.findLatestName().orElse("");
    previous =
        previousName.isEmpty()
            ? null
            : repository.tryReadManifest(
                previousName,
                damage -> options.progress().accept("Copying everything, because " + damage));
    ClusterConfig config = admin.getConfig();
    plan =
        new BackupPlan(
            config.getClusterId(),
            config.getLayout(),
            PortableSettings.copyFrom(config).literals(),
            Instant.now());
  }

  /** Adds a backup to {@code directory}, resuming one that was interrupted. */
  public static Result createBackup(AdminClient admin, Path directory, Options options)
      throws IOException {
    PrivateFiles.restrictUmask();
    try (LocalDisk disk = LocalDisk.lock(Files.createDirectories(directory));
        PeerClient images = new PeerClient(admin.getConfig())) {
      BackupRepository repository = new BackupRepository(disk, directory);
      repository.checkCluster(admin.getConfig().getClusterId());
      repository.prepareForWriting();
      return new ClusterBackup(admin, disk, repository, images, options).copyAllGroups();
    }
  }

  private Result copyAllGroups() throws IOException {
    observeGroups();
    RetryDeadline deadline = new RetryDeadline(options.groupTimeout(), options.progress());
    while (true) {
      switch (plan.planNextStep()) {
        case BackupPlan.Complete(BackupManifest manifest) -> {
          return new Result(repository.commitPartial(manifest), manifest);
        }
        case BackupPlan.FirstCopies(List<GroupId> groups) -> copyGroups(groups);
        case BackupPlan.RepeatedCopies step -> {
          if (step.isStalled()) {
            observeGroups();
          } else {
            deadline.recordProgress();
          }
          deadline.waitForRetry("exactly one owner of slots " + step.unclearSlots());
          copyGroups(step.groups());
        }
      }
    }
  }

  /** Asks the configured and the listed groups for their ownership, which lists all groups. */
  private synchronized void observeGroups() {
    ClusterLayout configured = configuredAdmin.getConfig().readCurrentLayout();
    ClusterLayout listed = plan.getLayout();
    ClusterLayout known =
        listed.getGroupIdLimit() > configured.getGroupIdLimit() ? listed : configured;
    Map<GroupId, SlotOwnership> ownership = new TreeMap<>();
    for (GroupView view : configuredAdmin.withLayout(known).collectViews(known.getGroups())) {
      if (view.getResponders().stream().anyMatch(member -> member.report().history() != null)) {
        ownership.put(view.group(), view.getOwnership());
      }
    }
    plan.recordObservation(configured, ownership);
    observationNanos = System.nanoTime();
  }

  private synchronized boolean isListed(GroupId group) {
    if (System.nanoTime() - observationNanos > OBSERVATION_INTERVAL.toNanos()) {
      observeGroups();
    }
    return plan.getLayout().hasGroup(group);
  }

  private void copyGroups(List<GroupId> groups) {
    admin = configuredAdmin.withLayout(plan.getLayout());
    Parallel.map(groups, options.parallelism(), this::backUpGroup)
        .forEach(copy -> copy.ifPresent(plan::recordCopy));
  }

  /** Returns nothing if the group turns out to be removed. */
  private Optional<GroupBackup> backUpGroup(GroupId group) {
    GroupCopy copy =
        new GroupCopy(
            repository,
            disk,
            group,
            admin.getConfig().getLayout().getInitialSlots(group),
            previousName,
            previous == null ? null : previous.findGroup(group).orElse(null));
    RetryDeadline deadline = new RetryDeadline(options.groupTimeout(), options.progress());
    CommittedPrefix required = null;
    for (int attempt = 0; admin.getConfig().getLayout().hasGroup(group); attempt++) {
      try {
        GroupView view = admin.observeGroup(group);
        required = required != null ? required : readCommittedPrefix(view);
        // A follower that is a heartbeat behind gets a few attempts before the next one is tried.
        MemberStatus source = selectSource(view, copy.previous(), attempt / 3);
        GroupBackup backup = correctTime(copyFrom(source, copy, required, deadline));
        options
            .progress()
            .accept(
                "Group %s: position %s from %s".formatted(group, backup.position(), source.name()));
        return Optional.of(backup);
      } catch (ImageUnavailableException | CorruptDataException failure) {
        if (!isListed(group)) {
          break;
        }
        deadline.waitForRetry(
            "group " + group + (required == null ? " to " : ": ") + failure.getMessage());
      } catch (IOException failure) {
        throw new UncheckedIOException(failure);
      }
    }
    return Optional.empty();
  }

  /** The failure's message says what the group has yet to do. */
  private static CommittedPrefix readCommittedPrefix(GroupView view)
      throws ImageUnavailableException {
    SlotOwnership ownership = view.findCurrentOwnership().orElse(null);
    LogIndex index = view.findConfirmedCommitIndex().orElse(null);
    if (ownership == null || index == null) {
      throw new ImageUnavailableException("answer with a leader and a majority of its voters");
    }
    if (ownership.needsConfirmation()) {
      throw new ImageUnavailableException("have its slots confirmed after force-recover");
    }
    return new CommittedPrefix(
        requireNonNull(view.findLeader().orElseThrow().report().history()), index);
  }

  private GroupBackup copyFrom(
      MemberStatus source, GroupCopy copy, CommittedPrefix required, RetryDeadline deadline)
      throws IOException {
    GroupArchive archive =
        GroupArchive.findLatestBranch(
            repository.getDirectory(), copy.group(), required.history().id());
    try (ImageSource image = images.openImage(source.name(), requireNonNull(source.address()))) {
      // The source may have restarted on any volume since its status.
      HistoryId historyId = image.getManifest().historyId();
      CommittedPrefix expected =
          historyId.equals(required.history().id())
              ? required
              : readCommittedPrefix(admin.observeGroup(copy.group())); // After a forced recovery.
      String shortfall = expected.findShortfall(historyId, image.getManifest().log().lastIndex());
      if (shortfall != null) {
        throw new ImageUnavailableException(source.name() + " " + shortfall);
      }
      RateLimiter limiter = new RateLimiter(options.bytesPerSecond());
      return copy.copyImage(
          image,
          source.name(),
          expected.history(),
          historyId.equals(archive.historyId()) ? archive.branch() : 0,
          byteCount -> {
            deadline.recordProgress();
            limiter.waitForUnits(byteCount);
          });
    }
  }

  /**
   * Limits the time of {@code backup} to the group's agreed time. After a correction of the clocks,
   * the logged clock stays ahead until the next write.
   */
  private GroupBackup correctTime(GroupBackup backup) {
    long nowMillis = System.currentTimeMillis();
    if (backup.timeMillis() <= nowMillis + AgreedTime.TOLERANCE_MILLIS) {
      return backup;
    }
    try (LogClient log =
        new LogClient(images, () -> LogClient.findLeader(admin.observeGroup(backup.group())))) {
      ArchiveRequest request = new ArchiveRequest(backup.historyId(), backup.position());
      for (int attempt = 0; attempt < MAX_TIME_REQUEST_COUNT; attempt++) {
        ArchiveReply reply = log.fetchReply(request);
        if (reply != null && reply.coveredMillis() > 0) {
          return backup.withTime(Math.clamp(reply.coveredMillis(), nowMillis, backup.timeMillis()));
        }
        LockSupport.parkNanos(GroupArchiver.MAX_POLL_DELAY.toNanos());
      }
    }
    options
        .progress()
        .accept(
            "Group %s: its logged clock is ahead, so --time uses this backup only from %s"
                .formatted(backup.group(), Instant.ofEpochMilli(backup.timeMillis())));
    return backup;
  }

  /**
   * Prefers the previous source, since replicas do not share files. It takes the leader after the
   * other followers, and a member whose volume is stalled last.
   */
  private static MemberStatus selectSource(
      GroupView view, @Nullable GroupBackup previous, int round) throws ImageUnavailableException {
    List<MemberStatus> candidates =
        GroupAnalysis.analyze(view).members().stream()
            .filter(member ->
                !member.witness() && member.state().isProvenVoter() && member.address() != null)
            .sorted(
                Comparator.comparing((MemberStatus member) -> isStalled(view, member.name()))
                    .thenComparing(member -> member.state() == MemberState.LEADER)
                    .thenComparing(
                        member -> previous == null || !member.name().equals(previous.source())))
            .toList();
    if (candidates.isEmpty()) {
      throw new ImageUnavailableException("no proven voter is reachable");
    }
    return candidates.get(round % candidates.size());
  }

  private static boolean isStalled(GroupView view, MemberName name) {
    return view.getResponders().stream()
        .anyMatch(responder ->
            responder.name().equals(name) && responder.report().has(Report.Flag.STALLED));
  }
}

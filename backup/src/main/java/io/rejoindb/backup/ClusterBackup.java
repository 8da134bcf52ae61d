package io.rejoindb.backup;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import io.rejoindb.admin.AdminClient;
import io.rejoindb.admin.Parallel;
import io.rejoindb.admin.status.GroupAnalysis;
import io.rejoindb.admin.status.GroupView;
import io.rejoindb.admin.status.MemberState;
import io.rejoindb.admin.status.MemberStatus;
import io.rejoindb.backup.BackupManifest.GroupBackup;
import io.rejoindb.config.ClusterConfig;
import io.rejoindb.config.ClusterLayout;
import io.rejoindb.config.ConfigException;
import io.rejoindb.config.PortableSettings;
import io.rejoindb.config.SlotAssignment;
import io.rejoindb.config.SlotCoverage;
import io.rejoindb.config.SlotOwnership;
import io.rejoindb.config.SlotSet;
import io.rejoindb.consensus.model.AgreedTime;
import io.rejoindb.consensus.model.GroupId;
import io.rejoindb.consensus.model.HistoryId;
import io.rejoindb.consensus.model.LogIndex;
import io.rejoindb.consensus.model.MemberName;
import io.rejoindb.consensus.model.Report;
import io.rejoindb.platform.disk.CorruptDataException;
import io.rejoindb.platform.disk.PrivateFiles;
import io.rejoindb.records.keyspace.LoggedState;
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
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentHashMap;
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

  /** What a group's copy must include. */
  private record CommittedPrefix(HistoryId historyId, LogIndex lastIndex) {}

  /** A group that the backup waits for was removed, and so may never answer again. */
  private static final class GroupRemovedException extends RuntimeException {
    private static final long serialVersionUID = 1;

    GroupRemovedException(GroupId group) {
      super("group " + group + " was removed");
    }
  }

  private static final int MAX_TIME_REQUEST_COUNT = 10;

  private final AdminClient admin;
  private final BackupRepository repository;
  private final PeerClient images;
  private final Options options;
  private final String previousName;
  private final @Nullable BackupManifest previous;

  /**
   * The slots that each leader refused before its group's copy. The other owner may have no copy.
   */
  private final Map<GroupId, SlotSet> refusedSlotsByGroup = new ConcurrentHashMap<>();

  private ClusterBackup(
      AdminClient admin, BackupRepository repository, PeerClient images, Options options)
      throws IOException {
    this.admin = admin;
    this.repository = repository;
    this.images = images;
    this.options = options;
    this.previousName = repository.findLatestName().orElse("");
    this.previous =
        previousName.isEmpty()
            ? null
            : repository.tryReadManifest(
                previousName,
                damage -> options.progress().accept("Copying everything, because " + damage));
  }

  /** Adds a backup to {@code directory}, resuming one that was interrupted. */
  public static Result createBackup(AdminClient admin, Path directory, Options options)
      throws IOException {
    PrivateFiles.restrictUmask();
    try (BackupRepository repository = new BackupRepository(Files.createDirectories(directory));
        PeerClient images = new PeerClient(admin.getConfig())) {
      repository.prepareForWriting();
      for (AdminClient current = admin; ; current = current.withCurrentLayout()) {
        try {
          return new ClusterBackup(current, repository, images, options).copyAllGroups();
        } catch (GroupRemovedException removal) {
          options.progress().accept("Starting again, because " + removal.getMessage());
        }
      }
    }
  }

  private Result copyAllGroups() throws IOException {
    ClusterConfig config = admin.getConfig();
    repository.checkCluster(config.getClusterId());
    Instant startedAt = Instant.now();
    repository.getDisk().createDirectory(BackupRepository.PARTIAL_NAME);
    for (GroupId group : config.getLayout().changes().removedGroups()) {
      repository
          .getDisk()
          .deleteRecursively(
              BackupRepository.getGroupDirectory(BackupRepository.PARTIAL_NAME, group));
    }
    Map<GroupId, GroupBackup> copies = new TreeMap<>();
    ClusterLayout layout = CreatedGroups.findLayout(admin, previous);
    Collection<GroupId> pendingGroups = layout.getGroups();
    RetryDeadline deadline = new RetryDeadline(options.groupTimeout(), options.progress());
    for (SlotSet earlierMovedSlots = SlotSet.EMPTY; ; ) {
      Parallel.map(pendingGroups, options.parallelism(), this::backUpGroup)
          .forEach(copy -> copies.put(copy.group(), copy));
      BackupManifest manifest =
          new BackupManifest(
              BackupManifest.FORMAT,
              config.getClusterId(),
              layout,
              PortableSettings.copyFrom(config).literals(),
              startedAt,
              List.copyOf(copies.values()));
      SlotCoverage coverage = SlotCoverage.compute(manifest.getOwnershipByGroup());
      SlotSet disputedSlots = readDisputedSlots(manifest).union(coverage.disputed());
      SlotSet movedSlots = coverage.getInexactSlots().union(disputedSlots);
      List<GroupId> omittedGroups =
          config.getLayout().getGroups().stream()
              .filter(group -> !copies.containsKey(group))
              .toList();
      if (!omittedGroups.isEmpty() && mayLackSlots(manifest, movedSlots, omittedGroups)) {
        layout = config.getLayout();
        pendingGroups = omittedGroups;
        continue;
      }
      if (movedSlots.isEmpty()) {
        omittedGroups.forEach(group ->
            options
                .progress()
                .accept("Group " + group + ": omitted, as it has no slots and no running log"));
        return new Result(repository.commitPartial(manifest), manifest);
      }
      Set<GroupId> involvedGroups = findInvolvedGroups(manifest, movedSlots);
      if (!movedSlots.containsAll(earlierMovedSlots)) {
        deadline.recordProgress();
      } else if (!earlierMovedSlots.isEmpty()) {
        involvedGroups.addAll(findLiveOwners(movedSlots));
        involvedGroups.removeAll(omittedGroups);
      }
      pendingGroups = involvedGroups;
      earlierMovedSlots = movedSlots;
      deadline.waitForRetry(
          "exactly one owner of slots "
              + movedSlots
              + (disputedSlots.isEmpty() ? "" : " and the end of their dispute"));
    }
  }

  /** Returns the slots whose owner's copy may have older rows than another group retains. */
  private SlotSet readDisputedSlots(BackupManifest manifest) throws IOException {
    SlotSet disputedSlots =
        refusedSlotsByGroup.values().stream().reduce(SlotSet.EMPTY, SlotSet::union);
    for (GroupBackup copy : manifest.groups()) {
      SlotOwnership ownership = manifest.getOwnership(copy);
      if (ownership.revision() > 0) {
        String directory =
            BackupRepository.getGroupDirectory(BackupRepository.PARTIAL_NAME, copy.group());
        disputedSlots =
            disputedSlots.union(
                LoggedState.readDisputedSlots(repository.getDisk(), directory)
                    .intersect(ownership.getOwnedSlots()));
      }
    }
    return disputedSlots;
  }

  /** Returns whether one of {@code omittedGroups} may own slots, which its copy then must show. */
  private boolean mayLackSlots(
      BackupManifest manifest, SlotSet movedSlots, List<GroupId> omittedGroups) {
    // A forced recovery may have undone a release.
    return manifest.getOwnershipByGroup().values().stream()
            .anyMatch(SlotOwnership::needsConfirmation)
        || !Collections.disjoint(omittedGroups, findInvolvedGroups(manifest, movedSlots))
        || (!movedSlots.isEmpty()
            && !Collections.disjoint(omittedGroups, findLiveOwners(movedSlots)));
  }

  /** No copy names a group that has claimed {@code slots} since its own copy. */
  private List<GroupId> findLiveOwners(SlotSet slots) {
    return admin.observeGroups(admin.getConfig().getLayout().getGroups()).stream()
        .filter(view -> view.getOwnership().getOwnedSlots().intersects(slots))
        .map(GroupView::group)
        .toList();
  }

  /** Returns the groups whose copies have owned any of {@code slots}, and their recipients. */
  private Set<GroupId> findInvolvedGroups(BackupManifest manifest, SlotSet slots) {
    Set<GroupId> groups = new TreeSet<>();
    manifest
        .getOwnershipByGroup()
        .forEach((group, ownership) -> {
          for (SlotAssignment assignment : ownership.assignments()) {
            if (slots.intersects(new SlotSet(List.of(assignment.slots())))) {
              groups.add(requireNonNullElse(assignment.recipient(), group));
              groups.add(group);
            }
          }
        });
    groups.removeIf(manifest.layout()::isRemoved);
    for (GroupId group : groups) {
      if (!admin.getConfig().getLayout().hasGroup(group)) {
        throw new ConfigException(
            "group %s has received slots, so %s is outdated"
                .formatted(group, admin.getConfig().getGroupChangesFile()));
      }
    }
    return groups;
  }

  private GroupBackup backUpGroup(GroupId group) {
    GroupCopy copy =
        new GroupCopy(
            repository,
            group,
            admin.getConfig().getLayout().getInitialSlots(group),
            previousName,
            previous == null ? null : previous.findGroup(group).orElse(null));
    RetryDeadline deadline = new RetryDeadline(options.groupTimeout(), options.progress());
    CommittedPrefix required = waitForCommittedPrefix(group, deadline);
    for (int attempt = 0; ; attempt++) {
      try {
        // A follower that is a heartbeat behind gets a few attempts before the next one is tried.
        MemberStatus source = selectSource(admin.observeGroup(group), copy.previous(), attempt / 3);
        GroupBackup backup = correctTime(copyFrom(source, copy, required, deadline));
        options
            .progress()
            .accept(
                "Group %s: position %s from %s".formatted(group, backup.position(), source.name()));
        return backup;
      } catch (ImageUnavailableException | CorruptDataException failure) {
        checkNotRemoved(group);
        deadline.waitForRetry("group " + group + ": " + failure.getMessage());
      } catch (IOException failure) {
        throw new UncheckedIOException(failure);
      }
    }
  }

  private CommittedPrefix waitForCommittedPrefix(GroupId group, RetryDeadline deadline) {
    while (true) {
      Optional<CommittedPrefix> prefix = findCommittedPrefix(group);
      if (prefix.isPresent()) {
        return prefix.get();
      }
      checkNotRemoved(group);
      deadline.waitForRetry(
          "group " + group + " to answer with a leader and a majority of its voters");
    }
  }

  private void checkNotRemoved(GroupId group) {
    if (admin.getConfig().readCurrentLayout().isRemoved(group)) {
      throw new GroupRemovedException(group);
    }
  }

  private Optional<CommittedPrefix> findCommittedPrefix(GroupId group) {
    GroupView view = admin.observeGroup(group);
    refusedSlotsByGroup.put(group, view.getDisputedSlots());
    return view.findCurrentOwnership()
        .flatMap(_ -> view.findConfirmedCommitIndex())
        .map(index ->
            new CommittedPrefix(
                requireNonNull(view.findLeader().orElseThrow().report().history()).id(), index));
  }

  private GroupBackup copyFrom(
      MemberStatus source, GroupCopy copy, CommittedPrefix required, RetryDeadline deadline)
      throws IOException {
    Path backups = repository.getDirectory();
    GroupArchive archive =
        GroupArchive.findLatestBranch(backups, copy.group(), required.historyId());
    try (ImageSource image = images.openImage(source.name(), requireNonNull(source.address()))) {
      // The source may have restarted on any volume since its status.
      HistoryId historyId = image.getManifest().historyId();
      CommittedPrefix expected =
          historyId.equals(required.historyId())
              ? required
              : findCommittedPrefix(copy.group()).orElse(required); // After a forced recovery.
      if (!historyId.equals(expected.historyId())) {
        throw new ImageUnavailableException(
            "%s has a volume of history %s, not of %s"
                .formatted(source.name(), historyId.value(), expected.historyId().value()));
      }
      if (expected.lastIndex().isAfter(image.getManifest().log().lastIndex())) {
        throw new ImageUnavailableException(
            source.name() + " has not applied index " + expected.lastIndex() + " yet");
      }
      RateLimiter limiter = new RateLimiter(options.bytesPerSecond());
      return copy.copyImage(
          image,
          source.name(),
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
    try (LogClient log = new LogClient(images, () -> LogClient.findLeader(admin, backup.group()))) {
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

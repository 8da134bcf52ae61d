package io.rejoindb.simulation.backup;

import static io.rejoindb.simulation.kernel.EventLoop.MILLISECOND;
import static java.util.Objects.requireNonNull;

import io.rejoindb.backup.archive.GroupArchive;
import io.rejoindb.backup.plan.BackupPlan;
import io.rejoindb.backup.plan.CommittedPrefix;
import io.rejoindb.backup.repository.BackupManifest;
import io.rejoindb.backup.repository.BackupManifest.GroupBackup;
import io.rejoindb.backup.repository.BackupRepository;
import io.rejoindb.config.ClusterLayout;
import io.rejoindb.config.SlotOwnership;
import io.rejoindb.consensus.model.GroupId;
import io.rejoindb.consensus.model.History;
import io.rejoindb.consensus.model.HistoryId;
import io.rejoindb.consensus.model.LogEntry;
import io.rejoindb.records.keyspace.LoggedState;
import io.rejoindb.records.keyspace.Timeline;
import io.rejoindb.records.keyspace.VersionEpochs;
import io.rejoindb.simulation.host.CoreHost;
import io.rejoindb.simulation.serving.ServingHost;
import io.rejoindb.store.RowReader;
import io.rejoindb.store.memory.MemoryRowStore;
import io.rejoindb.store.state.OwnershipRows;
import io.rejoindb.transfer.ArchiveRequest;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Follows a {@link BackupPlan}, and copies each group from any member that has a store. */
final class SimulatedBackup {
  private static final long RETRY_DELAY = 100 * MILLISECOND;

  private final BackupSite site;
  private final ArchiverProcess process;
  private final BackupRepository repository;
  private final Runnable onEnd;
  private final BackupPlan plan;
  private int pendingCopyCount;

  SimulatedBackup(
      BackupSite site, ArchiverProcess process, BackupRepository repository, Runnable onEnd) {
    this.site = site;
    this.process = process;
    this.repository = repository;
    this.onEnd = onEnd;
    plan =
        new BackupPlan(
            ServingHost.CLUSTER_ID, site.readConfiguredLayout(), Map.of(), site.readTime());
  }

  void start() throws IOException {
    repository.prepareForWriting();
    observeGroups();
    takeNextStep();
  }

  private void takeNextStep() throws IOException {
    switch (plan.planNextStep()) {
      case BackupPlan.Complete(BackupManifest manifest) -> {
        String name = repository.commitPartial(manifest);
        site.environment.trace().recordDecision("backup", () -> "wrote " + name);
        site.environment.counters().increment(BackupPath.BACKUP_WRITTEN);
        onEnd.run();
      }
      case BackupPlan.FirstCopies(List<GroupId> groups) -> copyGroups(groups);
      case BackupPlan.RepeatedCopies step -> {
        site.environment.counters().increment(BackupPath.COPIES_REPEATED);
        if (step.isStalled()) {
          observeGroups();
        }
        process.schedule(RETRY_DELAY, () -> copyGroups(step.groups()));
      }
    }
  }

  private void observeGroups() {
    ClusterLayout configured = site.readConfiguredLayout();
    ClusterLayout listed = plan.getLayout();
    Map<GroupId, SlotOwnership> ownership = new TreeMap<>();
    for (GroupId group : site.clusters.keySet()) {
      CoreHost core =
          configured.hasGroup(group) || listed.hasGroup(group) ? drawMember(group) : null;
      if (core != null) {
        ownership.put(group, readOwnership(group, core.getStorage().getRows().getLatestRows()));
      }
    }
    plan.recordObservation(configured, ownership);
  }

  private void copyGroups(List<GroupId> groups) throws IOException {
    pendingCopyCount = groups.size();
    groups.forEach(group -> process.schedule(drawDelay(), () -> fetchPrefix(group)));
    if (groups.isEmpty()) {
      takeNextStep();
    }
  }

  private void fetchPrefix(GroupId group) {
    List<History> histories = new ArrayList<>();
    site.leaders.fetchReply(
        group,
        ArchiveRequest.PROBE,
        histories::add,
        reply -> {
          ArchiveRequest end = reply == null ? null : reply.logEnd();
          process.schedule(
              drawDelay(),
              () -> {
                if (end == null
                    || !tryCopy(
                        group, new CommittedPrefix(histories.getFirst(), end.after().index()))) {
                  process.schedule(RETRY_DELAY, () -> fetchPrefix(group));
                } else if (--pendingCopyCount == 0) {
                  takeNextStep();
                }
              });
        });
  }

  private boolean tryCopy(GroupId group, CommittedPrefix prefix) throws IOException {
    CoreHost source = drawMember(group);
    if (source == null) {
      return false;
    }
    HistoryId historyId = requireNonNull(source.getStorage().getHistory()).id();
    MemoryRowStore store = source.getStorage().getRows();
    RowReader rows = store.getLatestRows();
    LogEntry lastEntry =
        requireNonNull(site.records.get(group)).findEntry(historyId, store.getAppliedIndex());
    if (prefix.findShortfall(historyId, store.getAppliedIndex()) != null
        || !VersionEpochs.hasEnteredHistory(prefix.history(), rows::getValue)
        || lastEntry == null) {
      return false;
    }
    GroupBackup copy =
        new GroupBackup(
            group,
            source.getProcess().getMember().name(),
            historyId,
            lastEntry.position(),
            Timeline.readLastMark(rows),
            GroupArchive.findLatestBranch(repository.getDirectory(), group, historyId).branch(),
            0,
            Math.max(site.readTime().toEpochMilli(), LoggedState.readClockMillis(rows)),
            readOwnership(group, rows),
            0,
            List.of());
    site.environment
        .trace()
        .recordDecision(
            "backup", () -> "copies " + copy.position() + " from " + group + ":" + source);
    site.saveCheckpoint(copy, store.getRows());
    repository
        .getDirectory()
        .disk()
        .createDirectory(BackupRepository.getGroupDirectory(BackupRepository.PARTIAL_NAME, group));
    plan.recordCopy(copy);
    return true;
  }

  private @Nullable CoreHost drawMember(GroupId group) {
    List<CoreHost> cores =
        requireNonNull(site.clusters.get(group)).listProcesses().stream()
            .filter(member -> !member.getMember().isWitness())
            .flatMap(member -> Stream.ofNullable(member.getCore()))
            .filter(core -> core.getStorage().hasStore() && core.getStorage().getHistory() != null)
            .toList();
    return cores.isEmpty() ? null : site.random.drawElement(cores);
  }

  private SlotOwnership readOwnership(GroupId group, RowReader rows) {
    return OwnershipRows.readOwnership(rows, site.readConfiguredLayout().getInitialSlots(group));
  }

  private long drawDelay() {
    return site.random.drawLogUniform(MILLISECOND, 500 * MILLISECOND);
  }
}

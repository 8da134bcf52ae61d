package io.rejoindb.server.http;

import io.rejoindb.admin.protocol.ForeignVolume;
import io.rejoindb.admin.protocol.ProcessConfiguration;
import io.rejoindb.admin.protocol.ProcessDiagnostics;
import io.rejoindb.admin.protocol.ProcessStatus;
import io.rejoindb.admin.protocol.RecentEvents;
import io.rejoindb.admin.protocol.SlotsReport;
import io.rejoindb.config.ProductVersion;
import io.rejoindb.config.Settings;
import io.rejoindb.config.StartSettings;
import io.rejoindb.consensus.Replica;
import io.rejoindb.consensus.model.GroupFormat;
import io.rejoindb.consensus.model.GroupId;
import io.rejoindb.consensus.status.ReplicaStatus;
import io.rejoindb.records.RecordService;
import io.rejoindb.records.moves.SlotMover;
import io.rejoindb.server.node.CoreUnavailableException;
import io.rejoindb.server.node.NodeHandle;
import io.rejoindb.server.node.NodeState;
import io.rejoindb.store.state.GroupState;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Blocking access to a node's cores, in the terms of the administration protocol. */
final class NodeInspector {
  private static final long CORE_TIMEOUT_SECONDS = 5;

  private final NodeHandle node;
  private final MetricSources metricSources;
  private final ResourceMonitor resourceMonitor;

  NodeInspector(NodeHandle node, MetricSources metricSources) {
    this.metricSources = metricSources;
    this.node = node;
    resourceMonitor = new ResourceMonitor(() -> ResourceReader.readUsage(node));
  }

  ProcessStatus getStatus() {
    ForeignVolume earlierVolume = node.findForeignVolume();
    // All calls are queued before the first wait, so that a witness answers in one pass.
    Map<GroupId, CompletableFuture<ReplicaStatus>> calls = new LinkedHashMap<>();
    node.getGroups().forEach(group -> calls.put(group, node.callCore(group, Replica::getStatus)));
    List<ProcessStatus.Core> cores = new ArrayList<>();
    calls.forEach((group, call) ->
        waitForCore(call).ifPresent(status -> cores.add(new ProcessStatus.Core(group, status))));
    NodeState state = node.getState();
    ProcessStatus.SnapshotCopy snapshotCopy =
        metricSources
            .findTransferProgress()
            .map(progress ->
                new ProcessStatus.SnapshotCopy(
                    progress.source(), progress.completedBytes(), progress.totalBytes()))
            .orElse(null);
    return new ProcessStatus(
        node.getName(),
        convertPhase(state.phase()),
        state.reason(),
        cores,
        snapshotCopy,
        metricSources.findRecentTraffic().orElse(null),
        resourceMonitor.findUsage().orElse(null),
        getConfiguration(),
        findSlotsReport(),
        metricSources.findCorruptLog().map(SetAsideLogs::convertLog).orElse(null),
        // An offer in the cores needs its volume, although it may start or end during this call.
        Optional.ofNullable(node.findForeignVolume()).orElse(earlierVolume),
        new ProcessDiagnostics(
            ProductVersion.CURRENT,
            StartSettings.formatValues(node.getConfig()),
            node.listFaults()));
  }

  private @Nullable SlotsReport findSlotsReport() {
    RecordService records = node.findRecordService();
    if (records == null) {
      return null;
    }
    GroupId group = node.getGroups().getFirst();
    SlotMover mover = records.findMover();
    List<SlotsReport.Progress> progress = new ArrayList<>();
    if (mover != null) {
      mover
          .getCopiedBytes()
          .forEach((id, byteCount) -> progress.add(new SlotsReport.Progress(id, byteCount)));
    }
    boolean isLeader = node.getView(group).isServing() && records.hasCurrentOwnership();
    return new SlotsReport(group, isLeader, records.getOwnership(), progress);
  }

  private ProcessConfiguration getConfiguration() {
    RecordService records = node.findRecordService();
    GroupState applied = records == null ? null : records.findGroupState();
    return new ProcessConfiguration(
        GroupFormat.LATEST,
        node.getConfig().getLayout().getDimensions(),
        node.getConfig().get(Settings.TOKEN_WINDOW).toMillis(),
        applied == null ? null : applied.format(),
        applied == null ? null : applied.settings());
  }

  RecentEvents getEvents() {
    return new RecentEvents(
        node.getRecentEvents().stream()
            .map(event ->
                new RecentEvents.Event(
                    event.time(), event.group(), event.kind(), event.member(), event.detail()))
            .toList());
  }

  void checkGroup(GroupId group) {
    if (!node.getGroups().contains(group)) {
      throw new IllegalArgumentException(node.getName() + " is not a member of group " + group);
    }
  }

  <T> T callCore(GroupId group, Function<Replica, T> action) {
    checkGroup(group);
    return waitForCore(node.callCore(group, action))
        .orElseThrow(() ->
            new CoreUnavailableException("the process is in phase " + node.getState().phase()));
  }

  /** Returns the result of {@code call}, or nothing if the process runs no core for its group. */
  private static <T> Optional<T> waitForCore(CompletableFuture<T> call) {
    try {
      return Optional.of(call.get(CORE_TIMEOUT_SECONDS, TimeUnit.SECONDS));
    } catch (ExecutionException e) {
      if (e.getCause() instanceof CoreUnavailableException) {
        return Optional.empty();
      }
      throw new IllegalStateException("the call to the core failed: " + e.getCause(), e);
    } catch (TimeoutException e) {
      throw new IllegalStateException(
          "the core did not answer in " + CORE_TIMEOUT_SECONDS + " s", e);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new IllegalStateException("interrupted while waiting for the core", e);
    }
  }

  private static ProcessStatus.State convertPhase(NodeState.Phase phase) {
    return switch (phase) {
      case STARTING -> ProcessStatus.State.STARTING;
      case WAITING_FOR_LOCK -> ProcessStatus.State.WAITING_FOR_LOCK;
      case WAITING_FOR_PORT -> ProcessStatus.State.WAITING_FOR_PORT;
      case DISK_FULL -> ProcessStatus.State.DISK_FULL;
      case RUNNING -> ProcessStatus.State.RUNNING;
      case REFUSED -> ProcessStatus.State.REFUSED;
      case STOPPING -> ProcessStatus.State.STOPPING;
    };
  }
}

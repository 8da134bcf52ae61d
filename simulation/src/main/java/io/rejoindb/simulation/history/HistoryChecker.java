package io.rejoindb.simulation.history;

import static java.util.Objects.requireNonNull;

import io.rejoindb.config.SlotOwnership;
import io.rejoindb.consensus.model.AgreedTime;
import io.rejoindb.consensus.model.GroupId;
import io.rejoindb.consensus.model.History;
import io.rejoindb.consensus.model.HistoryId;
import io.rejoindb.consensus.model.LogEntry;
import io.rejoindb.consensus.model.LogPosition;
import io.rejoindb.consensus.port.ServingSession;
import io.rejoindb.resp.Reply;
import io.rejoindb.simulation.host.ClientRequest;
import io.rejoindb.simulation.host.Cluster;
import io.rejoindb.simulation.host.CoreHost;
import io.rejoindb.simulation.host.PassObserver;
import io.rejoindb.simulation.host.ProcessClocks;
import io.rejoindb.simulation.host.WritePayloads;
import io.rejoindb.simulation.kernel.EventLoop;
import io.rejoindb.simulation.kernel.Violation;
import io.rejoindb.simulation.model.ModelState;
import io.rejoindb.simulation.serving.ProposedEntry;
import io.rejoindb.simulation.serving.ServingHosts;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Checks that the clients' history is linearizable, without a search: leaders report the order in
 * which they execute writes, and the model runs those that commit in that order. A wrong report can
 * fail a run, but cannot hide a wrong reply.
 */
public final class HistoryChecker implements PassObserver, ServingHosts.Listener {
  private final Cluster cluster;
  private final EventLoop loop;
  private final GroupId group;
  private final ClusterHistory clusterHistory;
  private final Step root;
  private final StepEvaluator evaluator;
  private final ReplyChecker replyChecker;
  private final Map<HistoryId, CommittedPath> paths = new LinkedHashMap<>();
  private final Map<Long, Step> lastStepsByWriteId = new HashMap<>();
  private final Set<ConnectionHistory> busyConnections = new LinkedHashSet<>();

  private final Set<Step> stepsAfterTheirReply = new HashSet<>();

  /** The writes that have no result yet, by their first command. */
  private final Map<List<String>, Operation> openWrites = new HashMap<>();

  public HistoryChecker(Cluster cluster, GroupId group, ClusterHistory clusterHistory) {
    this.cluster = cluster;
    this.group = group;
    this.clusterHistory = clusterHistory;
    loop = cluster.getEnvironment().loop();
    root =
        Step.createRoot(SlotOwnership.createInitial(clusterHistory.layout.getInitialSlots(group)));
    evaluator = clusterHistory.evaluator;
    replyChecker = new ReplyChecker(paths.values(), clusterHistory);
    lastStepsByWriteId.put(ClientRequest.NO_ID, root);
  }

  /**
   * Returns whether a write that starts with {@code words} could be mistaken for an earlier one.
   */
  public boolean isAmbiguous(List<String> words) {
    return openWrites.containsKey(words);
  }

  /** Records operations that a client sends now, none of which may be ambiguous. */
  public List<Operation> addPipeline(
      ConnectionHistory connection, List<Operation.Content> contents) {
    List<Operation> operations = connection.addPipeline(contents);
    for (Operation operation : operations) {
      if (operation.content.isWrite()) {
        openWrites.put(operation.content.commands().getFirst(), operation);
      }
    }
    busyConnections.add(connection);
    return operations;
  }

  /** Checks the reply to the oldest pending operation of {@code connection}, and returns that. */
  public Operation addReply(ConnectionHistory connection, Reply reply) {
    Operation operation = connection.addReply(reply);
    replyChecker.checkReply(operation);
    PipelineOrder.checkReadBehindRedirection(operation);
    if (operation.content.isWrite() && operation.hasResult()) {
      openWrites.remove(operation.content.commands().getFirst());
    }
    if (connection.listPendingOperations().isEmpty()) {
      removeConnection(connection);
    }
    return operation;
  }

  /** Stops to expect replies on {@code connection}. Its writes may still take effect. */
  public void removeConnection(ConnectionHistory connection) {
    busyConnections.remove(connection);
  }

  /**
   * Returns whether {@code history} has acquired a slot between the redirection of a write and the
   * release of an earlier request for it. That request is then blocked, and the connection closes.
   */
  public boolean hasSlotReturnedToHeldRequest(
      ConnectionHistory connection, @Nullable History history) {
    CommittedPath path = history == null ? null : paths.get(history.id());
    return path != null
        && connection.streamWritesRedirectedBehindRequest().anyMatch(path::hasAcquiredSlotAfter);
  }

  public ModelState getCommittedState(HistoryId historyId) {
    return getPath(historyId).getLastStep().getState();
  }

  @Override
  public void onEntryProposed(ProposedEntry entry) {
    long timeMillis = ProcessClocks.getCorrectMillis(loop);
    Step parent = requireNonNull(lastStepsByWriteId.get(entry.previousWriteId()));
    Step step =
        new Step(
            parent,
            entry.historyId(),
            entry.clockMillis(),
            timeMillis,
            entry.initialOwnership(),
            null);
    for (ProposedEntry.Write write : entry.writes()) {
      Operation operation = openWrites.get(write.firstCommand());
      if (operation == null) {
        throw new Violation(
            "WritesApplyOnce",
            Operation.abbreviateValues(write.firstCommand()) + " is executed after its reply");
      }
      step =
          new Step(
              step,
              entry.historyId(),
              entry.clockMillis(),
              timeMillis,
              write.ownership(),
              new Step.Execution(operation, write.reply(), write.isSnapshotRead()));
      operation.executions.add(step);
      if (operation.reply != null) {
        stepsAfterTheirReply.add(step);
      }
    }
    if (!step.ownership.equals(entry.finalOwnership())) {
      step =
          new Step(
              step,
              entry.historyId(),
              entry.clockMillis(),
              timeMillis,
              entry.finalOwnership(),
              null);
    }
    lastStepsByWriteId.put(entry.writeId(), step);
  }

  @Override
  public void onTimeRead(CoreHost core, AgreedTime time) {
    evaluator.tolerateClockError(core.getProcess().getClocks());
    for (ConnectionHistory connection : busyConnections) {
      for (Operation operation : connection.listPendingOperations()) {
        operation.minReachedMillis = Math.min(operation.minReachedMillis, time.reachedMillis());
      }
    }
  }

  @Override
  public void onEntriesCommitted(CoreHost core, HistoryId history, List<LogEntry> entries) {
    entries.forEach(entry -> commitEntry(history, ClientRequest.findWriteId(entry)));
  }

  @Override
  public void onWriteAcknowledged(CoreHost core, ClientRequest write, LogPosition position) {
    commitEntry(write.getHistoryId(), write.getId());
  }

  /** A forced history inherits what its store has applied. */
  @Override
  public void onServingStarted(CoreHost core, ServingSession session) {
    commitEntry(
        session.history().id(), WritePayloads.readLastExecutorWriteId(core.getStorage().getRows()));
  }

  private CommittedPath getPath(HistoryId historyId) {
    return paths.computeIfAbsent(
        historyId,
        _ -> {
          CommittedPath path =
              new CommittedPath(group, clusterHistory.layout.groupCount() > 1, historyId, root);
          clusterHistory.owners.addPath(path);
          return path;
        });
  }

  private void commitEntry(HistoryId historyId, long writeId) {
    CommittedPath path = getPath(historyId);
    Deque<Step> newSteps = new ArrayDeque<>(0);
    Step step = lastStepsByWriteId.getOrDefault(writeId, root);
    for (; step.depth > path.getLastStep().depth; step = requireNonNull(step.parent)) {
      newSteps.push(step);
    }
    if (!path.containsStep(step)) {
      throw new Violation(
          "EntriesExtendTheCommittedState",
          "request " + writeId + " commits, but was computed from another state");
    }
    newSteps.forEach(newStep -> commitStep(path, newStep));
  }

  private void commitStep(CommittedPath path, Step step) {
    if (step.execution != null && step.isWrite() && path.isOwnStep(step)) {
      Operation write = step.execution.operation();
      Step earlier = path.findExecution(write);
      if (earlier != null && path.isOwnStep(earlier)) {
        throw new Violation("WritesApplyOnce", write + " commits twice");
      }
      if (write.isRefused()) {
        throw new Violation(
            "RefusedWritesNeverApply", write + " commits after the reply " + write.reply);
      }
      if (stepsAfterTheirReply.contains(step)) {
        throw new Violation(
            "ReadsResolveUnknownOutcomes", write + " is executed after the reply " + write.reply);
      }
      PipelineOrder.checkWrite(path, write);
      cluster.notifyObservers(observer -> observer.onClientWriteCommitted(path.historyId));
    }
    if (!step.hasResult()) {
      evaluator.evaluateStep(path, step);
    }
    path.addStep(step, loop.getEventCount());
  }
}

package io.rejoindb.simulation.history;

import static java.util.Objects.requireNonNull;

import io.rejoindb.config.SlotOwnership;
import io.rejoindb.consensus.model.HistoryId;
import io.rejoindb.resp.Reply;
import io.rejoindb.simulation.model.ModelState;
import io.rejoindb.simulation.model.ReplyPattern;
import org.jspecify.annotations.Nullable;

/**
 * The start of a proposed entry, which sets the clock, one write of that entry, or its end if the
 * ownership has changed. Steps form a tree, in which each history commits one path.
 */
final class Step {
  /**
   * A leader's execution of a write.
   *
   * @param reply as the leader computed it; streamed parts must not be read
   * @param isSnapshotRead whether it changed nothing, and saw an earlier state than that of its
   *     step
   */
  record Execution(Operation operation, Reply reply, boolean isSnapshotRead) {}

  final @Nullable Step parent;
  final int depth;

  /** The history of the leader that proposed it. Null only for the root. */
  final @Nullable HistoryId historyId;

  final long clockMillis;
  final long proposalTimeMillis;
  final @Nullable Execution execution;

  /** As the leader reports it. It takes effect before the execution. */
  final SlotOwnership ownership;

  private @Nullable ModelState state;
  private ReplyPattern expectedReply = ReplyPattern.NULL;

  Step(
      @Nullable Step parent,
      @Nullable HistoryId historyId,
      long clockMillis,
      long proposalTimeMillis,
      SlotOwnership ownership,
      @Nullable Execution execution) {
    this.ownership = ownership;
    this.parent = parent;
    this.depth = parent == null ? 0 : parent.depth + 1;
    this.historyId = historyId;
    this.clockMillis = clockMillis;
    this.proposalTimeMillis = proposalTimeMillis;
    this.execution = execution;
  }

  static Step createRoot(SlotOwnership ownership) {
    Step root = new Step(null, null, 0, 0, ownership, null);
    root.state = ModelState.EMPTY;
    return root;
  }

  /** An empty {@code partition} stands for commands without a key. */
  boolean servesPartition(String partition) {
    return !ownership.needsConfirmation()
        && (partition.isEmpty() || ownership.servesSlot(ModelState.computeSlot(partition)));
  }

  /** Returns whether a write took effect exactly here. */
  boolean isWrite() {
    return execution != null && !execution.isSnapshotRead;
  }

  /** Returns whether some history has committed the step, which has therefore been evaluated. */
  boolean hasResult() {
    return state != null;
  }

  void setResult(ModelState resultingState, ReplyPattern reply) {
    state = resultingState;
    expectedReply = reply;
  }

  ModelState getState() {
    return requireNonNull(state);
  }

  ReplyPattern getExpectedReply() {
    return expectedReply;
  }
}

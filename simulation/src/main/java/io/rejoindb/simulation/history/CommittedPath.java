package io.rejoindb.simulation.history;

import io.rejoindb.consensus.model.GroupId;
import io.rejoindb.consensus.model.HistoryId;
import io.rejoindb.simulation.model.ModelState;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The steps that one history has committed or inherited, in order. */
final class CommittedPath {
  private record Commit(Step step, long eventCount) {}

  final GroupId group;
  final boolean hasOtherGroups;
  final HistoryId historyId;
  private final List<Commit> commits = new ArrayList<>();

  CommittedPath(GroupId group, boolean hasOtherGroups, HistoryId historyId, Step root) {
    this.group = group;
    this.hasOtherGroups = hasOtherGroups;
    this.historyId = historyId;
    addStep(root, 0);
  }

  void addStep(Step step, long eventCount) {
    commits.add(new Commit(step, eventCount));
  }

  Step getStep(int depth) {
    return commits.get(depth).step;
  }

  Step getLastStep() {
    return commits.getLast().step;
  }

  boolean containsStep(Step step) {
    return step.depth < commits.size() && getStep(step.depth).equals(step);
  }

  /** Returns whether a leader of this history proposed {@code step}. */
  boolean isOwnStep(Step step) {
    return historyId.equals(step.historyId);
  }

  /** Returns the last committed execution of {@code operation}, or null. */
  @Nullable Step findExecution(Operation operation) {
    for (Step step : operation.executions.reversed()) {
      if (containsStep(step)) {
        return step;
      }
    }
    return null;
  }

  /** Returns whether a step that committed after {@code operation} was sent acquired its slot. */
  boolean hasAcquiredSlotAfter(Operation operation) {
    int slot = ModelState.computeSlot(operation.keyPartition);
    return commits.subList(findDepthAtSending(operation), commits.size()).stream()
        .map(commit -> commit.step.ownership)
        .dropWhile(ownership -> ownership.ownsSlot(slot))
        .anyMatch(ownership -> ownership.ownsSlot(slot));
  }

  /** Returns the depth of the last step that was committed before {@code operation} was sent. */
  int findDepthAtSending(Operation operation) {
    int depth = commits.size() - 1;
    while (commits.get(depth).eventCount >= operation.pipeline.sendEventCount()) {
      depth--;
    }
    return depth;
  }
}

package io.rejoindb.simulation.history;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import io.rejoindb.resp.Reply;
import io.rejoindb.simulation.kernel.Violation;
import io.rejoindb.simulation.model.ModelState;
import io.rejoindb.simulation.model.ReplyPattern;
import io.rejoindb.simulation.model.Variable;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Checks each reply that a client receives against the committed steps. */
final class ReplyChecker {
  /** The agreed time is sampled only now and then, and may step back in between. */
  private static final long LATE_EXPIRY_TOLERANCE_MILLIS = 20;

  private final Collection<CommittedPath> paths;
  private final StepEvaluator evaluator;
  private final VersionsNeverRepeat versions;

  /** {@code paths} is a view with one path for each history, oldest first. */
  ReplyChecker(Collection<CommittedPath> paths, ClusterHistory history) {
    this.paths = paths;
    evaluator = history.evaluator;
    versions = history.versions;
  }

  void checkReply(Operation operation) {
    operation.isAbortedBeforeExecution =
        isAborted(operation) && paths.stream().noneMatch(path -> isCommitted(path, operation));
    if (operation.isRefused()) {
      paths.forEach(path -> checkRefusal(path, operation));
    } else if (operation.hasResult()) {
      List<ReplyPattern> expectedReplies = new ArrayList<>();
      if (paths.stream().noneMatch(path -> matchResult(path, operation, expectedReplies))) {
        throw new Violation(
            "RepliesAreLinearizable",
            Operation.abbreviateValues(
                "%s got %s, expected one of %s"
                    .formatted(
                        operation, operation.reply, expectedReplies.stream().distinct().toList())));
      }
    }
  }

  private static boolean isAborted(Operation operation) {
    return !operation.watches.isEmpty() && Reply.NULL.equals(operation.reply);
  }

  private static boolean isCommitted(CommittedPath path, Operation operation) {
    Step execution = path.findExecution(operation);
    return execution != null && path.isOwnStep(execution);
  }

  private void checkRefusal(CommittedPath path, Operation operation) {
    if (isCommitted(path, operation)) {
      throw new Violation(
          "RefusedWritesNeverApply", operation + " is committed, but got " + operation.reply);
    }
    if (operation.getErrorCode().equals("ROLLEDBACK") && paths.size() == 1) {
      throw new Violation(
          "RepliesAreLinearizable", operation + " got " + operation.reply + " in the only history");
    }
    PipelineOrder.checkRefusal(path, operation);
  }

  private boolean matchResult(
      CommittedPath path, Operation operation, List<ReplyPattern> expectedReplies) {
    if (operation.content.isWrite()) {
      Step execution = path.findExecution(operation);
      if (execution == null || !path.isOwnStep(execution)) {
        return false;
      }
      if (execution.isWrite() || isAborted(operation)) {
        expectedReplies.add(execution.getExpectedReply());
        Map<Variable, Long> bindings = new LinkedHashMap<>();
        boolean isMatch =
            execution.getExpectedReply().matches(requireNonNull(operation.reply), bindings);
        if (isMatch) {
          bindVariables(operation, bindings);
        }
        return isMatch;
      }
    }
    return matchRead(path, operation, expectedReplies);
  }

  private boolean matchRead(
      CommittedPath path, Operation read, List<ReplyPattern> expectedReplies) {
    Set<Map<Variable, Long>> possibleBindings = new HashSet<>();
    int maxDepth = PipelineOrder.findMaxDepth(path, read);
    for (int depth = PipelineOrder.findMinDepth(path, read);
        depth <= maxDepth && !possibleBindings.contains(Map.of());
        depth++) {
      Step step = path.getStep(depth);
      ReplyPattern expected = evaluator.evaluateRead(path, step, step.getState(), read);
      if (expected != null && !showsOverdueKey(path, step, read)) {
        expectedReplies.add(expected);
        Map<Variable, Long> bindings = new LinkedHashMap<>();
        if (expected.matches(requireNonNull(read.reply), bindings)) {
          possibleBindings.add(bindings);
          // The earliest step that fits leaves the most choice to the connection's later reads.
          read.observedStep = requireNonNullElse(read.observedStep, step);
        }
      }
    }
    if (possibleBindings.size() == 1 && paths.size() == 1) {
      bindVariables(read, possibleBindings.iterator().next());
    }
    return !possibleBindings.isEmpty();
  }

  /**
   * Returns whether the reply depends on a key that was due for as long as the read was pending.
   */
  private boolean showsOverdueKey(CommittedPath path, Step step, Operation read) {
    if (read.minReachedMillis == Long.MAX_VALUE) {
      return false;
    }
    ModelState state =
        step.getState().expireKeys(read.minReachedMillis - LATE_EXPIRY_TOLERANCE_MILLIS);
    if (state.equals(step.getState())) {
      return false;
    }
    ReplyPattern expected = evaluator.evaluateRead(path, step, state, read);
    return expected == null || !expected.matches(requireNonNull(read.reply), new HashMap<>());
  }

  private void bindVariables(Operation operation, Map<Variable, Long> bindings) {
    operation.hasBoundVariables = true;
    bindings.forEach((variable, value) -> {
      variable.bindValue(value);
      Variable.VersionOrigin origin = variable.findOrigin();
      if (origin != null) {
        versions.addVersion(origin, value, operation);
      }
    });
  }
}

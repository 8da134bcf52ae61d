package io.rejoindb.simulation.history;

import io.rejoindb.simulation.kernel.Violation;
import org.jspecify.annotations.Nullable;

/** The order that docs/commands.md promises among the operations of one connection. */
final class PipelineOrder {
  private PipelineOrder() {}

  /** Checks a write that is about to be added to {@code path}. */
  static void checkWrite(CommittedPath path, Operation write) {
    for (Operation later : write.connection.listSuccessors(write)) {
      Step step = findEffectiveStep(path, later);
      if (step != null && path.isOwnStep(step)) {
        throw new Violation("PipelinesKeepTheirOrder", write + " takes effect after " + later);
      }
    }
    write.connection.listPredecessors(write).forEach(earlier -> checkNoHole(path, earlier, write));
  }

  /** Checks the committed writes behind an operation that has just been refused. */
  static void checkRefusal(CommittedPath path, Operation refused) {
    for (Operation later : refused.connection.listSuccessors(refused)) {
      if (path.findExecution(later) != null) {
        checkNoHole(path, refused, later);
      }
    }
  }

  /** Libraries resend only the redirected write, which would then take effect after the read. */
  static void checkReadBehindRedirection(Operation read) {
    if (read.content.isWrite() || !read.hasResult() || read.connection.hasIndependentWrites) {
      return;
    }
    for (Operation earlier : read.connection.listPredecessors(read)) {
      if (earlier.isRedirectedWrite()
          && (earlier.keyPartition.equals(read.keyPartition) || !earlier.isRedirectedToGroup())) {
        throw new Violation(
            "PipelinesKeepTheirOrder", read + " is executed behind the redirected " + earlier);
      }
    }
  }

  private static void checkNoHole(CommittedPath path, Operation earlier, Operation committed) {
    if (earlier.content.isWrite()
        && !earlier.connection.hasIndependentWrites
        && !isInOtherGroup(path, earlier, committed)
        && earlier.executions.stream()
            .noneMatch(step -> path.containsStep(step) || !path.isOwnStep(step))) {
      throw new Violation(
          "PipelinesHaveNoHoles",
          committed + " commits without " + earlier + ", which got " + earlier.reply);
    }
  }

  /** A write to a slot that stays is executed behind one whose slot is in another group. */
  private static boolean isInOtherGroup(
      CommittedPath path, Operation earlier, Operation committed) {
    return path.hasOtherGroups
        && !earlier.keyPartition.isEmpty()
        && !earlier.keyPartition.equals(committed.keyPartition)
        && earlier.mayBeRedirectedToGroup();
  }

  /** Returns the least depth that {@code read} may observe. */
  static int findMinDepth(CommittedPath path, Operation read) {
    int depth = path.findDepthAtSending(read);
    for (Operation earlier : read.connection.listPredecessors(read)) {
      Step step = findEffectiveStep(path, earlier);
      depth = step == null ? depth : Math.max(depth, step.depth);
    }
    return depth;
  }

  /** Returns the greatest depth that {@code read} may observe. */
  static int findMaxDepth(CommittedPath path, Operation read) {
    int depth = path.getLastStep().depth;
    for (Operation later : read.connection.listSuccessors(read)) {
      Step step = findEffectiveStep(path, later);
      depth = step == null || !path.isOwnStep(step) ? depth : Math.min(depth, step.depth - 1);
    }
    return depth;
  }

  private static @Nullable Step findEffectiveStep(CommittedPath path, Operation operation) {
    Step observed = operation.observedStep;
    if (observed != null) {
      return path.containsStep(observed) ? observed : null;
    }
    Step execution = path.findExecution(operation);
    return execution != null && execution.isWrite() ? execution : null;
  }
}

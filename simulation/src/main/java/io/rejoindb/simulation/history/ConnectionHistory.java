package io.rejoindb.simulation.history;

import io.rejoindb.resp.Reply;
import io.rejoindb.simulation.host.ProcessClocks;
import io.rejoindb.simulation.kernel.EventLoop;
import java.util.ArrayList;
import java.util.List;

/** The operations of one connection, in the order of sending. */
public final class ConnectionHistory {
  /**
   * Operations that a client sends without a pause.
   *
   * @param firstPendingIndex the connection's oldest operation that had no reply at that time
   */
  record Pipeline(
      int firstIndex, int firstPendingIndex, long sendEventCount, long sendTimeMillis) {}

  final boolean hasIndependentWrites;
  private final String name;
  private final EventLoop loop;
  private final List<Operation> operations = new ArrayList<>();
  private final List<Operation> watches = new ArrayList<>();
  private int repliedCount;

  public ConnectionHistory(String name, EventLoop loop, boolean hasIndependentWrites) {
    this.name = name;
    this.loop = loop;
    this.hasIndependentWrites = hasIndependentWrites;
  }

  /** Returns the operations without a reply, oldest first. */
  public List<Operation> listPendingOperations() {
    return operations.subList(repliedCount, operations.size());
  }

  /**
   * Returns whether the server may close the connection because of a refusal: a dependent write was
   * refused, and the last write was not executed or has no reply.
   */
  public boolean isBlockedByRefusal() {
    // A watched transaction gets nil in place of a redirection. That is no result either, even if a
    // leader had executed it in an entry that did not commit.
    List<Operation> answeredWrites =
        operations.subList(0, repliedCount).stream()
            .filter(operation -> operation.content.isWrite())
            .toList();
    return !hasIndependentWrites
        && answeredWrites.stream().anyMatch(write -> !write.hasResult())
        && (!answeredWrites.getLast().hasResult()
            || answeredWrites.getLast().executions.isEmpty()
            || listPendingOperations().stream().anyMatch(pending -> pending.content.isWrite()));
  }

  List<Operation> addPipeline(List<Operation.Content> contents) {
    Pipeline pipeline =
        new Pipeline(
            operations.size(),
            repliedCount,
            loop.getEventCount(),
            ProcessClocks.getCorrectMillis(loop));
    for (Operation.Content content : contents) {
      operations.add(
          new Operation(
              content,
              this,
              pipeline,
              operations.size(),
              content.isTransaction() ? List.copyOf(watches) : List.of()));
      if (content.isTransaction()) {
        watches.clear();
      } else if (content.isCommand("WATCH")) {
        watches.add(operations.getLast());
      }
    }
    return List.copyOf(operations.subList(pipeline.firstIndex, operations.size()));
  }

  Operation addReply(Reply reply) {
    Operation operation = operations.get(repliedCount++);
    operation.reply = reply;
    return operation;
  }

  /**
   * Returns the operations that were pending when {@code operation} was sent, and must precede it.
   */
  List<Operation> listPredecessors(Operation operation) {
    return operations.subList(operation.pipeline.firstPendingIndex, operation.index).stream()
        .filter(operation::isOrderedWith)
        .toList();
  }

  /** Returns the operations that have {@code operation} as a predecessor. */
  List<Operation> listSuccessors(Operation operation) {
    return operations.subList(operation.index + 1, operations.size()).stream()
        .takeWhile(later -> later.pipeline.firstPendingIndex <= operation.index)
        .filter(operation::isOrderedWith)
        .toList();
  }

  @Override
  public String toString() {
    return name;
  }
}

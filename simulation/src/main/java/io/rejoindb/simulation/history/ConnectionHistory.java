package io.rejoindb.simulation.history;

import io.rejoindb.resp.Reply;
import io.rejoindb.simulation.host.ProcessClocks;
import io.rejoindb.simulation.kernel.EventLoop;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The operations of one connection, in the order of sending. */
public final class ConnectionHistory {
  /**
   * Operations that a client sends without a pause.
   *
   * @param firstPendingIndex the connection's oldest operation that had no reply at that time
   */
  record Pipeline(
      int firstIndex, int firstPendingIndex, long sendEventCount, long sendTimeMillis) {}

  /** Longer than the server waits for the end of a pipeline. */
  private static final long MAX_CLOSE_DELAY_MILLIS = 1_000;

  /** The server's 10 checks take at least 90 ms, less 20 ms that a segment can be in transit. */
  private static final long MIN_PIPELINE_GAP_MILLIS = 70;

  final boolean hasIndependentWrites;
  private final String name;
  private final EventLoop loop;
  private final List<Operation> operations = new ArrayList<>();
  private final List<Operation> watches = new ArrayList<>();
  private int repliedCount;

  /** The first write without a result since the last one that was executed with one. */
  private @Nullable Operation firstRefusedWrite;

  public ConnectionHistory(String name, EventLoop loop, boolean hasIndependentWrites) {
    this.name = name;
    this.loop = loop;
    this.hasIndependentWrites = hasIndependentWrites;
  }

  /** Returns the operations without a reply, oldest first. */
  public List<Operation> listPendingOperations() {
    return operations.subList(repliedCount, operations.size());
  }

  /** Returns whether dependent writes have been refused for at least {@code durationMillis}. */
  public boolean isRefusedFor(long durationMillis) {
    return !hasIndependentWrites
        && firstRefusedWrite != null
        && ProcessClocks.getCorrectMillis(loop) - firstRefusedWrite.pipeline.sendTimeMillis
            >= durationMillis;
  }

  /**
   * Returns whether an operation was not executed behind a refused write that it must not pass, and
   * its close may still be due. That close follows the reply at once, unless the server had to send
   * the reply early to make room for later operations.
   *
   * @param hasServerPaused whether a pause of the server may have delayed the close further
   */
  public boolean hasBlockedOperation(boolean hasServerPaused) {
    int minIndex =
        repliedCount == 0 ? 0 : operations.get(repliedCount - 1).pipeline.firstPendingIndex;
    int delayIndex = findIndexBeforeCloseDelay(repliedCount - 1);
    int minEarlyIndex = hasServerPaused ? findIndexBeforeCloseDelay(delayIndex - 1) : delayIndex;
    List<Operation> candidates =
        operations.stream()
            .filter(each ->
                each.index >= minIndex || (each.index >= minEarlyIndex && hasSuccessor(each)))
            .toList();
    return !hasIndependentWrites
        && operations.stream()
            .filter(each -> each.content.isWrite() && each.reply != null && !each.hasResult())
            .anyMatch(
                refused -> candidates.stream().anyMatch(later -> isBlockedBy(later, refused)));
  }

  /**
   * Returns those of the last writes that another group got, like an earlier request for their slot
   * that was still pending when they were sent.
   */
  Stream<Operation> streamWritesRedirectedBehindRequest() {
    return hasIndependentWrites || repliedCount == 0
        ? Stream.empty()
        : operations
            .subList(operations.get(repliedCount - 1).pipeline.firstPendingIndex, repliedCount)
            .stream()
            .filter(write -> write.content.isWrite() && write.mayBeRedirectedToGroup())
            .filter(write ->
                listPredecessors(write).stream()
                    .anyMatch(earlier ->
                        earlier.isRedirectedToGroup()
                            && earlier.keyPartition.equals(write.keyPartition)));
  }

  /**
   * Returns the oldest operation that may have been pending {@link #MAX_CLOSE_DELAY_MILLIS} before
   * the one with {@code index} was sent.
   */
  private int findIndexBeforeCloseDelay(int index) {
    if (index < 0) {
      return 0;
    }
    long limitMillis = getSendTimeMillis(index) - MAX_CLOSE_DELAY_MILLIS;
    return operations.stream()
        .filter(each -> each.pipeline.sendTimeMillis <= limitMillis)
        .mapToInt(each -> each.pipeline.firstPendingIndex)
        .max()
        .orElse(0);
  }

  /** Returns whether the next operation was sent before the reply of {@code operation}. */
  private boolean hasSuccessor(Operation operation) {
    int nextIndex = operation.index + 1;
    return nextIndex < operations.size()
        && operations.get(nextIndex).pipeline.firstPendingIndex < nextIndex;
  }

  /** The rest of a refused pipeline gets errors, and only a later pipeline needs a close. */
  private boolean isSentAfterPause(Operation later, Operation refused) {
    return IntStream.range(refused.index, later.index)
        .mapToLong(index -> getSendTimeMillis(index + 1) - getSendTimeMillis(index))
        .anyMatch(gapMillis -> gapMillis >= MIN_PIPELINE_GAP_MILLIS);
  }

  private long getSendTimeMillis(int index) {
    return operations.get(index).pipeline.sendTimeMillis;
  }

  private boolean isBlockedBy(Operation later, Operation refused) {
    return later.index > refused.index
        && !later.hasResult()
        && later.executions.isEmpty()
        && (refused.mayBeRedirected() || isSentAfterPause(later, refused))
        && (later.content.isWrite() || refused.mayBeRedirected())
        && (!refused.isRedirectedToGroup() || later.keyPartition.equals(refused.keyPartition));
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
    if (operation.content.isWrite() && !operation.hasResult()) {
      firstRefusedWrite = firstRefusedWrite == null ? operation : firstRefusedWrite;
    } else if (operation.content.isWrite() && !operation.executions.isEmpty()) {
      firstRefusedWrite = null;
    }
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

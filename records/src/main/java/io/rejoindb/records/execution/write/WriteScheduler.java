package io.rejoindb.records.execution.write;

import io.rejoindb.records.request.Request;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedSet;
import java.util.Set;

/**
 * Decides whose turn it is among the queues that have requests. Turns alternate between queues that
 * have just got work and queues with a backlog, so a single request waits for one turn of the
 * latter however many they are. A queue that is in neither list waits for a {@link #resumeQueue}.
 */
final class WriteScheduler {
  /**
   * Bounds how much of one connection's work the reads and writes of the others find in the log.
   */
  private static final long MAX_UNAPPLIED_WORK_BYTES = 4 << 20;

  private final SequencedSet<WriteQueue> nonEmptyQueues = new LinkedHashSet<>();
  private final SequencedSet<WriteQueue> nonEmptyTaskQueues = new LinkedHashSet<>();
  private final SequencedSet<WriteQueue> newQueues = new LinkedHashSet<>();
  private final SequencedSet<WriteQueue> backloggedQueues = new LinkedHashSet<>();
  private final Set<WriteQueue> throttledQueues = new HashSet<>();
  private final Runnable onReady;
  private boolean isBacklogNext;

  /** {@code onReady} runs whenever a queue may have become ready. */
  WriteScheduler(Runnable onReady) {
    this.onReady = onReady;
  }

  void addRequests(WriteQueue queue, List<Request> requests, long nowNanos) {
    queue.addBatch(requests, nowNanos);
    if (nonEmptyQueues.add(queue)) {
      if (queue.listener == null) {
        nonEmptyTaskQueues.add(queue);
      }
      if (!tryThrottleQueue(queue)) {
        addReadyQueue(queue);
      }
      // Also for a throttled queue: only a pass finds out what has been applied.
      onReady.run();
    }
  }

  /** Ends the wait of the first request of {@code queue}. */
  void resumeQueue(WriteQueue queue) {
    newQueues.add(queue);
    onReady.run();
  }

  /**
   * Like {@link #resumeQueue}, for one of many queues: only a light one goes ahead of the backlogs.
   */
  void resumeInTurn(WriteQueue queue) {
    addReadyQueue(queue);
    onReady.run();
  }

  boolean hasRequests() {
    return !nonEmptyQueues.isEmpty();
  }

  boolean hasReadyQueue() {
    return !newQueues.isEmpty() || !backloggedQueues.isEmpty();
  }

  /** Returns the queue whose turn it is. Some queue must be ready. */
  WriteQueue beginTurn() {
    boolean isBacklogTurn = newQueues.isEmpty() || (isBacklogNext && !backloggedQueues.isEmpty());
    isBacklogNext = !isBacklogTurn;
    return (isBacklogTurn ? backloggedQueues : newQueues).removeFirst();
  }

  /** Begins a turn of {@code queue} ahead of the others, if it is ready. */
  boolean tryBeginTurn(WriteQueue queue) {
    return newQueues.remove(queue) || backloggedQueues.remove(queue);
  }

  /**
   * Ends a turn in which no request had to wait, and returns whether {@code queue} is ready again.
   */
  boolean endTurn(WriteQueue queue) {
    if (queue.isEmpty()) {
      nonEmptyQueues.remove(queue);
      nonEmptyTaskQueues.remove(queue);
      return false;
    }
    return !tryThrottleQueue(queue) && selectBacklogList(queue).add(queue);
  }

  void recordAppliedWork(WriteQueue queue, long workBytes) {
    queue.unappliedWorkBytes -= workBytes;
    if (queue.unappliedWorkBytes < MAX_UNAPPLIED_WORK_BYTES && throttledQueues.remove(queue)) {
      selectBacklogList(queue).add(queue);
      onReady.run();
    }
  }

  /** Returns the non-empty queues that belong to no connection. */
  List<WriteQueue> listTaskQueues() {
    return List.copyOf(nonEmptyTaskQueues);
  }

  List<WriteQueue> listNonEmptyQueues() {
    return List.copyOf(nonEmptyQueues);
  }

  /** Refuses the first batch of {@code queue}. Whatever it waited for must not resume the queue. */
  void refuseFirstBatch(WriteQueue queue, WriteResult result) {
    newQueues.remove(queue);
    backloggedQueues.remove(queue);
    throttledQueues.remove(queue);
    queue.refuseFirstBatch(result);
    if (endTurn(queue)) {
      onReady.run();
    }
  }

  private boolean tryThrottleQueue(WriteQueue queue) {
    return queue.unappliedWorkBytes >= MAX_UNAPPLIED_WORK_BYTES && throttledQueues.add(queue);
  }

  private void addReadyQueue(WriteQueue queue) {
    (queue.isLight() ? newQueues : selectBacklogList(queue)).add(queue);
  }

  private SequencedSet<WriteQueue> selectBacklogList(WriteQueue queue) {
    return queue.hasPriority ? newQueues : backloggedQueues;
  }
}

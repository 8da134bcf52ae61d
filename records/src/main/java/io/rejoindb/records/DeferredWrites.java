package io.rejoindb.records;

import static java.util.Objects.requireNonNull;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.SequencedMap;

/**
 * The jobs that wait for a large value to be staged, while those of other connections pass them.
 * Each connection has a queue, which keeps its order. Confined to the write executor's thread.
 */
final class DeferredWrites {
  // journal/large-values.md has the measurements behind these.
  static final int MIN_CHUNK_WINDOW = 4;
  static final int MAX_CHUNK_WINDOW = 12;
  private static final long BACKLOG_BYTES_PER_CHUNK = 1 << 20;

  private final SequencedMap<Object, Deque<WriteJob>> queuesByConnection = new LinkedHashMap<>();
  private final long maxQueuedBytes;
  private final long maxDelayNanos;
  private long queuedBytes;

  /** Whether the first request of the first queue is being staged, and so cannot be refused. */
  private boolean isStaging;

  DeferredWrites(RecordOptions options) {
    maxQueuedBytes = options.maxQueuedBytes();
    maxDelayNanos = options.maxQueueDelay().toNanos();
  }

  boolean isEmpty() {
    return queuesByConnection.isEmpty();
  }

  boolean isStaging() {
    return isStaging;
  }

  /**
   * Returns how many chunks may be unapplied, which is the most that a small request finds ahead of
   * it. A backlog behind the current request raises that, or it would grow until writes are
   * refused. Some job must be waiting.
   */
  int getChunkWindow() {
    long backlogBytes = queuedBytes - getFirstRequest().getSizeBytes();
    return (int)
        Math.min(MAX_CHUNK_WINDOW, MIN_CHUNK_WINDOW + backlogBytes / BACKLOG_BYTES_PER_CHUNK);
  }

  /** Returns whether {@code job} has to wait for an earlier one of its connection. */
  boolean hasPredecessor(WriteJob job) {
    return !isEmpty() && queuesByConnection.containsKey(job.listener().getConnection());
  }

  /** Adds {@code job}, or refuses it if too much is waiting. */
  void addJob(WriteJob job) {
    if (queuedBytes > maxQueuedBytes) {
      job.refuse(WriteResult.OVERLOADED);
      return;
    }
    queuedBytes += job.sizeBytes();
    queuesByConnection
        .computeIfAbsent(job.listener().getConnection(), _ -> new ArrayDeque<>())
        .add(job);
  }

  /** Returns the request whose turn it is to be staged. */
  Request beginStaging() {
    isStaging = true;
    return getFirstRequest();
  }

  /** Removes and returns the jobs of the staged request's connection. That request is the first. */
  Deque<WriteJob> endStaging() {
    isStaging = false;
    Deque<WriteJob> jobs = requireNonNull(queuesByConnection.pollFirstEntry()).getValue();
    jobs.forEach(job -> queuedBytes -= job.sizeBytes());
    return jobs;
  }

  /** Refuses the jobs that have waited too long, and returns the time until the next one has. */
  long refuseOverdueJobs() {
    long minRemainingNanos = Long.MAX_VALUE;
    Iterator<Deque<WriteJob>> queues = queuesByConnection.values().iterator();
    if (isStaging) {
      queues.next();
    }
    while (queues.hasNext()) {
      Deque<WriteJob> jobs = queues.next();
      while (!jobs.isEmpty() && jobs.element().getAgeNanos() >= maxDelayNanos) {
        queuedBytes -= jobs.element().sizeBytes();
        jobs.remove().refuse(WriteResult.OVERLOADED);
      }
      if (jobs.isEmpty()) {
        queues.remove();
      } else {
        minRemainingNanos =
            Math.min(minRemainingNanos, maxDelayNanos - jobs.element().getAgeNanos());
      }
    }
    return minRemainingNanos;
  }

  /** Refuses all jobs, at the end of the session. */
  void refuseAllJobs() {
    for (Deque<WriteJob> jobs : queuesByConnection.values()) {
      jobs.forEach(job -> job.refuse(WriteResult.NOT_LEADER));
    }
  }

  private Request getFirstRequest() {
    return requireNonNull(queuesByConnection.firstEntry())
        .getValue()
        .element()
        .requests()
        .getFirst();
  }
}

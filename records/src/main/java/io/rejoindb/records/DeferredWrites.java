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
    return requireNonNull(queuesByConnection.firstEntry())
        .getValue()
        .element()
        .requests()
        .getFirst();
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
}

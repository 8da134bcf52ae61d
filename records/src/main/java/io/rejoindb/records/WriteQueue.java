package io.rejoindb.records;

import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/** The bounded queue of the write executor. Any thread adds to it, and the executor takes. */
final class WriteQueue {
  private final ConcurrentLinkedQueue<WriteJob> jobs = new ConcurrentLinkedQueue<>();
  private final AtomicLong queuedBytes = new AtomicLong();
  private final long maxQueuedBytes;
  private final long maxDelayNanos;
  private volatile boolean isClosed;

  WriteQueue(RecordOptions options) {
    maxQueuedBytes = options.maxQueuedBytes();
    maxDelayNanos = options.maxQueueDelay().toNanos();
  }

  /** Adds {@code job}, or refuses it at once. */
  void addJob(WriteJob job) {
    if (queuedBytes.getAndAdd(job.sizeBytes()) > maxQueuedBytes) {
      refuseJob(job, isClosed ? WriteResult.NOT_LEADER : WriteResult.OVERLOADED);
      return;
    }
    jobs.add(job);
    if (isClosed) {
      close();
    }
  }

  @Nullable WriteJob pollJob() {
    WriteJob job = jobs.poll();
    if (job != null) {
      queuedBytes.addAndGet(-job.sizeBytes());
    }
    return job;
  }

  long getQueuedBytes() {
    return queuedBytes.get();
  }

  boolean isEmpty() {
    return jobs.isEmpty();
  }

  /** Refuses the jobs that have waited too long, and returns the time until the next one has. */
  long refuseOverdueJobs() {
    for (WriteJob job = jobs.peek(); job != null; job = jobs.peek()) {
      long remainingNanos = maxDelayNanos - job.getAgeNanos();
      if (remainingNanos > 0) {
        return remainingNanos;
      }
      refuseOldestJob(WriteResult.OVERLOADED);
    }
    return Long.MAX_VALUE;
  }

  /** Refuses all present and future jobs. */
  void close() {
    isClosed = true;
    while (!jobs.isEmpty()) {
      refuseOldestJob(WriteResult.NOT_LEADER);
    }
  }

  private void refuseOldestJob(WriteResult result) {
    WriteJob job = jobs.poll();
    if (job != null) {
      refuseJob(job, result);
    }
  }

  private void refuseJob(WriteJob job, WriteResult result) {
    queuedBytes.addAndGet(-job.sizeBytes());
    job.refuse(result);
  }
}

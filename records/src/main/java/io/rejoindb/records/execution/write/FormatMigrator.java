package io.rejoindb.records.execution.write;

import io.rejoindb.records.keyspace.KeyspaceWriter;
import io.rejoindb.records.request.InternalRequests;
import java.util.List;
import java.util.concurrent.TimeUnit;

/** Queues the steps of a format migration like a connection. One step is unapplied at a time. */
final class FormatMigrator {
  /** A step writes at most one chunk, so a migration writes at most 12.5 MiB a second. */
  static final long STEP_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(10);

  private final WriteQueue queue = new WriteQueue(null);
  private final KeyspaceWriter keyspace;
  private final WriteScheduler scheduler;
  private long nextStepNanos;

  FormatMigrator(KeyspaceWriter keyspace, WriteScheduler scheduler, long nowNanos) {
    this.keyspace = keyspace;
    this.scheduler = scheduler;
    nextStepNanos = nowNanos;
  }

  boolean isMigrating() {
    return keyspace.getGroupState().isMigrating();
  }

  void startStepIfDue(long nowNanos) {
    if (isMigrating()
        && nowNanos - nextStepNanos >= 0
        && queue.isEmpty()
        && queue.unappliedWorkBytes == 0) {
      nextStepNanos = nowNanos + STEP_INTERVAL_NANOS;
      scheduler.addRequests(
          queue,
          List.of(InternalRequests.createLoopTask(keyspace.getGroupState()::advanceMigration)),
          nowNanos);
    }
  }
}

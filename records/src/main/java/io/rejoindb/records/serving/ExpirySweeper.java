package io.rejoindb.records.serving;

import io.rejoindb.consensus.clock.AgreedTime;
import io.rejoindb.records.keyspace.KeyspaceWriter;
import java.util.List;

/**
 * Deletes expired keys that nobody touches. It queues requests like a connection: a search for the
 * next keys, and then a lookup of each, which deletes it. One such batch is unapplied at a time.
 */
final class ExpirySweeper {
  /** Expired keys are deleted this long after the first one is due, to share a log entry. */
  private static final long DELAY_MILLIS = 50;

  final WriteQueue queue = new WriteQueue(null);

  private final KeyspaceWriter keyspace;
  private final WriteScheduler scheduler;

  ExpirySweeper(KeyspaceWriter keyspace, WriteScheduler scheduler) {
    this.keyspace = keyspace;
    this.scheduler = scheduler;
  }

  boolean isSweeping() {
    return !queue.isEmpty() || queue.unappliedWorkBytes > 0;
  }

  /** Returns the time until {@link #startSweepIfDue} has something to do, unless it is sweeping. */
  long getDelayMillis(AgreedTime time) {
    long delayMillis = keyspace.getMillisUntilNextExpiry(time) + DELAY_MILLIS;
    // A confirmation counts keys. Only a logged clock that is ahead must be swept before it.
    return keyspace.getOwnership().needsConfirmation()
            && keyspace.getLoggedClockMillis() <= time.currentMillis()
        ? Math.max(delayMillis, DELAY_MILLIS)
        : delayMillis;
  }

  /** Must be called within an entry, whose logged clock decides what has expired. */
  void startSweepIfDue(AgreedTime time, long nowNanos) {
    if (!isSweeping() && getDelayMillis(time) <= 0) {
      // The time is fixed, so that the search needs the same rows after a fetch.
      long clockMillis = keyspace.getLoggedClockMillis();
      scheduler.addRequests(
          queue,
          List.of(Request.createLoopTask(() -> addLookups(clockMillis, nowNanos))),
          nowNanos);
    }
  }

  private void addLookups(long clockMillis, long nowNanos) {
    List<byte[]> keys = keyspace.findExpiredKeys(clockMillis);
    if (!keys.isEmpty()) {
      queue.addBatch(keys.stream().map(Request::createLookup).toList(), nowNanos);
    }
  }
}

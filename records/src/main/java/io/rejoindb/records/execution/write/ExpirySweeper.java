package io.rejoindb.records.execution.write;

import io.rejoindb.consensus.model.AgreedTime;
import io.rejoindb.records.keyspace.KeyspaceWriter;
import io.rejoindb.records.request.InternalRequests;
import java.util.List;

/**
 * Deletes expired keys that nobody touches. It queues requests like a connection: a search for the
 * next keys, and then a lookup of each, which deletes it. It prepares one such batch while the
 * previous one commits.
 */
final class ExpirySweeper {
  /** Expired keys are deleted this long after the first one is due, to share a log entry. */
  private static final long DELAY_MILLIS = 50;

  final WriteQueue queue = new WriteQueue(null);

  private final KeyspaceWriter keyspace;
  private final WriteScheduler scheduler;
  private final ProposalWindow window;

  /** This many entries hold all batches before the latest. */
  private long earlierEntryCount;

  ExpirySweeper(KeyspaceWriter keyspace, WriteScheduler scheduler, ProposalWindow window) {
    this.keyspace = keyspace;
    this.scheduler = scheduler;
    this.window = window;
  }

  boolean isSweeping() {
    return !queue.isEmpty() || window.getAppliedCount() < earlierEntryCount;
  }

  /** Returns the time until {@link #startSweepIfDue} has something to do, unless it is sweeping. */
  long getDelayMillis(AgreedTime time) {
    long delayMillis = keyspace.getEntries().getMillisUntilNextExpiry(time) + DELAY_MILLIS;
    // A confirmation counts keys. Only a logged clock that is ahead must be swept before it.
    return keyspace.getOwnership().needsConfirmation()
            && keyspace.getLoggedClockMillis() <= time.currentMillis()
        ? Math.max(delayMillis, DELAY_MILLIS)
        : delayMillis;
  }

  /** Must be called within an entry, whose logged clock decides what has expired. */
  void startSweepIfDue(AgreedTime time, long nowNanos) {
    if (!isSweeping() && getDelayMillis(time) <= 0) {
      earlierEntryCount = window.getProposedCount();
      // The time is fixed, so that the search needs the same rows after a fetch.
      long clockMillis = keyspace.getLoggedClockMillis();
      scheduler.addRequests(
          queue,
          List.of(InternalRequests.createLoopTask(() -> addLookups(clockMillis, nowNanos))),
          nowNanos);
    }
  }

  private void addLookups(long clockMillis, long nowNanos) {
    List<byte[]> keys = keyspace.getEntries().findExpiredKeys(clockMillis);

    if (!keys.isEmpty()) {
      queue.addBatch(keys.stream().map(InternalRequests::createLookup).toList(), nowNanos);
    }
  }
}

package io.rejoindb.records;

import io.rejoindb.records.keyspace.KeyspaceReader;
import io.rejoindb.records.keyspace.UnloggedExpiryException;
import io.rejoindb.records.store.CacheMissException;
import io.rejoindb.records.store.RocksStateStore;
import io.rejoindb.records.store.RowReader;
import io.rejoindb.records.store.RowSnapshot;
import java.util.List;
import java.util.concurrent.ForkJoinTask;
import java.util.function.Supplier;

/** Reads of one connection that share a leadership confirmation. They take effect in order. */
final class ReadBatch extends RequestBatch {
  /** A worker hands a batch back after this much data, so that others get their turn. */
  private static final long MAX_BYTES_PER_TURN = 1 << 20;

  enum State {
    /** Waits for the read barrier, or for a log entry that advances the clock. */
    WAITING,
    READY,
    /** A worker thread is executing it, and owns {@code executedCount}. */
    ON_WORKER,
    /** The session ended, or the store failed. */
    REJECTED,
    OVERLOADED
  }

  /** Why a turn at executing the batch ended. */
  enum TurnResult {
    /** The batch is finished, or has had its share. */
    YIELDED,
    NEEDS_WORKER,
    UNLOGGED_EXPIRY,
    FAILED
  }

  State state = State.WAITING;
  boolean hasBeenOnWorker;

  /**
   * Keys that expire after this time count as live. It is not renewed when the batch waits for the
   * logged clock, so that one entry is enough however many keys expire meanwhile.
   */
  long timeMillis;

  private int executedCount;
  private int completedCount;
  private boolean isNextRequestScan;

  ReadBatch(long timeMillis) {
    this.timeMillis = timeMillis;
  }

  /** Executes requests from the cache, without blocking. */
  TurnResult executeFromCache(RocksStateStore store) {
    return executeRequests(store::getCachedRows, false);
  }

  TurnResult executeOnSnapshot(RocksStateStore store) {
    try (RowSnapshot snapshot = store.tryOpenSnapshot()) {
      if (snapshot == null) {
        return TurnResult.FAILED;
      }
      return isNextRequestScan && tryExecuteInParallel(snapshot)
          ? TurnResult.YIELDED
          : executeRequests(() -> snapshot, true);
    }
  }

  /** Shares the requests with the other workers of this pool. Returns whether any was executed. */
  private boolean tryExecuteInParallel(RowSnapshot snapshot) {
    List<Request> remaining = requests.subList(executedCount, requests.size());
    int count =
        new ParallelReads(remaining, snapshot, timeMillis, MAX_BYTES_PER_TURN)
            .execute(ForkJoinTask.getPool());
    executedCount += count;
    return count > 0;
  }

  private TurnResult executeRequests(Supplier<RowReader> rows, boolean canScan) {
    long readBytes = 0;
    try {
      while (executedCount < requests.size() && readBytes < MAX_BYTES_PER_TURN) {
        if (!canScan && requests.get(executedCount).isScan()) {
          isNextRequestScan = true;
          return TurnResult.NEEDS_WORKER;
        }
        KeyspaceReader keyspace = new KeyspaceReader(rows.get(), timeMillis);
        requests.get(executedCount).execute(keyspace);
        readBytes += keyspace.getReadBytes();
        executedCount++;
      }
      return TurnResult.YIELDED;
    } catch (CacheMissException miss) {
      isNextRequestScan = miss.isRecordScan();
      return TurnResult.NEEDS_WORKER;
    } catch (UnloggedExpiryException _) {
      return TurnResult.UNLOGGED_EXPIRY;
    }
  }

  /** Returns whether the request that needs a worker may take long. */
  boolean isNextRequestScan() {
    return isNextRequestScan;
  }

  /** Releases the replies of the executed requests. */
  void completeExecutedRequests() {
    for (; completedCount < executedCount; completedCount++) {
      requests.get(completedCount).complete(Request.Outcome.REPLIED);
    }
  }

  /** Returns the requests that are not complete. */
  List<Request> getRemainingRequests() {
    return requests.subList(completedCount, requests.size());
  }

  boolean isFinished() {
    return completedCount == requests.size();
  }

  /** Moves the remaining requests on {@code slot} to {@code target}. */
  void moveRemainingRequests(int slot, List<Request> target) {
    moveRequests(slot, completedCount, target);
  }
}

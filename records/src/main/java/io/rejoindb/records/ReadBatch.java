package io.rejoindb.records;

import io.rejoindb.records.keyspace.KeyspaceReader;
import io.rejoindb.records.keyspace.ReadTime;
import io.rejoindb.records.keyspace.UnloggedExpiryException;
import io.rejoindb.records.store.CacheMissException;
import io.rejoindb.records.store.RocksStateStore;
import io.rejoindb.records.store.RowReader;
import io.rejoindb.records.store.RowSnapshot;
import java.util.List;
import java.util.concurrent.ForkJoinTask;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;

/** Reads of one connection that share a leadership confirmation. They take effect in order. */
final class ReadBatch extends RequestBatch {
  /** A worker hands a batch back after this much data, so that others get their turn. */
  private static final long MAX_BYTES_PER_TURN = 1 << 20;

  /** A worker times this many reads to find out whether they wait for the disk. */
  private static final int PROBE_REQUEST_COUNT = 4;

  private static final long MIN_DISK_PROBE_NANOS = TimeUnit.MICROSECONDS.toNanos(400);

  /** Fewer reads are done before a prefetch thread has woken. */
  private static final int MIN_PREFETCHED_REQUEST_COUNT = 8;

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

  ReadTime time;

  private int executedCount;
  private int completedCount;
  private long turnBytes;
  private boolean isNextRequestScan;
  private boolean hasPrefetched;

  ReadBatch(ReadTime time) {
    this.time = time;
  }

  /** Executes requests from the cache, without blocking. */
  TurnResult executeFromCache(RocksStateStore store) {
    turnBytes = 0;
    return executeRequests(store::getCachedRows, false, requests.size());
  }

  TurnResult executeOnSnapshot(RocksStateStore store, Prefetcher prefetcher) {
    turnBytes = 0;
    try (RowSnapshot snapshot = store.tryOpenSnapshot()) {
      if (snapshot == null) {
        return TurnResult.FAILED;
      }
      if (!isNextRequestScan) {
        probeDisk(snapshot, prefetcher);
      } else if (tryExecuteInParallel(snapshot)) {
        return TurnResult.YIELDED;
      }
      return executeRequests(() -> snapshot, true, requests.size());
    }
  }

  /** Executes the first few of many requests, and prefetches for the others if that was slow. */
  private void probeDisk(RowSnapshot snapshot, Prefetcher prefetcher) {
    int endIndex = executedCount + PROBE_REQUEST_COUNT;
    if (hasPrefetched || requests.size() - endIndex < MIN_PREFETCHED_REQUEST_COUNT) {
      return;
    }
    long startNanos = System.nanoTime();
    // A request that ends the probe early runs again in the rest of the turn, with the same result.
    var _ = executeRequests(() -> snapshot, true, endIndex);
    hasPrefetched = System.nanoTime() - startNanos >= MIN_DISK_PROBE_NANOS;
    if (hasPrefetched) {
      // A copy, because the connection's thread may change the list after this turn.
      prefetcher.prefetchRecords(List.copyOf(requests.subList(executedCount, requests.size())));
    }
  }

  /** Shares the requests with the other workers of this pool. Returns whether any was executed. */
  private boolean tryExecuteInParallel(RowSnapshot snapshot) {
    List<Request> remaining = requests.subList(executedCount, requests.size());
    int count =
        new ParallelReads(remaining, snapshot, time, MAX_BYTES_PER_TURN)
            .execute(ForkJoinTask.getPool());
    executedCount += count;
    return count > 0;
  }

  private TurnResult executeRequests(Supplier<RowReader> rows, boolean canScan, int endIndex) {
    try {
      while (executedCount < endIndex && turnBytes < MAX_BYTES_PER_TURN) {
        if (!canScan && requests.get(executedCount).isScan()) {
          isNextRequestScan = true;
          return TurnResult.NEEDS_WORKER;
        }
        KeyspaceReader keyspace = new KeyspaceReader(rows.get(), time);
        requests.get(executedCount).execute(keyspace);
        turnBytes += keyspace.getReadBytes();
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

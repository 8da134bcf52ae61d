package io.rejoindb.records;

import io.rejoindb.records.keyspace.KeyspaceReader;
import io.rejoindb.records.keyspace.ReadTime;
import io.rejoindb.records.keyspace.UnloggedExpiryException;
import io.rejoindb.records.store.RowReader;
import java.util.List;
import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.Semaphore;
import org.jspecify.annotations.Nullable;

/**
 * Executes consecutive reads of one connection on several threads. They all see one snapshot, so
 * their order of execution cannot be observed.
 */
final class ParallelReads {
  /** Waking a thread costs about as much as one short scan. */
  private static final int MIN_REQUESTS_PER_THREAD = 2;

  private static final int NO_INDEX = -1;

  private final List<Request> requests;
  private final RowReader snapshot;
  private final ReadTime time;
  private final Semaphore finishedRequests = new Semaphore(0);

  // The monitor guards the fields below.
  private long remainingBytes;
  private int startedCount;

  /** The end of the requests, or the index of the first one that failed. */
  private int endIndex;

  private @Nullable RuntimeException failure;

  /** No request is started once {@code maxBytes} have been read. */
  ParallelReads(List<Request> requests, RowReader snapshot, ReadTime time, long maxBytes) {
    this.requests = requests;
    this.snapshot = snapshot;
    this.time = time;
    remainingBytes = maxBytes;
    endIndex = requests.size();
  }

  /**
   * Executes a prefix of the requests, on this thread and the idle ones of {@code pool}, and
   * returns its length. It ends before a request that meets an unlogged expiry.
   */
  int execute(ForkJoinPool pool) {
    int threadCount = Math.min(pool.getParallelism(), requests.size() / MIN_REQUESTS_PER_THREAD);
    for (int count = 1; count < threadCount; count++) {
      pool.execute(this::executeRequests);
    }
    executeRequests();
    // A task that runs after this point claims nothing, and so does not touch the snapshot.
    finishedRequests.acquireUninterruptibly(getStartedCount());
    return getExecutedCount();
  }

  private void executeRequests() {
    for (int index; (index = claimIndex()) != NO_INDEX; ) {
      KeyspaceReader keyspace = new KeyspaceReader(snapshot, time);
      try {
        requests.get(index).execute(keyspace);
        countReadBytes(keyspace.getReadBytes());
        if (requests.get(index).isDeferred()) {
          // It will see a later state, so the replies after it must not be kept.
          stopAt(index + 1, null);
        }
      } catch (UnloggedExpiryException _) {
        stopAt(index, null);
      } catch (RuntimeException cause) {
        stopAt(index, cause);
      } catch (Error cause) {
        stopAt(index, new IllegalStateException("a read failed", cause));
      } finally {
        finishedRequests.release();
      }
    }
  }

  private synchronized int claimIndex() {
    return startedCount < endIndex && remainingBytes > 0 ? startedCount++ : NO_INDEX;
  }

  private synchronized void countReadBytes(long length) {
    remainingBytes -= length;
  }

  private synchronized void stopAt(int index, @Nullable RuntimeException cause) {
    endIndex = Math.min(endIndex, index);
    failure = failure != null ? failure : cause;
  }

  private synchronized int getStartedCount() {
    return startedCount;
  }

  private synchronized int getExecutedCount() {
    if (failure != null) {
      throw failure;
    }
    return Math.min(startedCount, endIndex);
  }
}

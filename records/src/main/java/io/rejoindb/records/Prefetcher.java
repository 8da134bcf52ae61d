package io.rejoindb.records;

import io.rejoindb.records.keyspace.RowKeys;
import io.rejoindb.records.store.RocksStateStore;
import io.rejoindb.records.store.StoreException;
import io.rejoindb.records.store.StoreLease;
import java.util.List;
import java.util.concurrent.Semaphore;

/**
 * Loads the records of queued writes into the cache on worker threads. The write executor reads
 * each record before it changes it, and would otherwise wait for one disk read at a time.
 */
final class Prefetcher {
  private static final int MAX_PENDING_TASK_COUNT = 64;
  private static final int REQUESTS_PER_TASK = 64;

  private final RocksStateStore store;
  private final ReadWorkers workers;
  private final Semaphore taskPermits = new Semaphore(MAX_PENDING_TASK_COUNT);

  Prefetcher(RocksStateStore store, ReadWorkers workers) {
    this.store = store;
    this.workers = workers;
  }

  /** Starts to load the first key of each request, unless the workers are behind. */
  void prefetchRecords(List<Request> requests) {
    for (int start = 0;
        start < requests.size() && taskPermits.tryAcquire();
        start += REQUESTS_PER_TASK) {
      List<Request> part =
          requests.subList(start, Math.min(requests.size(), start + REQUESTS_PER_TASK));
      workers.executePrefetch(() -> loadRecords(part));
    }
  }

  private void loadRecords(List<Request> requests) {
    try (StoreLease lease = store.tryLease()) {
      for (Request request : requests) {
        byte[] key = request.findFirstKey();
        if (lease != null && key != null) {
          store.prefetchRow(RowKeys.forRecord(request.getSlot(), key));
        }
      }
    } catch (StoreException _) {
      // The executor reads the same row, and reports the failure.
    } finally {
      taskPermits.release();
    }
  }
}

package io.rejoindb.records;

import io.rejoindb.records.keyspace.RowKeys;
import io.rejoindb.records.store.RocksStateStore;
import io.rejoindb.records.store.StoreException;
import io.rejoindb.records.store.StoreLease;
import java.util.List;
import java.util.concurrent.Semaphore;

/**
 * Loads the records of queued requests into the cache on worker threads. The write executor, or the
 * worker of a connection's reads, would otherwise wait for one disk read at a time.
 */
final class Prefetcher {
  private static final int MAX_PENDING_REQUEST_COUNT = 4096;

  private final RocksStateStore store;
  private final ReadWorkers workers;
  private final int requestsPerTask;
  private final Semaphore taskPermits;

  private Prefetcher(RocksStateStore store, ReadWorkers workers, int requestsPerTask) {
    this.requestsPerTask = requestsPerTask;
    taskPermits = new Semaphore(MAX_PENDING_REQUEST_COUNT / requestsPerTask);
    this.store = store;
    this.workers = workers;
  }

  /** The records of writes are mostly cached, so a task takes many to be worth a wake-up. */
  static Prefetcher createForWrites(RocksStateStore store, ReadWorkers workers) {
    return new Prefetcher(store, workers, 64);
  }

  static Prefetcher createForSlowReads(RocksStateStore store, ReadWorkers workers) {
    return new Prefetcher(store, workers, 8);
  }

  /** Starts to load the first key of each request, unless the workers are behind. */
  void prefetchRecords(List<Request> requests) {
    for (int start = 0;
        start < requests.size() && taskPermits.tryAcquire();
        start += requestsPerTask) {
      List<Request> part =
          requests.subList(start, Math.min(requests.size(), start + requestsPerTask));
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

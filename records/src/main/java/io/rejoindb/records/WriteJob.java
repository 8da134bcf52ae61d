package io.rejoindb.records;

import java.util.List;

/**
 * Requests for the write executor, to be run in order.
 *
 * @param requests may be empty, to get a log entry that only advances the clock
 */
record WriteJob(List<Request> requests, Listener listener, long sizeBytes, long submitNanos) {
  /** Learns the result of each part of a job, on any thread. */
  interface Listener {
    void onResult(List<Request> requests, WriteResult result);
  }

  static WriteJob create(List<Request> requests, Listener listener) {
    long sizeBytes = 0;
    for (Request request : requests) {
      sizeBytes += request.getSizeBytes();
    }
    return new WriteJob(requests, listener, sizeBytes, System.nanoTime());
  }
}

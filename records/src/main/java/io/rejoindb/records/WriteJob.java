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

    /** Returns an object that is equal for the jobs that must run in the order of submission. */
    default Object getConnection() {
      return this;
    }
  }

  static WriteJob create(List<Request> requests, Listener listener) {
    return new WriteJob(requests, listener, sumSizes(requests), System.nanoTime());
  }

  /** Returns the job without its first {@code count} requests. */
  WriteJob skipRequests(int count) {
    long remainingBytes = sizeBytes - sumSizes(requests.subList(0, count));
    return new WriteJob(
        requests.subList(count, requests.size()), listener, remainingBytes, submitNanos);
  }

  long getAgeNanos() {
    return System.nanoTime() - submitNanos;
  }

  void refuse(WriteResult result) {
    if (result == WriteResult.OVERLOADED) {
      requests.forEach(request -> request.markRefused(WriteResult.OVERLOAD_ERROR));
    }
    listener.onResult(requests, result);
  }

  private static long sumSizes(List<Request> requests) {
    long sizeBytes = 0;
    for (Request request : requests) {
      sizeBytes += request.getSizeBytes();
    }
    return sizeBytes;
  }
}

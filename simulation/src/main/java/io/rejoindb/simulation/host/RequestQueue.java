package io.rejoindb.simulation.host;

import java.util.ArrayDeque;
import java.util.Queue;
import java.util.function.LongSupplier;

/** Stands for one storage thread. It runs requests in order, and repeats one on a full disk. */
final class RequestQueue {
  private final Cluster cluster;
  private final CoreHost core;
  private final LongSupplier extraLatency;
  private final Queue<DiskAction> requests = new ArrayDeque<>();
  private boolean scheduled;
  private boolean repeating;

  RequestQueue(Cluster cluster, CoreHost core, LongSupplier extraLatency) {
    this.extraLatency = extraLatency;
    this.cluster = cluster;
    this.core = core;
  }

  boolean isEmpty() {
    return requests.isEmpty();
  }

  /** Returns whether the last attempt of the first request has failed. */
  boolean isRepeating() {
    return repeating;
  }

  void submit(DiskAction request) {
    requests.add(request);
    scheduleNext(drawLatency());
  }

  /** Runs the first request, and returns false if it has to be repeated. */
  boolean runFirst() {
    DiskAction request = requests.peek();
    if (request == null || core.isClosed()) {
      return false;
    }
    boolean completed = core.getProcess().runOnDisk(request);
    repeating = !completed;
    if (completed) {
      requests.remove();
    }
    return completed;
  }

  void runAll() {
    boolean completed;
    do {
      completed = runFirst();
    } while (completed);
  }

  private void scheduleNext(long delay) {
    if (!scheduled && !requests.isEmpty() && !core.isClosed()) {
      scheduled = true;
      int batchSize = requests.size();
      core.getProcess().schedule(delay, () -> runBatch(batchSize));
    }
  }

  /** The requests that were waiting when the thread became free share a latency: group commit. */
  private void runBatch(int batchSize) {
    boolean completed = !core.getProcess().isDiskHung();
    for (int i = 0; i < batchSize && completed && !requests.isEmpty(); i++) {
      completed = runFirst();
    }
    scheduled = false;
    scheduleNext(completed ? drawLatency() : HostSettings.RETRY_INTERVAL);
  }

  /** Mostly a small part of the maximum, so that requests overtake messages and vice versa. */
  private long drawLatency() {
    var random = cluster.getEnvironment().random();
    return (random.nextLong(cluster.getMaxDiskLatency()) >> random.nextInt(4))
        + extraLatency.getAsLong();
  }
}

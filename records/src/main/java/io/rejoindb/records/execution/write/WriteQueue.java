package io.rejoindb.records.execution.write;

import io.rejoindb.records.request.Request;
import java.util.ArrayDeque;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The requests of one connection that wait for the {@link WriteExecutor}, which executes them in
 * order. Only the executor's loop uses its state.
 */
public final class WriteQueue {
  private static final int MIN_BACKLOG_COUNT = 16;
  private static final int MIN_BACKLOG_BYTES = 32 << 10;

  /** A connection that sends more while its first request has waited this long has a backlog. */
  private static final long MIN_BACKLOG_WAIT_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

  /** Outlasts a refusal, which empties the queue of a connection however fast it sends. */
  private static final long BACKLOG_DURATION_NANOS = TimeUnit.SECONDS.toNanos(2);

  /** Learns the result of some requests, on any thread. */
  public interface Listener {
    void onResult(List<Request> requests, WriteResult result);
  }

  /** Null if nobody waits for the results. Such requests need an entry only for their effects. */
  final @Nullable Listener listener;

  /** Whether every turn goes ahead of the backlogs, which would otherwise starve a slot move. */
  boolean hasPriority;

  /** The work of the requests whose entries are not applied yet. */
  long unappliedWorkBytes;

  /** When the first request arrived, or when the one before it in its batch was executed. */
  long waitStartNanos;

  /** How many requests have been executed. */
  long executedCount;

  /** How often the first request has missed the cache. */
  int missCount;

  /** Whether the first request could have moved to a fork at its last miss. */
  boolean canMoveToWorker;

  /** Whether the first request has missed a row that is too large for a fetch. */
  boolean needsFork;

  /** Whether the first request has given its fork up to wait for a permit of unlimited work. */
  boolean hasWaitedForPermit;

  /** Whether the first request, a batch, ends before a later command that needs remote rows. */
  boolean shortensBatch;

  /** The {@link #executedCount} up to which {@link PermitWaits#lookAhead} has covered requests. */
  long lookaheadEndCount;

  boolean isLookingAhead;

  /** The rest of the first batch. It is empty only if there is no later one. */
  private final ArrayDeque<Request> firstBatch = new ArrayDeque<>(2);

  private final ArrayDeque<Batch> laterBatches = new ArrayDeque<>(0);

  private boolean hasRecentBacklog;
  private long lastBacklogNanos;

  private record Batch(List<Request> requests, long arrivalNanos) {}

  public WriteQueue(@Nullable Listener listener) {
    this.listener = listener;
  }

  boolean isEmpty() {
    return firstBatch.isEmpty();
  }

  /** Returns whether the queue has only a few small requests, and has lately had no backlog. */
  boolean isLight() {
    if (hasRecentBacklog || firstBatch.size() >= MIN_BACKLOG_COUNT || !laterBatches.isEmpty()) {
      return false;
    }
    long sizeBytes = 0;
    for (Request request : firstBatch) {
      sizeBytes += request.getSizeBytes();
    }
    return sizeBytes < MIN_BACKLOG_BYTES;
  }

  Request getFirstRequest() {
    return firstBatch.element();
  }

  List<Request> listFirstRequests(int maxCount) {
    return Stream.concat(
            firstBatch.stream(), laterBatches.stream().flatMap(batch -> batch.requests.stream()))
        .limit(maxCount)
        .toList();
  }

  /** Adds requests that arrived together. The list must not be empty. */
  void addBatch(List<Request> requests, long arrivalNanos) {
    if (isEmpty()) {
      firstBatch.addAll(requests);
      waitStartNanos = arrivalNanos;
      hasRecentBacklog &= arrivalNanos - lastBacklogNanos < BACKLOG_DURATION_NANOS;
    } else {
      laterBatches.add(new Batch(requests, arrivalNanos));
      if (arrivalNanos - waitStartNanos >= MIN_BACKLOG_WAIT_NANOS) {
        hasRecentBacklog = true;
        lastBacklogNanos = arrivalNanos;
      }
    }
  }

  Request removeExecutedRequest(long nowNanos) {
    Request request = firstBatch.remove();
    executedCount++;
    waitStartNanos = nowNanos;
    advanceToNextRequest();
    return request;
  }

  void refuseFirstBatch(WriteResult result) {
    refuseRequests(List.copyOf(firstBatch), result);
    firstBatch.clear();
    lookaheadEndCount = 0;
    advanceToNextRequest();
  }

  /** Refuses the batches behind the first that had arrived by {@code cutoffNanos}. */
  void refuseLaterBatches(long cutoffNanos) {
    while (!laterBatches.isEmpty() && laterBatches.element().arrivalNanos - cutoffNanos <= 0) {
      refuseRequests(laterBatches.remove().requests, WriteResult.OVERLOADED);
    }
  }

  void reportResult(List<Request> requests, WriteResult result) {
    if (listener != null) {
      listener.onResult(requests, result);
    }
  }

  private void refuseRequests(List<Request> requests, WriteResult result) {
    if (result == WriteResult.OVERLOADED) {
      requests.forEach(request -> request.getPosition().markRefused(WriteResult.OVERLOAD_ERROR));
    }
    reportResult(requests, result);
  }

  private void advanceToNextRequest() {
    missCount = 0;
    needsFork = false;
    hasWaitedForPermit = false;
    shortensBatch = false;
    if (isEmpty() && !laterBatches.isEmpty()) {
      Batch next = laterBatches.remove();
      addBatch(next.requests, next.arrivalNanos);
    }
  }
}

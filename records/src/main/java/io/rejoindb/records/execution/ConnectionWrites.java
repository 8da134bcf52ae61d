package io.rejoindb.records.execution;

import io.rejoindb.consensus.port.ServingSession;
import io.rejoindb.platform.concurrent.TaskLoop;
import io.rejoindb.records.execution.write.WriteQueue;
import io.rejoindb.records.execution.write.WriteResult;
import io.rejoindb.records.request.Request;
import java.util.ArrayDeque;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The requests of one connection that go through the write executor. Confined to its loop. */
final class ConnectionWrites {
  private final TaskLoop loop;
  private final Runnable onProgress;
  private final ArrayDeque<Batch> batches = new ArrayDeque<>(2);
  private Batch openBatch = new Batch();
  private int pendingWriteCount;

  /**
   * Lasts as long as {@link #queueSession}, so that its unapplied work counts after its replies.
   */
  private @Nullable WriteQueue queue;

  private @Nullable ServingSession queueSession;

  private static final class Batch extends RequestBatch {
    private int doneCount;

    boolean isDone() {
      while (doneCount < requests.size() && requests.get(doneCount).isDone()) {
        doneCount++;
      }
      return doneCount == requests.size();
    }
  }

  ConnectionWrites(TaskLoop loop, Runnable onProgress) {
    this.loop = loop;
    this.onProgress = onProgress;
  }

  boolean isEmpty() {
    return batches.isEmpty() && openBatch.requests.isEmpty();
  }

  /** Returns whether any of the requests in flight is a write, not a read that follows one. */
  boolean hasPendingWrite() {
    return pendingWriteCount > 0;
  }

  boolean touchesSlot(int slot) {
    for (Batch batch : batches) {
      if (batch.touchesSlot(slot)) {
        return true;
      }
    }
    return !openBatch.requests.isEmpty() && openBatch.touchesSlot(slot);
  }

  /** Returns the requests for the next {@link #flush}, to which reads may be added. */
  List<Request> getOpenRequests() {
    return openBatch.requests;
  }

  void addRequest(Request request) {
    openBatch.requests.add(request);
    pendingWriteCount += request.isWrite() ? 1 : 0;
  }

  void flush(ActiveSession session) {
    Batch batch = openBatch;
    if (batch.requests.isEmpty()) {
      return;
    }
    if (queue == null || !session.context.session().equals(queueSession)) {
      queue =
          new WriteQueue(
              (requests, result) -> loop.execute(() -> completeRequests(requests, result)));
      queueSession = session.context.session();
    }
    openBatch = new Batch();
    batches.add(batch);
    session.executor.submitRequests(queue, batch.requests);
  }

  private void completeRequests(List<Request> requests, WriteResult result) {
    result.completeRequests(requests);
    for (Request request : requests) {
      pendingWriteCount -= request.isWrite() ? 1 : 0;
    }
    while (!batches.isEmpty() && batches.element().isDone()) {
      batches.remove();
    }
    onProgress.run();
  }
}

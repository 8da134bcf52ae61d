package io.rejoindb.records;

import java.util.ArrayDeque;
import java.util.List;
import java.util.concurrent.Executor;

/** The requests of one connection that go through the write executor. Confined to its thread. */
final class ConnectionWrites {
  private final Executor connectionExecutor;
  private final Runnable onProgress;
  private final ArrayDeque<Batch> batches = new ArrayDeque<>(2);
  private Batch openBatch = new Batch();
  private int pendingWriteCount;

  ConnectionWrites(Executor connectionExecutor, Runnable onProgress) {
    this.connectionExecutor = connectionExecutor;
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
    if (!batch.requests.isEmpty()) {
      openBatch = new Batch();
      batches.add(batch);
      session.executor().submitJob(WriteJob.create(batch.requests, batch));
    }
  }

  private final class Batch extends RequestBatch implements WriteJob.Listener {
    private int completedCount;

    @Override
    public void onResult(List<Request> part, WriteResult result) {
      connectionExecutor.execute(() -> completePart(part, result));
    }

    @Override
    public Object getConnection() {
      return ConnectionWrites.this;
    }

    private void completePart(List<Request> part, WriteResult result) {
      result.completeRequests(part);
      for (Request request : part) {
        pendingWriteCount -= request.isWrite() ? 1 : 0;
      }
      completedCount += part.size();
      if (completedCount == requests.size()) {
        batches.remove(this);
      }
      onProgress.run();
    }
  }
}

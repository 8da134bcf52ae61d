package io.rejoindb.records;

import java.util.ArrayDeque;
import java.util.List;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/** The reads of one connection that bypass the write executor. Confined to its thread. */
final class ConnectionReads {
  private final RecordService service;
  private final Executor connectionExecutor;
  private final RecordPipeline.Listener listener;
  private final Runnable onProgress;
  private final ArrayDeque<ReadBatch> batches = new ArrayDeque<>(2);

  /** The last batch, until its barrier is requested. */
  private @Nullable ReadBatch openBatch;

  ConnectionReads(
      RecordService service,
      Executor connectionExecutor,
      RecordPipeline.Listener listener,
      Runnable onProgress) {
    this.service = service;
    this.connectionExecutor = connectionExecutor;
    this.listener = listener;
    this.onProgress = onProgress;
  }

  boolean isEmpty() {
    return batches.isEmpty();
  }

  void addRequest(Request request) {
    if (openBatch == null) {
      openBatch = new ReadBatch(service.createReadTime());
      batches.add(openBatch);
    }
    openBatch.requests.add(request);
  }

  /**
   * Moves the unexecuted reads on {@code slot} to {@code target}, to run before a write. Returns
   * false, and moves none, if the write has to wait for a read instead.
   */
  boolean tryMoveRequests(int slot, List<Request> target) {
    for (ReadBatch batch : batches) {
      if (batch.touchesSlot(slot)
          && (batch.state == ReadBatch.State.ON_WORKER
              || slot == Request.NO_SLOT
              || batch.hasKeylessRequest())) {
        return false;
      }
    }
    for (ReadBatch batch : batches) {
      if (batch.touchesSlot(slot)) {
        batch.moveRemainingRequests(slot, target);
      }
    }
    return true;
  }

  /** Requests the barrier for the reads added since the last call. */
  void flush(ActiveSession session) {
    ReadBatch batch = openBatch;
    openBatch = null;
    if (batch != null && batch.isFinished()) {
      batches.removeLast();
    } else if (batch != null) {
      awaitBarrier(session, batch);
    }
  }

  /** Executes as many reads as it can now, and starts a worker on the next one. */
  void executeReadyBatches(ActiveSession session) {
    while (!batches.isEmpty()) {
      ReadBatch batch = batches.element();
      switch (batch.state) {
        case WAITING, ON_WORKER -> {
          return;
        }
        case REJECTED -> failBatch(WriteResult.NOT_LEADER);
        case OVERLOADED -> failBatch(WriteResult.OVERLOADED);
        case READY -> {
          if (batch.isFinished()) {
            batches.remove();
          } else if (!takeTurn(session, batch)) {
            return;
          }
        }
      }
    }
  }

  /** Returns whether the batch at the head may be executed further, without a wait. */
  boolean isReady() {
    return !batches.isEmpty() && batches.element().state == ReadBatch.State.READY;
  }

  private boolean takeTurn(ActiveSession session, ReadBatch batch) {
    if (!listener.canAcceptReplies()) {
      return false;
    }
    ReadBatch.TurnResult result = batch.executeFromCache(session.store());
    finishTurn(session, batch, result);
    if (result == ReadBatch.TurnResult.NEEDS_WORKER) {
      absorbReadyBatches(batch);
      batch.state = ReadBatch.State.ON_WORKER;
      service.getReadWorkers().execute(batch.isNextRequestScan(), () -> runWorker(session, batch));
    }
    return true;
  }

  /**
   * Appends the ready batches after {@code head} to it, so that they share its hand-off to a
   * worker. Only before its first hand-off: a batch that kept growing would never be released.
   */
  private void absorbReadyBatches(ReadBatch head) {
    if (head.hasBeenOnWorker) {
      return;
    }
    head.hasBeenOnWorker = true;
    batches.removeFirst();
    while (isReady()) {
      ReadBatch next = batches.removeFirst();
      head.requests.addAll(next.requests);
      head.time = next.time;
    }
    batches.addFirst(head);
  }

  private void runWorker(ActiveSession session, ReadBatch batch) {
    ReadBatch.TurnResult result = ReadBatch.TurnResult.FAILED;
    try {
      result = batch.executeOnSnapshot(session.store(), session.readPrefetcher());
    } catch (RuntimeException | Error failure) {
      service.reportFailure(failure);
    }
    ReadBatch.TurnResult finalResult = result;
    post(() -> finishTurn(session, batch, finalResult));
  }

  private void finishTurn(ActiveSession session, ReadBatch batch, ReadBatch.TurnResult result) {
    batch.completeExecutedRequests();
    batch.state =
        switch (result) {
          case YIELDED, NEEDS_WORKER -> ReadBatch.State.READY;
          case UNLOGGED_EXPIRY -> ReadBatch.State.WAITING;
          case FAILED -> ReadBatch.State.REJECTED;
        };
    if (result == ReadBatch.TurnResult.UNLOGGED_EXPIRY) {
      advanceLoggedClock(session, batch);
    }
  }

  private void advanceLoggedClock(ActiveSession session, ReadBatch batch) {

    WriteJob.Listener onResult =
        (_, result) -> {
          switch (result) {
            case COMMITTED -> connectionExecutor.execute(() -> awaitBarrier(session, batch));
            case OVERLOADED -> post(() -> batch.state = ReadBatch.State.OVERLOADED);
            case NOT_LEADER, UNKNOWN -> post(() -> batch.state = ReadBatch.State.REJECTED);
          }
        };
    session.executor().submitJob(WriteJob.create(List.of(), onResult));
  }

  private void awaitBarrier(ActiveSession session, ReadBatch batch) {
    session
        .barrier()
        .getSharedRound(connectionExecutor)
        .join(isPassed -> {
          batch.state = isPassed ? ReadBatch.State.READY : ReadBatch.State.REJECTED;
          onProgress.run();
        });
  }

  private void failBatch(WriteResult result) {
    result.completeRequests(batches.remove().getRemainingRequests());
  }

  private void post(Runnable update) {
    connectionExecutor.execute(() -> {
      update.run();
      onProgress.run();
    });
  }
}

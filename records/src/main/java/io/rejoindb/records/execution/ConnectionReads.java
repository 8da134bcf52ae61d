package io.rejoindb.records.execution;

import io.rejoindb.platform.concurrent.TaskLoop;
import io.rejoindb.records.execution.read.ReadTurn;
import io.rejoindb.records.execution.read.SnapshotReads;
import io.rejoindb.records.execution.session.MeteredRows;
import io.rejoindb.records.execution.session.Workers;
import io.rejoindb.records.execution.write.WriteQueue;
import io.rejoindb.records.execution.write.WriteResult;
import io.rejoindb.records.keyspace.ReadTime;
import io.rejoindb.records.request.InternalRequests;
import io.rejoindb.records.request.Request;
import java.util.ArrayDeque;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The reads of one connection that bypass the write executor. Confined to its loop. */
final class ConnectionReads {
  private final TaskLoop loop;
  private final RecordPipeline.Listener listener;
  private final Runnable onProgress;
  private final ArrayDeque<ReadBatch> batches = new ArrayDeque<>(2);

  /** The last batch, until its barrier is requested. */
  private @Nullable ReadBatch openBatch;

  ConnectionReads(TaskLoop loop, RecordPipeline.Listener listener, Runnable onProgress) {
    this.loop = loop;
    this.listener = listener;
    this.onProgress = onProgress;
  }

  boolean isEmpty() {
    return batches.isEmpty();
  }

  void addRequest(ActiveSession session, Request request) {
    if (openBatch == null) {
      openBatch = new ReadBatch(new ReadTime(session.context.options().clock()));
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

  /** Executes reads for one turn, and passes them to a worker at the first that needs one. */
  void executeReadyBatches(ActiveSession session) {
    MeteredRows cachedRows = null;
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
            continue;
          }
          // Every ready batch passed its barrier before this call, so one state serves them all.
          cachedRows =
              cachedRows != null
                  ? cachedRows
                  : new MeteredRows(session.context.store().getCachedRows());
          if (ReadBatch.isTurnOver(cachedRows) || !listener.canAcceptReplies()) {
            return;
          }
          finishTurn(
              session,
              batch,
              batch.executeOnLoop(
                  cachedRows,
                  session.context.ownershipCache(),
                  session.context.options().maxLoopWorkBytes()));
        }
      }
    }
  }

  /** Returns whether the batch at the head may be executed further, without a wait. */
  boolean isReady() {
    return !batches.isEmpty() && batches.element().state == ReadBatch.State.READY;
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

  private void finishTurn(ActiveSession session, ReadBatch batch, ReadTurn turn) {
    batch.completeRequests(turn.executedCount());
    switch (turn.nextStep()) {
      case LOOP -> batch.state = ReadBatch.State.READY;
      case SHORT_WORKER -> startWorker(session, batch, Workers.Pool.SHORT_READS);
      case LONG_WORKER -> {
        if (batch.getRemainingRequests().getFirst().tryStartLongExecution()) {
          startWorker(session, batch, Workers.Pool.LONG_READS);
        } else {
          finishTurn(session, batch, new ReadTurn(1, ReadTurn.NextStep.LOOP));
        }
      }
      case CLOCK_ENTRY -> advanceLoggedClock(session, batch);
      case REJECTION -> batch.state = ReadBatch.State.REJECTED;
    }
  }

  private void startWorker(ActiveSession session, ReadBatch batch, Workers.Pool pool) {
    absorbReadyBatches(batch);
    batch.state = ReadBatch.State.ON_WORKER;
    Consumer<ReadTurn> onFinished =
        turn -> {
          finishTurn(session, batch, turn);
          onProgress.run();
        };
    new SnapshotReads(
            session.context, loop, batch.getRemainingRequests(), batch.time, pool, onFinished)
        .start();
  }

  private void advanceLoggedClock(ActiveSession session, ReadBatch batch) {
    batch.state = ReadBatch.State.WAITING;
    WriteQueue.Listener onResult =
        (_, result) -> {
          switch (result) {
            case COMMITTED -> loop.execute(() -> awaitBarrier(session, batch));
            case OVERLOADED -> post(() -> batch.state = ReadBatch.State.OVERLOADED);
            case NOT_LEADER, UNKNOWN -> post(() -> batch.state = ReadBatch.State.REJECTED);
          }
        };
    session.executor.submitRequests(
        new WriteQueue(onResult), List.of(InternalRequests.createLoopTask(() -> {})));
  }

  private void awaitBarrier(ActiveSession session, ReadBatch batch) {
    session
        .getReadBarrier(loop)
        .addListener(isPassed -> {
          batch.state = isPassed ? ReadBatch.State.READY : ReadBatch.State.REJECTED;
          onProgress.run();
        });
  }

  private void failBatch(WriteResult result) {
    result.completeRequests(batches.remove().getRemainingRequests());
  }

  private void post(Runnable update) {
    loop.execute(() -> {
      update.run();
      onProgress.run();
    });
  }
}

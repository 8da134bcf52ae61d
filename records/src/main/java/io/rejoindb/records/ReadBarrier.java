package io.rejoindb.records;

import io.rejoindb.consensus.model.LogIndex;
import io.rejoindb.consensus.port.ReadCallback;
import io.rejoindb.consensus.port.ServingSession;
import io.rejoindb.records.store.RocksStateStore;
import java.util.ArrayDeque;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;

/** Holds reads until leadership is confirmed and the store has applied the read index. */
final class ReadBarrier {
  private final ServingSession session;
  private final ServingPort port;
  private final RocksStateStore store;

  /** In the order of their read indexes, which is that of their confirmation. */
  private final ArrayDeque<WaitingRead> waitingReads = new ArrayDeque<>();

  private final Map<Executor, SharedReadRound> roundsByThread = new ConcurrentHashMap<>();

  private boolean isClosed;

  /** Is called once, on any thread. */
  interface Listener {
    /** {@code isPassed} is false if the session ended first. */
    void onBarrier(boolean isPassed);
  }

  private record WaitingRead(LogIndex readIndex, Listener listener) {}

  ReadBarrier(ServingSession session, ServingPort port, RocksStateStore store) {
    this.session = session;
    this.port = port;
    this.store = store;
  }

  /** Calls {@code listener} once the store holds every write acknowledged before this call. */
  void await(Listener listener) {
    port.confirmRead(
        session,
        new ReadCallback() {
          @Override
          public void onConfirmed(LogIndex readIndex) {
            if (store.getAppliedIndex().isAtLeast(readIndex)) {
              listener.onBarrier(true);
            } else {
              enqueueRead(new WaitingRead(readIndex, listener));
            }
          }

          @Override
          public void onRejected() {
            listener.onBarrier(false);
          }
        });
  }

  /** Returns the round that the connections on the only thread of {@code executor} share. */
  SharedReadRound getSharedRound(Executor executor) {
    SharedReadRound round = roundsByThread.get(executor);
    return round != null
        ? round
        : roundsByThread.computeIfAbsent(executor, _ -> new SharedReadRound(this, executor));
  }

  /** Releases the reads whose index has been applied; after {@link #close}, all of them. */
  synchronized void releaseReads() {
    LogIndex appliedIndex = store.getAppliedIndex();
    while (!waitingReads.isEmpty()) {
      boolean isApplied = appliedIndex.isAtLeast(waitingReads.element().readIndex);
      if (!isApplied && !isClosed) {
        return;
      }
      waitingReads.remove().listener.onBarrier(isApplied);
    }
  }

  synchronized void close() {
    isClosed = true;
    releaseReads();
  }

  private synchronized void enqueueRead(WaitingRead read) {
    waitingReads.add(read);
    releaseReads();
  }
}

package io.rejoindb.consensus.leader;

import io.rejoindb.consensus.log.ReplicatedLog;
import io.rejoindb.consensus.model.LogIndex;
import io.rejoindb.consensus.model.LogPrefix;
import io.rejoindb.consensus.model.Watermark;
import io.rejoindb.consensus.port.OutsideWatermarks;
import io.rejoindb.consensus.port.ReadCallback;
import io.rejoindb.consensus.port.ServingSession;
import io.rejoindb.consensus.state.Timers;
import java.util.ArrayDeque;
import java.util.Deque;
import org.jspecify.annotations.Nullable;

/**
 * Syncs a leader's commit position at the group's observers. Every recovery hears one of those, so
 * none can then go on from a log without that position, however many volumes are rolled back.
 */
public final class ObserverSync {
  private record Request(ServingSession session, LogPrefix committed, ReadCallback callback) {}

  private static final ReadCallback NO_CALLBACK =
      new ReadCallback() {
        @Override
        public void onConfirmed(LogIndex index) {}

        @Override
        public void onRejected() {}
      };

  private final Timers timers;
  private final OutsideWatermarks observers;
  private final ReplicatedLog log;
  private final Leadership leadership;
  private final Deque<Request> requests = new ArrayDeque<>();
  private boolean isRoundActive;
  private @Nullable Request lastConfirmed;

  public ObserverSync(
      Timers timers, OutsideWatermarks observers, ReplicatedLog log, Leadership leadership) {
    this.timers = timers;
    this.observers = observers;
    this.log = log;
    this.leadership = leadership;
  }

  public void addRequest(ServingSession session, ReadCallback callback) {
    if (leadership.isServing(session)) {
      requests.add(new Request(session, log.getCommittedPrefix(), callback));
      timers.requestTick();
    } else {
      callback.onRejected();
    }
  }

  /**
   * Returns whether this process has synced {@code index} of its history. Otherwise it requests a
   * sync, once it serves and {@code index} has committed.
   */
  public boolean ensureSynced(LogIndex index) {
    ServingSession session = leadership.findSession();
    if (session == null || index.isAfter(log.getCommitIndex())) {
      return false;
    }
    if (lastConfirmed != null
        && lastConfirmed.session().history().equals(session.history())
        && lastConfirmed.committed().position().index().isAtLeast(index)) {
      return true;
    }
    if (requests.isEmpty()) {
      addRequest(session, NO_CALLBACK);
    }
    return false;
  }

  /** Starts one round for all waiting requests, and repeats it until a quorum has answered. */
  public void tick() {
    while (!requests.isEmpty() && !leadership.isServing(requests.getFirst().session())) {
      requests.removeFirst().callback().onRejected();
    }
    if (isRoundActive || requests.isEmpty()) {
      return;
    }
    isRoundActive = true;
    Request last = requests.getLast();

    int batchSize = requests.size();
    observers.syncWatermark(
        new Watermark(last.session().history(), last.committed()),
        timers.getTiming().getObserverTimeout(),
        answers -> {
          isRoundActive = false;
          timers.requestTick();
          if (answers.hasQuorum() && leadership.isServing(last.session())) {
            confirmRequests(batchSize);
          }
        });
  }

  private void confirmRequests(int requestCount) {
    for (int i = 0; i < requestCount; i++) {
      Request request = requests.removeFirst();
      lastConfirmed = request;
      request.callback().onConfirmed(request.committed().position().index());
    }
  }
}

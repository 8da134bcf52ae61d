package io.rejoindb.records.execution.read;

import io.rejoindb.consensus.model.LogIndex;
import io.rejoindb.consensus.port.ReadCallback;
import io.rejoindb.platform.concurrent.TaskLoop;
import io.rejoindb.records.execution.session.SessionContext;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Holds the reads of one loop until leadership is confirmed and the store has applied the read
 * index. Those of one pass over its connections share a round. Confined to that loop.
 */
public final class ReadBarrier {
  private final SessionContext context;
  private final TaskLoop loop;
  private @Nullable Round openRound;

  /** Is called once, on the loop. */
  public interface Listener {
    /** {@code isPassed} is false if the session ended first. */
    void onBarrier(boolean isPassed);
  }

  public ReadBarrier(SessionContext context, TaskLoop loop) {
    this.context = context;
    this.loop = loop;
  }

  /** Calls {@code listener} once the store holds every write acknowledged before this call. */
  public void addListener(Listener listener) {
    if (openRound == null) {
      openRound = new Round();
      loop.execute(openRound::start);
    }
    openRound.listeners.add(listener);
  }

  private final class Round implements ReadCallback {
    final List<Listener> listeners = new ArrayList<>();

    /**
     * The confirmation must begin after every read of the round has arrived, so none joins later.
     */
    void start() {
      openRound = null;
      context.port().confirmRead(context.session(), this);
    }

    @Override
    public void onConfirmed(LogIndex readIndex) {
      context
          .applySignal()
          .subscribe(
              readIndex, () -> finish(context.store().getAppliedIndex().isAtLeast(readIndex)));
    }

    @Override
    public void onRejected() {
      finish(false);
    }

    private void finish(boolean isPassed) {
      loop.execute(() -> listeners.forEach(listener -> listener.onBarrier(isPassed)));
    }
  }
}

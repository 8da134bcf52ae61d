package io.rejoindb.server.core;

import io.rejoindb.consensus.model.LogIndex;
import io.rejoindb.consensus.model.LogPosition;
import io.rejoindb.consensus.port.EntryQueryResult;
import io.rejoindb.consensus.port.ProposalCallback;
import io.rejoindb.consensus.port.ReadCallback;
import java.util.LinkedHashSet;
import java.util.SequencedSet;
import java.util.function.Consumer;

/**
 * The proposals, read confirmations and entry queries that a core has not answered, so that they
 * still get an outcome when the core is dropped. Confined to the event loop.
 */
final class PendingRequests {
  private interface Request {
    void abandon();
  }

  private final SequencedSet<Request> requests = new LinkedHashSet<>();

  ProposalCallback trackProposal(ProposalCallback callback) {
    TrackedProposal proposal = new TrackedProposal(callback);
    requests.add(proposal);
    return proposal;
  }

  ReadCallback trackRead(ReadCallback callback) {
    TrackedRead read = new TrackedRead(callback);
    requests.add(read);
    return read;
  }

  Consumer<EntryQueryResult> trackQuery(Consumer<EntryQueryResult> callback) {
    TrackedQuery tracked = new TrackedQuery(callback);
    requests.add(tracked);
    return tracked;
  }

  /** Ends each proposal with an unknown outcome and rejects each read, in submission order. */
  void abandonAll() {
    while (!requests.isEmpty()) {
      requests.getFirst().abandon();
    }
  }

  private final class TrackedProposal implements Request, ProposalCallback {
    private final ProposalCallback callback;

    TrackedProposal(ProposalCallback callback) {
      this.callback = callback;
    }

    @Override
    public void onCommitted(LogPosition position) {
      if (requests.remove(this)) {
        callback.onCommitted(position);
      }
    }

    @Override
    public void onNotApplied() {
      if (requests.remove(this)) {
        callback.onNotApplied();
      }
    }

    @Override
    public void onOutcomeUnknown() {
      if (requests.remove(this)) {
        callback.onOutcomeUnknown();
      }
    }

    @Override
    public void abandon() {
      onOutcomeUnknown();
    }
  }

  private final class TrackedQuery implements Request, Consumer<EntryQueryResult> {
    private final Consumer<EntryQueryResult> callback;

    TrackedQuery(Consumer<EntryQueryResult> callback) {
      this.callback = callback;
    }

    @Override
    public void accept(EntryQueryResult result) {
      if (requests.remove(this)) {
        callback.accept(result);
      }
    }

    @Override
    public void abandon() {
      accept(EntryQueryResult.Failure.UNAVAILABLE);
    }
  }

  private final class TrackedRead implements Request, ReadCallback {
    private final ReadCallback callback;

    TrackedRead(ReadCallback callback) {
      this.callback = callback;
    }

    @Override
    public void onConfirmed(LogIndex readIndex) {
      if (requests.remove(this)) {
        callback.onConfirmed(readIndex);
      }
    }

    @Override
    public void onRejected() {
      if (requests.remove(this)) {
        callback.onRejected();
      }
    }

    @Override
    public void abandon() {
      onRejected();
    }
  }
}

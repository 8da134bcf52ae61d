package io.rejoindb.simulation.host;

import io.rejoindb.consensus.model.DataEntry;
import io.rejoindb.consensus.model.GroupFormat;
import io.rejoindb.consensus.model.HistoryId;
import io.rejoindb.consensus.model.LogEntry;
import io.rejoindb.consensus.model.LogIndex;
import io.rejoindb.consensus.model.LogPosition;
import io.rejoindb.consensus.port.ProposalCallback;
import io.rejoindb.consensus.port.ReadCallback;
import io.rejoindb.consensus.port.ServingSession;
import io.rejoindb.simulation.kernel.Violation;
import org.jspecify.annotations.Nullable;

/** One proposal or read confirmation, sent to one serving session of a core. */
public final class ClientRequest implements ProposalCallback, ReadCallback {
  /** What the client has been told. */
  public enum Outcome {
    PENDING,
    WRITE_ACKNOWLEDGED,
    WRITE_NOT_APPLIED,
    WRITE_OUTCOME_UNKNOWN,
    READ_CONFIRMED,
    READ_REJECTED
  }

  /** The id of no request. */
  public static final long NO_ID = 0;

  private final Cluster cluster;
  private final CoreHost core;
  private final ServingSession session;
  private final long id;
  private Outcome outcome = Outcome.PENDING;
  private @Nullable ProposalCallback proposalCallback;
  private @Nullable ReadCallback readCallback;

  ClientRequest(Cluster cluster, CoreHost core, ServingSession session, long id) {
    this.cluster = cluster;
    this.core = core;
    this.session = session;
    this.id = id;
  }

  /** Returns the id of the write that {@code entry} holds, or {@link #NO_ID}. */
  public static long findWriteId(LogEntry entry) {
    return entry instanceof DataEntry data && data.payload().length > 0
        ? WritePayloads.readId(data.payload())
        : NO_ID;
  }

  public long getId() {
    return id;
  }

  public ServingSession getSession() {
    return session;
  }

  public HistoryId getHistoryId() {
    return session.history().id();
  }

  public Outcome getOutcome() {
    return outcome;
  }

  /** Proposes an entry of the write executor, and passes the outcome on to {@code callback}. */
  public void proposeExecutorEntry(byte[] payload, ProposalCallback callback) {
    proposalCallback = callback;
    if (session.equals(core.getSession())) {
      core.proposedFormat = new GroupFormat(payload[0]);
    }
    propose(WritePayloads.appendExecutorId(payload, id));
  }

  void propose(byte[] payload) {
    cluster.getEnvironment().trace().recordMessage(core, () -> this + ": write");
    core.deliver(replica -> replica.propose(session, payload, this));
  }

  /** Asks for a read index, and passes the outcome on to {@code callback}. */
  public void confirmRead(@Nullable ReadCallback callback) {
    readCallback = callback;
    cluster.getEnvironment().trace().recordMessage(core, () -> this + ": read");
    core.deliver(replica -> {
      cluster.notifyObservers(observer -> observer.onReadStarted(core, this));
      replica.confirmRead(session, this);
    });
  }

  /** Syncs the commit position at the observers, and passes the outcome on to {@code callback}. */
  public void syncCommitPosition(@Nullable ReadCallback callback) {
    readCallback = callback;
    cluster.getEnvironment().trace().recordMessage(core, () -> this + ": sync at the observers");
    core.deliver(replica -> replica.syncCommitPosition(session, this));
  }

  /** Ends a request with a callback that its core can no longer answer, as the server does. */
  public void abandonIfCoreClosed() {
    if (outcome == Outcome.PENDING && core.isClosed()) {
      if (readCallback != null) {
        onRejected();
      } else {
        onOutcomeUnknown();
      }
    }
  }

  @Override
  public void onCommitted(LogPosition position) {
    complete(Outcome.WRITE_ACKNOWLEDGED);
    cluster.notifyObservers(observer -> observer.onWriteAcknowledged(core, this, position));
    if (proposalCallback != null) {
      proposalCallback.onCommitted(position);
    }
  }

  @Override
  public void onNotApplied() {
    complete(Outcome.WRITE_NOT_APPLIED);
    cluster.notifyObservers(observer -> observer.onWriteNotApplied(core, this));
    if (proposalCallback != null) {
      proposalCallback.onNotApplied();
    }
  }

  @Override
  public void onOutcomeUnknown() {
    complete(Outcome.WRITE_OUTCOME_UNKNOWN);
    if (proposalCallback != null) {
      proposalCallback.onOutcomeUnknown();
    }
  }

  @Override
  public void onConfirmed(LogIndex readIndex) {
    complete(Outcome.READ_CONFIRMED);
    cluster.notifyObservers(observer -> observer.onReadConfirmed(core, this, readIndex));
    if (readCallback != null) {
      readCallback.onConfirmed(readIndex);
    }
  }

  @Override
  public void onRejected() {
    complete(Outcome.READ_REJECTED);
    if (readCallback != null) {
      readCallback.onRejected();
    }
  }

  private void complete(Outcome newOutcome) {
    if (outcome != Outcome.PENDING) {
      throw new Violation("OneOutcomePerRequest", this + ": " + outcome + ", then " + newOutcome);
    }
    outcome = newOutcome;
    cluster.getEnvironment().counters().increment(outcome);
    cluster.getEnvironment().trace().recordMessage(core, () -> this + ": " + outcome);
  }

  @Override
  public String toString() {
    return "request " + id;
  }
}

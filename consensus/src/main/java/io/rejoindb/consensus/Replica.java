package io.rejoindb.consensus;

import io.rejoindb.consensus.message.Envelope;
import io.rejoindb.consensus.model.Address;
import io.rejoindb.consensus.model.BootstrapPlan;
import io.rejoindb.consensus.model.DurableState;
import io.rejoindb.consensus.model.HistoryId;
import io.rejoindb.consensus.model.LogPosition;
import io.rejoindb.consensus.model.LogSummary;
import io.rejoindb.consensus.model.LossDeclaration;
import io.rejoindb.consensus.model.MemberName;
import io.rejoindb.consensus.model.Peer;
import io.rejoindb.consensus.model.ReplicaIdentity;
import io.rejoindb.consensus.model.Timing;
import io.rejoindb.consensus.model.VolumeUse;
import io.rejoindb.consensus.port.Ports;
import io.rejoindb.consensus.port.ProposalCallback;
import io.rejoindb.consensus.port.ReadCallback;
import io.rejoindb.consensus.port.ServingSession;
import io.rejoindb.consensus.status.ReplicaStatus;
import io.rejoindb.consensus.status.RequestResult;
import org.jspecify.annotations.Nullable;

/**
 * The consensus core of one member of one group, data replica or witness.
 *
 * <p>One thread drives it in passes: {@link #setTime}, then any number of events (the other methods
 * of this class, and port callbacks), then {@link #flush}. Everything that the events of one pass
 * cause is batched. A pass is also due at the deadline that the last {@code flush} returned.
 */
@SuppressWarnings("DoNotCallSuggester")
public final class Replica {
  /**
   * Creates a core.
   *
   * @param state with {@link VolumeUse#OWN}, the durable state, whose last generation this process
   *     has just opened and synced. With {@link VolumeUse#DONOR}, the volume's state as found. With
   *     {@link VolumeUse#REFUSED}, {@link DurableState#EMPTY}.
   * @param log the synced log; {@link LogSummary#EMPTY} for a witness or a refused volume
   * @param nowNanos a monotonic clock, with any origin
   */
  public Replica(
      ReplicaIdentity identity,
      DurableState state,
      LogSummary log,
      Timing timing,
      Ports ports,
      long nowNanos) {}

  /** Starts a pass. */
  public void setTime(long nowNanos) {}

  /** Ends a pass, and returns the time at which the next one is due at the latest. */
  public long flush() {
    throw new UnsupportedOperationException();
  }

  /** Messages to {@code peer} can now be sent. May be repeated after a reconnection. */
  public void onPeerConnected(Peer peer) {}

  /** The last connection to {@code peer} has closed. */
  public void onPeerDisconnected(Peer peer) {}

  /** Nothing listens at {@code address}, or a process of another member or cluster does. */
  public void onConnectionRefused(Address address) {}

  public void onMessage(Peer sender, Envelope envelope) {}

  /** The storage has dropped the entries up to {@code base}. */
  public void onLogCompacted(LogPosition base) {}

  /**
   * Appends a non-empty {@code payload}. If {@code session} has ended, the callback runs at once.
   */
  public void propose(ServingSession session, byte[] payload, ProposalCallback callback) {}

  /**
   * Confirms leadership for a batch of reads. If {@code session} has ended, the callback runs at
   * once.
   */
  public void confirmRead(ServingSession session, ReadCallback callback) {}

  /**
   * Announces the shutdown and hands over leadership. The core keeps voting until it is dropped.
   */
  public void beginShutdown() {}

  /** Hands leadership to {@code target}, or to the best voter if it is null. */
  public RequestResult transferLeadership(@Nullable MemberName target) {
    throw new UnsupportedOperationException();
  }

  /**
   * Asks the leader to give the seat of {@code oldName} to {@code newName}. Repeat until it shows.
   */
  public RequestResult replaceMember(MemberName oldName, MemberName newName) {
    throw new UnsupportedOperationException();
  }

  /** Stores the plan of {@code init}. The report shows its id once it is durable. */
  public RequestResult installPlan(BootstrapPlan plan) {
    throw new UnsupportedOperationException();
  }

  /** Creates the group from the stored plan. */
  public RequestResult activatePlan(HistoryId historyId) {
    throw new UnsupportedOperationException();
  }

  /**
   * Records that a member will not come back. Send it to every reachable member, with the
   * generation from the membership of the most up-to-date log: it counts once a majority holds it.
   */
  public RequestResult declareLost(LossDeclaration declaration) {
    throw new UnsupportedOperationException();
  }

  /**
   * Starts a new history from this replica's log. It is accepted only by a data member with the
   * most up-to-date log among a connected majority that has no leader.
   */
  public RequestResult forceRecover() {
    throw new UnsupportedOperationException();
  }

  public ReplicaStatus getStatus() {
    throw new UnsupportedOperationException();
  }
}

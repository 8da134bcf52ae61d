package io.rejoindb.consensus.state;

import static io.rejoindb.consensus.model.Invariants.checkInvariant;

import io.rejoindb.consensus.message.Envelope;
import io.rejoindb.consensus.message.Message;
import io.rejoindb.consensus.model.DurableState;
import io.rejoindb.consensus.model.GenerationId;
import io.rejoindb.consensus.model.History;
import io.rejoindb.consensus.model.MemberName;
import io.rejoindb.consensus.model.Membership;
import io.rejoindb.consensus.model.Peer;
import io.rejoindb.consensus.model.ReplicaIdentity;
import io.rejoindb.consensus.model.Seat;
import io.rejoindb.consensus.model.Term;
import io.rejoindb.consensus.model.Timing;
import io.rejoindb.consensus.model.VolumeOffer;
import io.rejoindb.consensus.model.VolumeUse;
import io.rejoindb.consensus.port.Ports;
import io.rejoindb.consensus.port.StopReason;
import io.rejoindb.consensus.status.ReplicaEvent;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** What every part of one core uses: identity, time, term, peers and the ports. */
public final class ReplicaContext {
  public final ReplicaIdentity identity;
  public final Timing timing;
  public final Ports ports;
  public final Timers timers;
  public final WriteTracker writes;
  public final PersistentState state;
  public final PeerTable peers;
  public final SilenceTimeout silenceTimeout;
  public final LeaderContact leaderContact;
  public final DeclarationTable declarations = new DeclarationTable();

  private final List<Runnable> roleResets = new ArrayList<>();
  private final Set<GenerationId> openedGenerations = new HashSet<>();
  private @Nullable VolumeOffer offer;
  private boolean stopped;
  private boolean leaving;
  private boolean storageStalled;
  private boolean machineContended;

  public ReplicaContext(
      ReplicaIdentity identity,
      DurableState foundState,
      Timing timing,
      Ports ports,
      long hostTime) {
    this.identity = identity;
    this.timing = timing;
    MemberName offeredOwner = identity.offeredOwner();
    this.offer = offeredOwner == null ? null : new VolumeOffer(offeredOwner, false);
    this.ports = ports;
    this.timers = new Timers(timing, hostTime);
    this.writes = new WriteTracker(timers, this::isStopped);
    DurableState initialState =
        ownsVolume() ? foundState : foundState.withNewGeneration(GenerationId.draw(ports.random()));
    this.state = new PersistentState(initialState, ownsVolume(), ports.storage(), writes, timers);
    this.peers = new PeerTable(timers, timing);
    this.silenceTimeout = new SilenceTimeout(timers, timing);
    this.leaderContact = new LeaderContact(identity.self(), timers, silenceTimeout);
    openedGenerations.add(getGeneration());
  }

  public Peer getSelf() {
    return identity.self();
  }

  public MemberName getName() {
    return identity.self().name();
  }

  public boolean ownsVolume() {
    return identity.volumeUse() == VolumeUse.OWN;
  }

  public @Nullable VolumeOffer findOffer() {
    return offer;
  }

  public void setOffer(@Nullable VolumeOffer newOffer) {
    offer = newOffer;
    timers.requestReview();
  }

  public Term getTerm() {
    return state.getCurrent().term();
  }

  public @Nullable History getHistory() {
    return state.getCurrent().history();
  }

  public GenerationId getGeneration() {
    return state.getCurrent().generations().getLast();
  }

  /** Returns whether this process, and not an earlier one on its volume, opened {@code id}. */
  public boolean hasOpened(GenerationId id) {
    return openedGenerations.contains(id);
  }

  /** Registers what a part does when the term rises or the log is replaced beneath it. */
  public void addRoleReset(Runnable reset) {
    roleResets.add(reset);
  }

  /** Ends any leadership, campaign or recovery of this process. */
  public void resetRoles() {
    roleResets.forEach(Runnable::run);
    timers.requestReview();
  }

  /** Moves to {@code term} if it is later than the current one. */
  public void observeTerm(Term term) {
    if (term.isAfter(getTerm())) {
      enterTerm(state.getCurrent().withVote(term, null));
    }
  }

  /** Votes in the current term, or moves to a later one and votes in it with one write. */
  public void voteFor(Term term, GenerationId candidate) {
    DurableState next = state.getCurrent().withVote(term, candidate);
    if (term.isAfter(getTerm())) {
      enterTerm(next);
    } else {
      state.update(next);
    }
  }

  /**
   * Promises {@code term} to a recovery's coordinator (null for this process) and opens a new
   * generation, so that this process never again counts under an earlier membership.
   */
  public void promiseTerm(Term term, @Nullable GenerationId coordinator) {
    GenerationId generation = GenerationId.draw(ports.random());
    openedGenerations.add(generation);
    silenceTimeout.recordRecovery();
    enterTerm(
        state
            .getCurrent()
            .withNewGeneration(generation)
            .withVote(term, coordinator == null ? generation : coordinator));
  }

  private void enterTerm(DurableState next) {
    checkInvariant(next.term().isAfter(getTerm()), "a new term is later", next);
    state.update(next);
    leaderContact.clearLeader();
    resetRoles();
  }

  /** Sends {@code message}, unless the current generation is not durable yet. */
  public void send(Peer peer, Message message) {
    if (!stopped && state.isGenerationDurable()) {
      History history = getHistory();
      ports
          .network()
          .send(
              peer,
              new Envelope(
                  history == null ? null : history.id(), getGeneration(), getTerm(), message));
    }
  }

  public void broadcast(Message message) {
    peers.getConnectedPeers().forEach(peer -> send(peer, message));
  }

  public void emitEvent(ReplicaEvent.Kind kind, String detail) {
    emitEvent(kind, getName(), detail);
  }

  public void emitEvent(ReplicaEvent.Kind kind, MemberName member, String detail) {
    ports.listener().onEvent(new ReplicaEvent(kind, member, detail));
  }

  /** Returns a random duration from {@code minimum} up to twice that. */
  public long drawBackoff(long minimum) {
    return minimum + ports.random().nextLong(minimum);
  }

  /** Returns the rank of {@code seat}: the inverse of {@code GroupId.getSeatIndex}. */
  public int getRank(Membership membership, Seat seat) {
    int dataSeatCount = membership.countSeats(candidate -> !candidate.isWitness());
    return Math.floorMod(
        membership.seats().indexOf(seat) - identity.group().getSeatIndex(0, dataSeatCount),
        dataSeatCount);
  }

  public void stop(StopReason reason, String detail) {
    if (!stopped) {
      stopped = true;
      resetRoles();
      ports.listener().onStopped(reason, detail);
    }
  }

  public boolean isStopped() {
    return stopped;
  }

  public boolean isLeaving() {
    return leaving;
  }

  public boolean isStorageStalled() {
    return storageStalled;
  }

  public boolean isMachineContended() {
    return machineContended;
  }

  public void setMachineContended(boolean contended) {
    machineContended = contended;
  }

  /** Returns the number of leaders, of any group, on the machine of {@code seat}. */
  public int countLeadersAt(Seat seat) {
    return seat.address() == null ? 0 : ports.leaderCounter().countLeadersAt(seat.address());
  }

  public void markLeaving() {
    leaving = true;
    timers.requestReview();
  }

  public void setStorageStalled(boolean stalled) {
    if (stalled != storageStalled) {
      storageStalled = stalled;
      emitEvent(
          stalled ? ReplicaEvent.Kind.STORAGE_STALLED : ReplicaEvent.Kind.STORAGE_RESUMED,
          stalled
              ? "a write to the volume has not completed in time"
              : "writes to the volume complete again");
    }
  }
}

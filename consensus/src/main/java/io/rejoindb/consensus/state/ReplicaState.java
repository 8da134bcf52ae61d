package io.rejoindb.consensus.state;

import static io.rejoindb.consensus.model.Invariants.checkInvariant;

import io.rejoindb.consensus.model.BootstrapPlan;
import io.rejoindb.consensus.model.Divergence;
import io.rejoindb.consensus.model.DurableState;
import io.rejoindb.consensus.model.GenerationId;
import io.rejoindb.consensus.model.History;
import io.rejoindb.consensus.model.LogPosition;
import io.rejoindb.consensus.model.MemberName;
import io.rejoindb.consensus.model.Peer;
import io.rejoindb.consensus.model.Reachability;
import io.rejoindb.consensus.model.ReplicaIdentity;
import io.rejoindb.consensus.model.Term;
import io.rejoindb.consensus.model.VolumeUse;
import io.rejoindb.consensus.model.WitnessPosition;
import io.rejoindb.consensus.model.WitnessRecord;
import io.rejoindb.consensus.port.ReplicaStorage;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** The role and the durable state of one core. Every change of either is a method of this class. */
public final class ReplicaState {
  /** What this process is in the current term. */
  private enum TermRole {
    FOLLOWER,
    CANDIDATE,
    COORDINATOR,
    LEADER,
    STOPPED
  }

  private final ReplicaIdentity identity;
  private final ReplicaStorage storage;
  private final RandomGenerator random;
  private final Timers timers;
  private final LeaderContact leaderContact;
  private final WriteTracker writes;
  private final List<Consumer<String>> roleListeners = new ArrayList<>();
  private final Set<GenerationId> openedGenerations = new HashSet<>();
  private DurableState current;
  private DurableState durable;
  private @Nullable History forcedHistory;
  private @Nullable History confirmedHistory;
  private TermRole role = TermRole.FOLLOWER;
  private boolean stopping;
  private boolean leaving;
  private boolean storageStalled;
  private boolean witnessWaitExpired;
  private @Nullable WitnessPosition witnessPosition;
  private List<MemberName> awaitedMembers = List.of();
  private Reachability reachability = Reachability.REACHABLE;

  public ReplicaState(
      ReplicaIdentity identity,
      DurableState foundState,
      ReplicaStorage storage,
      RandomGenerator random,
      Timers timers,
      LeaderContact leaderContact) {
    this.identity = identity;
    this.storage = storage;
    this.random = random;
    this.timers = timers;
    this.leaderContact = leaderContact;
    this.writes = new WriteTracker(timers, this::isStopped);
    this.current =
        ownsVolume() ? foundState : foundState.withNewGeneration(GenerationId.draw(random));
    this.durable = current;
    this.witnessPosition = foundState.witnessPosition();
    openedGenerations.add(getGeneration());
  }

  public ReplicaIdentity getIdentity() {
    return identity;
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

  /** Returns the state in effect, which may not be saved yet. */
  public DurableState getCurrent() {
    return current;
  }

  /** Returns the last state that is known to be on the volume. */
  public DurableState getDurable() {
    return durable;
  }

  public Term getTerm() {
    return current.term();
  }

  public @Nullable History getHistory() {
    return forcedHistory != null ? forcedHistory : current.history();
  }

  /** Returns why the group has stopped in this process's history, or null. */
  public @Nullable Divergence findDivergence() {
    Divergence divergence = current.divergence();
    History history = getHistory();
    return divergence != null && history != null && divergence.historyId().equals(history.id())
        ? divergence
        : null;
  }

  /** Ends this process's part in elections, replication and recoveries of its history, for good. */
  void saveDivergence(String evidence) {
    saveState(
        current.withDivergence(
            new Divergence(Objects.requireNonNull(getHistory()).id(), evidence)));
    becomeFollower("the committed logs diverge");
    leaderContact.clearLeader();
  }

  /** Returns whether this process runs a forced recovery, whose history may not be saved yet. */
  public boolean isForcing() {
    return forcedHistory != null;
  }

  /** Puts {@code history} into effect without saving it. Null returns to the saved history. */
  public void setForcedHistory(@Nullable History history) {
    forcedHistory = history;
    timers.requestTick();
  }

  public void setConfirmedHistory(History history) {
    confirmedHistory = history;
    timers.requestTick();
  }

  /** Returns whether this process leads a forced history that is not known to be confirmed. */
  public boolean leadsUnconfirmedHistory() {
    History history = getHistory();
    return isLeader()
        && history != null
        && history.epoch() > 0
        && !history.equals(confirmedHistory);
  }

  public GenerationId getGeneration() {
    return current.generations().getLast();
  }

  /** Returns whether this process, and not an earlier one on its volume, opened {@code id}. */
  public boolean hasOpened(GenerationId id) {
    return openedGenerations.contains(id);
  }

  boolean isGenerationDurable() {
    return getGeneration().equals(durable.generations().getLast());
  }

  /** Returns the writes to the volume. The log's are ordered with those of this state. */
  public WriteTracker getWrites() {
    return writes;
  }

  public boolean isLeader() {
    return role == TermRole.LEADER;
  }

  public boolean isStopped() {
    return role == TermRole.STOPPED;
  }

  /** Returns whether the shutdown barrier has begun. The process votes until it is leaving. */
  public boolean isStopping() {
    return stopping;
  }

  public void markStopping() {
    stopping = true;
  }

  public boolean isLeaving() {
    return leaving;
  }

  public boolean isStorageStalled() {
    return storageStalled;
  }

  /**
   * Registers {@code onRoleEnded}, which gets the reason and discards what belonged to the role.
   */
  public void addRoleListener(Consumer<String> onRoleEnded) {
    roleListeners.add(onRoleEnded);
  }

  /** Moves to {@code term} as a follower if it is later than the current one. */
  public void observeTerm(Term term) {
    if (term.isAfter(getTerm())) {
      enterTerm(current.withVote(term, null), TermRole.FOLLOWER);
    }
  }

  /** Votes in the current term, or moves to a later one and votes in it with one write. */
  public void voteFor(Term term, GenerationId candidate) {
    DurableState next = current.withVote(term, candidate);
    if (term.isAfter(getTerm())) {
      enterTerm(next, TermRole.FOLLOWER);
    } else {
      saveState(next);
    }
  }

  /** Promises {@code term} to the recovery of {@code coordinator}. */
  public void promiseTerm(Term term, GenerationId coordinator) {
    enterTerm(openGeneration().withVote(term, coordinator), TermRole.FOLLOWER);
  }

  /** Takes {@code leader} as the leader of the current term. */
  public void followLeader(Peer leader) {
    if (role != TermRole.FOLLOWER) {
      becomeFollower(leader + " leads");
    }
    leaderContact.recordContact(leader);
  }

  /** Ends the current role within its term. A follower forgets what it knew of the leader's log. */
  public void becomeFollower(String reason) {
    changeRole(TermRole.FOLLOWER, reason);
  }

  /** Moves to the next term and votes for this process. */
  public void becomeCandidate() {
    enterTerm(current.withVote(getTerm().next(), getGeneration()), TermRole.CANDIDATE);
  }

  /** Promises {@code term} to this process's own recovery. */
  public void becomeCoordinator(Term term) {
    DurableState opened = openGeneration();
    enterTerm(opened.withVote(term, opened.generations().getLast()), TermRole.COORDINATOR);
  }

  public void becomeLeader() {
    checkInvariant(
        role == TermRole.CANDIDATE || role == TermRole.COORDINATOR,
        "only a candidate or a coordinator becomes the leader",
        role);
    role = TermRole.LEADER;
    leaderContact.recordContact(getSelf());
  }

  /** Ends the current role for good. */
  public void stop() {
    changeRole(TermRole.STOPPED, "the process stops");
  }

  public void markLeaving() {
    leaving = true;
    timers.requestTick();
  }

  /** Returns the members whose reports a recovery by this process lacks. */
  public List<MemberName> getAwaitedMembers() {
    return awaitedMembers;
  }

  public void setAwaitedMembers(List<MemberName> names) {
    awaitedMembers = names;
  }

  public boolean isWitnessWaitExpired() {
    return witnessWaitExpired;
  }

  public void setWitnessWaitExpired(boolean expired) {
    witnessWaitExpired = expired;
  }

  public @Nullable WitnessPosition getWitnessPosition() {
    return witnessPosition;
  }

  public void setWitnessPosition(@Nullable WitnessPosition position) {
    witnessPosition = position;
  }

  /** Saves {@link #getWitnessPosition}, so that it outlasts a restart of the whole group. */
  public void saveWitnessPosition() {
    if (!Objects.equals(witnessPosition, current.witnessPosition())) {
      saveState(current.withWitnessPosition(witnessPosition));
    }
  }

  public Reachability getReachability() {
    return reachability;
  }

  public void setReachability(Reachability newReachability) {
    reachability = newReachability;
    timers.requestTick();
  }

  public void setStorageStalled(boolean stalled) {
    storageStalled = stalled;
  }

  /** Saves the volume's history together with its bootstrap plan. */
  public void saveHistory(History history, @Nullable BootstrapPlan plan) {
    saveState(current.withHistory(history).withPlan(plan));
  }

  /** Saves the history that an empty volume takes from a leader. */
  public void saveAdoptedHistory(History history, LogPosition joinPosition) {
    saveState(current.withHistory(history).withPlan(null).withJoinPosition(joinPosition));
  }

  /** Saves the unchanged state unless a write is pending, so that a hung volume shows. */
  public void rewriteStateIfIdle() {
    if (writes.getOldestSubmitTime() == Timers.NEVER) {
      saveState(current);
    }
  }

  public void savePlan(@Nullable BootstrapPlan plan) {
    saveState(current.withPlan(plan));
  }

  public void saveGenerations(List<GenerationId> generations) {
    saveState(current.withGenerations(generations));
  }

  public void saveWitnessRecord(WitnessRecord witnessRecord) {
    saveState(current.withWitnessRecord(witnessRecord));
  }

  /** A new generation keeps this process from ever counting under an earlier membership again. */
  private DurableState openGeneration() {
    GenerationId generation = GenerationId.draw(random);
    openedGenerations.add(generation);
    leaderContact.recordRecovery();
    return current.withNewGeneration(generation);
  }

  private void enterTerm(DurableState next, TermRole nextRole) {
    checkInvariant(next.term().isAfter(getTerm()), "a new term is later", next);
    saveState(next);
    leaderContact.clearLeader();
    changeRole(nextRole, "term " + next.term() + " has begun");
  }

  private void changeRole(TermRole nextRole, String reason) {
    if (isLeader()) {
      leaderContact.clearLeader();
    }
    if (!isStopped()) {
      role = nextRole;
      roleListeners.forEach(listener -> listener.accept(reason));
      timers.requestTick();
    }
  }

  /** Takes effect at once, and is saved in order with the log. */
  private void saveState(DurableState next) {
    checkInvariant(!current.term().isAfter(next.term()), "the term never decreases", next);
    current = next;
    if (ownsVolume()) {
      storage.saveState(next, writes.trackWrite(() -> markDurable(next)));
    } else {
      markDurable(next);
    }
  }

  private void markDurable(DurableState saved) {
    durable = saved;
    timers.requestTick();
  }
}

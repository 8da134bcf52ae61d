package io.rejoindb.consensus.recovery;

import io.rejoindb.consensus.log.LogView;
import io.rejoindb.consensus.message.Envelope;
import io.rejoindb.consensus.message.Message;
import io.rejoindb.consensus.model.GenerationId;
import io.rejoindb.consensus.model.Peer;
import io.rejoindb.consensus.model.Report;
import io.rejoindb.consensus.model.Term;
import io.rejoindb.consensus.model.Timing;
import io.rejoindb.consensus.model.VolumeUse;
import io.rejoindb.consensus.port.ReplicaStorage;
import io.rejoindb.consensus.state.DeclarationTable;
import io.rejoindb.consensus.state.EventEmitter;
import io.rejoindb.consensus.state.LeaderContact;
import io.rejoindb.consensus.state.Messenger;
import io.rejoindb.consensus.state.PeerTable;
import io.rejoindb.consensus.state.ReplicaState;
import io.rejoindb.consensus.state.Timer;
import io.rejoindb.consensus.state.Timers;
import io.rejoindb.consensus.status.ReplicaEvent;
import java.util.Collections;
import java.util.HashSet;
import java.util.Set;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Answers a coordinator's Prepare. Data members, witnesses, refused processes and donors answer
 * alike.
 */
public final class Participant {
  private record Grant(Peer coordinator, Term term) {}

  private final ReplicaState state;
  private final PeerTable peers;
  private final LeaderContact leaderContact;
  private final Messenger messenger;
  private final EventEmitter events;
  private final DeclarationTable declarations;
  private final ReplicaStorage storage;
  private final Timing timing;
  private final LogView log;
  private final Supplier<Report> createReport;
  private @Nullable Grant grant;
  private final Timer prepareTimer;

  /** The generations that this process gave up for a takeover by {@link SuspendedSeats}. */
  private final Set<GenerationId> takeoverGenerations = new HashSet<>();

  public Participant(
      ReplicaState state,
      Timers timers,
      PeerTable peers,
      LeaderContact leaderContact,
      Messenger messenger,
      EventEmitter events,
      DeclarationTable declarations,
      ReplicaStorage storage,
      LogView log,
      Supplier<Report> createReport) {
    this.state = state;
    this.prepareTimer = timers.createTimer();
    this.peers = peers;
    this.leaderContact = leaderContact;
    this.messenger = messenger;
    this.events = events;
    this.declarations = declarations;
    this.storage = storage;
    this.timing = timers.getTiming();
    this.log = log;
    this.createReport = createReport;
  }

  /** Returns whether the coordinator that has this process's promise is still at work. */
  public boolean isPreparing() {
    return grant != null
        && grant.term().equals(state.getTerm())
        && !leaderContact.hasLeader()
        && prepareTimer.isRunning();
  }

  /** Returns whether a takeover has the promise of a generation that the volume still lists. */
  public boolean hasPromisedTakeover() {
    return !Collections.disjoint(takeoverGenerations, state.getCurrent().generations());
  }

  public void onPrepare(Peer coordinator, Envelope envelope, Message.Prepare prepare) {
    Grant requested = new Grant(coordinator, envelope.term());
    if (!requested.equals(grant)) {
      boolean acceptable =
          envelope.term().isAfter(state.getTerm())
              && prepare.generation().equals(state.getGeneration())
              && !log.getLastPosition().isAfter(prepare.lastPosition())
              && leaderContact.permitsRecovery();
      if (!acceptable) {
        return;
      }
      grant = requested;
      if (prepare.isTakeover()) {
        takeoverGenerations.retainAll(state.getCurrent().generations());
        takeoverGenerations.add(prepare.generation());
      }
      // This recovery may readmit a member that only the coordinator hears.
      Report coordinatorReport = peers.findReport(coordinator);
      declarations.removeIf(declaration ->
          coordinatorReport == null || !coordinatorReport.declarations().contains(declaration));
      state.promiseTerm(envelope.term(), envelope.generation());
      if (state.getIdentity().volumeUse() == VolumeUse.DONOR) {
        // The volume may have gone back to its owner since it was offered.
        storage.confirmOffer(state.getWrites().trackWrite(() -> {}));
      }
      events.emitEvent(
          ReplicaEvent.Kind.RECOVERY_PROMISED,
          "term "
              + envelope.term()
              + " to "
              + coordinator
              + "; opened generation "
              + state.getGeneration());
    }
    prepareTimer.start(timing.electionTimeout());
    state
        .getWrites()
        .runWhenDurable(() -> {
          if (state.getTerm().equals(requested.term())) {
            messenger.send(coordinator, new Message.Promise(createReport.get()));
          }
        });
  }
}

package io.rejoindb.consensus.recovery;

import io.rejoindb.consensus.log.LogView;
import io.rejoindb.consensus.model.Generation;
import io.rejoindb.consensus.model.LossDeclaration;
import io.rejoindb.consensus.model.MemberName;
import io.rejoindb.consensus.model.MembershipEntry;
import io.rejoindb.consensus.model.Seat;
import io.rejoindb.consensus.state.DeclarationTable;
import io.rejoindb.consensus.state.EventEmitter;
import io.rejoindb.consensus.state.PeerTable;
import io.rejoindb.consensus.state.ReplicaState;
import io.rejoindb.consensus.state.Timers;
import io.rejoindb.consensus.status.ReplicaEvent;
import io.rejoindb.consensus.status.RequestResult;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the operator's {@code declare-lost} until the member is absent, readmitted or heard from on
 * its own volume.
 */
public final class LossDeclarations {
  private final ReplicaState state;
  private final Timers timers;
  private final PeerTable peers;
  private final EventEmitter events;
  private final DeclarationTable declarations;
  private final LogView log;

  /**
   * The committed generation of each declared member when its declaration arrived. A higher number
   * is a readmission only if it has changed since, because the numbers restart if a name gets a
   * seat again.
   */
  private final Map<MemberName, @Nullable Generation> initialGenerations = new TreeMap<>();

  public LossDeclarations(
      ReplicaState state,
      Timers timers,
      PeerTable peers,
      EventEmitter events,
      DeclarationTable declarations,
      LogView log) {
    this.state = state;
    this.timers = timers;
    this.peers = peers;
    this.events = events;
    this.declarations = declarations;
    this.log = log;
  }

  public RequestResult declareLost(LossDeclaration declaration) {
    if ((declaration.name().equals(state.getName()) && state.ownsVolume())
        || isHeard(declaration)) {
      return RequestResult.reject(declaration.name() + " is running");
    }
    Seat seat = findCommittedSeat(declaration.name());
    initialGenerations.put(declaration.name(), seat == null ? null : seat.generation());
    if (isObsolete(declaration)) {
      return RequestResult.reject(
          "generation "
              + declaration.generation()
              + " of "
              + declaration.name()
              + " no longer has a seat");
    }
    if (declarations.add(declaration)) {
      timers.requestTick();
      events.emitEvent(
          ReplicaEvent.Kind.DECLARED_LOST,
          declaration.name(),
          "generation " + declaration.generation());
    }
    return RequestResult.accept(declaration.name() + " is declared lost");
  }

  public void tick() {
    declarations.removeIf(declaration -> isObsolete(declaration) || isHeard(declaration));
  }

  private boolean isHeard(LossDeclaration declaration) {
    return peers.listRecentReports().stream()
        .anyMatch(other ->
            other.name().equals(declaration.name()) && declaration.isRefutedBy(other.report()));
  }

  private @Nullable Seat findCommittedSeat(MemberName name) {
    MembershipEntry committed = log.findCommittedMembership();
    return committed == null ? null : committed.membership().findSeat(name);
  }

  private boolean isObsolete(LossDeclaration declaration) {
    Seat seat = findCommittedSeat(declaration.name());
    if (seat == null) {
      return false; // This log may be older than the replace-member that added the name.
    }
    Generation generation = seat.generation();
    return generation != null
        && (declaration.appliesTo(seat)
            ? seat.isAbsent()
            : generation.number() > declaration.generation().number()
                && !generation.equals(initialGenerations.get(seat.name())));
  }
}

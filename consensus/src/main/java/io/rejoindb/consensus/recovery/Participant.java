package io.rejoindb.consensus.recovery;

import io.rejoindb.consensus.log.LogView;
import io.rejoindb.consensus.message.Envelope;
import io.rejoindb.consensus.message.Message;
import io.rejoindb.consensus.model.Peer;
import io.rejoindb.consensus.model.Report;
import io.rejoindb.consensus.model.Term;
import io.rejoindb.consensus.model.VolumeUse;
import io.rejoindb.consensus.state.ReplicaContext;
import io.rejoindb.consensus.state.Timers;
import io.rejoindb.consensus.status.ReplicaEvent;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Answers a coordinator's Prepare. Data members, witnesses, refused processes and donors answer
 * alike.
 */
public final class Participant {
  private record Grant(Peer coordinator, Term term) {}

  private final ReplicaContext context;
  private final LogView log;
  private final Supplier<Report> createReport;
  private @Nullable Grant grant;
  private long lastPrepareTime = Timers.LONG_AGO;

  public Participant(ReplicaContext context, LogView log, Supplier<Report> createReport) {
    this.context = context;
    this.log = log;
    this.createReport = createReport;
  }

  /** Returns whether the coordinator that has this process's promise is still at work. */
  public boolean isPreparing() {
    return grant != null
        && grant.term().equals(context.getTerm())
        && !context.leaderContact.hasLeader()
        && !context.timers.isDue(lastPrepareTime + context.timing.electionTimeout());
  }

  public void onPrepare(Peer coordinator, Envelope envelope, Message.Prepare prepare) {
    Grant requested = new Grant(coordinator, envelope.term());
    if (!requested.equals(grant)) {
      boolean acceptable =
          envelope.term().isAfter(context.getTerm())
              && prepare.generation().equals(context.getGeneration())
              && !log.getLastPosition().isAfter(prepare.lastPosition())
              && !context.leaderContact.hasLeader();
      if (!acceptable) {
        return;
      }
      grant = requested;
      // This recovery may readmit a member that only the coordinator hears.
      Report coordinatorReport = context.peers.findReport(coordinator);
      context.declarations.removeIf(declaration ->
          coordinatorReport == null || !coordinatorReport.declarations().contains(declaration));
      context.promiseTerm(envelope.term(), envelope.generation());
      if (context.identity.volumeUse() == VolumeUse.DONOR) {
        // The volume may have gone back to its owner since it was offered.
        context.ports.storage().confirmOffer(context.writes.trackWrite(() -> {}));
      }
      context.emitEvent(
          ReplicaEvent.Kind.RECOVERY_PROMISED,
          "term "
              + envelope.term()
              + " to "
              + coordinator
              + "; opened generation "
              + context.getGeneration());
    }
    lastPrepareTime = context.timers.now();
    context.writes.runWhenDurable(() -> {
      if (context.getTerm().equals(requested.term())) {
        context.send(coordinator, new Message.Promise(createReport.get()));
      }
    });
  }
}

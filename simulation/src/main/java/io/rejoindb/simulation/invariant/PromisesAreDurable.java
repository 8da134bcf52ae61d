package io.rejoindb.simulation.invariant;

import io.rejoindb.consensus.message.Envelope;
import io.rejoindb.consensus.message.Message;
import io.rejoindb.consensus.model.DurableState;
import io.rejoindb.consensus.model.LogIndex;
import io.rejoindb.consensus.model.Peer;
import io.rejoindb.consensus.model.VolumeUse;
import io.rejoindb.simulation.host.CoreHost;
import io.rejoindb.simulation.host.PassObserver;
import io.rejoindb.simulation.kernel.Violation;

/** Rule 1: a vote, a promise or an acknowledgement leaves a process only after its fsync. */
public final class PromisesAreDurable implements PassObserver {
  @Override
  public void onMessageSent(CoreHost core, Peer recipient, Envelope envelope) {
    if (core.getIdentity().volumeUse() == VolumeUse.OWN && !isDurable(core, envelope)) {
      throw Violation.createFor(this, core + " sends " + envelope + " before it is durable");
    }
  }

  private static boolean isDurable(CoreHost core, Envelope envelope) {
    DurableState state = core.getStorage().getDurableState();
    return switch (envelope.message()) {
      case Message.VoteResponse response when response.granted() && !response.preVote() ->
          state.term().isAfter(response.term())
              || (state.term().equals(response.term()) && state.votedFor() != null);
      case Message.Promise promise ->
          !envelope.term().isAfter(state.term())
              && state.generations().contains(promise.report().generation());
      case Message.AppendResponse response ->
          getDurableIndex(core).isAtLeast(response.matchIndex());
      default -> true;
    };
  }

  private static LogIndex getDurableIndex(CoreHost core) {
    var witnessRecord = core.getStorage().getDurableState().witnessRecord();
    return witnessRecord == null
        ? core.getStorage().getDurableIndex()
        : witnessRecord.position().index();
  }
}

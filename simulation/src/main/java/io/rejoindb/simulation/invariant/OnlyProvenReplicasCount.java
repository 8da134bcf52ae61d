package io.rejoindb.simulation.invariant;

import io.rejoindb.consensus.message.Envelope;
import io.rejoindb.consensus.message.Message;
import io.rejoindb.consensus.model.GenerationId;
import io.rejoindb.consensus.model.MemberKind;
import io.rejoindb.consensus.model.Membership;
import io.rejoindb.consensus.model.Peer;
import io.rejoindb.consensus.model.Seat;
import io.rejoindb.consensus.port.ServingSession;
import io.rejoindb.simulation.host.CoreHost;
import io.rejoindb.simulation.host.PassObserver;
import io.rejoindb.simulation.kernel.Violation;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * P3: a core that campaigns, votes or serves does so under a generation that it opened itself, that
 * its own storage has seen as a voter, and that a committed membership names. A standby is a data
 * member that has stored such a generation as a voter.
 */
public final class OnlyProvenReplicasCount implements PassObserver, CommittedLog.Listener {
  private final Generations generations;
  private final Set<GenerationId> committedIds = new HashSet<>();

  /** A core can know of a commit before any replica applies it, so these are checked at the end. */
  private final Map<GenerationId, CoreHost> countedIds = new LinkedHashMap<>();

  private final Map<GenerationId, CoreHost> durableVoterIds = new LinkedHashMap<>();

  public OnlyProvenReplicasCount(Generations generations) {
    this.generations = generations;
  }

  @Override
  public void onMembershipDurable(CoreHost core, Membership membership) {
    Seat seat = membership.findSeat(core.getIdentity().self().name());
    if (seat != null && seat.isVoter() && !seat.vacant() && seat.generation() != null) {
      if (generations.findOpener(seat.generation().id()) == core) {
        durableVoterIds.put(seat.generation().id(), core);
      }
    }
  }

  @Override
  public void onMembershipCommitted(CommittedLog.Change change) {
    for (Seat seat : change.entry().membership().seats()) {
      if (seat.generation() != null) {
        committedIds.add(seat.generation().id());
      }
    }
  }

  @Override
  public void onMessageSent(CoreHost core, Peer recipient, Envelope envelope) {
    switch (envelope.message()) {
      case Message.VoteRequest _ -> checkProven(core, envelope.generation(), "campaigns");
      case Message.VoteResponse response when response.granted() && !response.preVote() ->
          checkProven(core, envelope.generation(), "votes");
      case Message.Announcement announcement -> checkStandby(core, announcement.report().standby());
      default -> {}
    }
  }

  @Override
  public void onServingStarted(CoreHost core, ServingSession session) {
    checkProven(core, core.getStorage().getDurableState().generations().getLast(), "serves");
  }

  /** Checks the admissions. Call it once the initial history has applied all that it committed. */
  public void checkAdmissions() {
    countedIds.forEach((id, core) -> {
      if (!committedIds.contains(id)) {
        throw Violation.createFor(this, core + " counted as " + id + ", which never committed");
      }
    });
  }

  private void checkStandby(CoreHost leader, @Nullable Peer standby) {
    if (standby != null
        && durableVoterIds.values().stream()
            .map(CoreHost::getIdentity)
            .noneMatch(voter -> voter.self().equals(standby) && voter.kind() == MemberKind.DATA)) {
      throw Violation.createFor(
          this, leader + " names the standby " + standby + ", which is no data voter");
    }
  }

  private void checkProven(CoreHost core, GenerationId id, String action) {
    if (durableVoterIds.get(id) != core) {
      throw Violation.createFor(
          this, core + " " + action + " as " + id + ", which it did not open or store as a voter");
    }
    countedIds.put(id, core);
  }
}

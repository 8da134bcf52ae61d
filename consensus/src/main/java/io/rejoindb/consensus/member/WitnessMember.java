package io.rejoindb.consensus.member;

import io.rejoindb.consensus.log.WitnessLog;
import io.rejoindb.consensus.message.Envelope;
import io.rejoindb.consensus.message.Message;
import io.rejoindb.consensus.model.Peer;
import io.rejoindb.consensus.replication.LeaderLink;
import io.rejoindb.consensus.replication.WitnessFollower;

/** A witness only follows. It never leads or coordinates. */
final class WitnessMember implements MemberBehavior {
  private final WitnessFollower follower;

  WitnessMember(SharedComponents shared, WitnessLog log) {
    this.follower =
        new WitnessFollower(
            shared.state(),
            log,
            new LeaderLink(shared.state(), shared.timers(), shared.messenger(), log, () -> null));
  }

  @Override
  public void onMessage(Peer sender, Envelope envelope) {
    if (envelope.message() instanceof Message.WitnessUpdate update) {
      follower.onUpdate(sender, envelope.term(), update);
    }
  }

  @Override
  public void flush() {
    follower.flush();
  }
}

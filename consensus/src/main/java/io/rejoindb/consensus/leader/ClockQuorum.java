package io.rejoindb.consensus.leader;

import io.rejoindb.consensus.clock.LocalClock;
import io.rejoindb.consensus.clock.OffsetRange;
import io.rejoindb.consensus.clock.VoterClocks;
import io.rejoindb.consensus.message.Message;
import io.rejoindb.consensus.model.ClockReadings;
import io.rejoindb.consensus.model.Membership;
import io.rejoindb.consensus.model.Quorum;
import io.rejoindb.consensus.model.Seat;
import io.rejoindb.consensus.model.Timing;
import io.rejoindb.consensus.port.ReplicaListener;
import io.rejoindb.consensus.replication.Progress;
import io.rejoindb.consensus.replication.ProgressTable;
import io.rejoindb.consensus.state.Timers;
import org.jspecify.annotations.Nullable;

/**
 * Derives the agreed time during one term from the samples in the followers' responses, and gives
 * the host a new {@link ClockAgreement} after each change and each heartbeat interval.
 */
public final class ClockQuorum {
  private final ReplicaListener listener;
  private final Timing timing;
  private final LocalClock clock;
  private final ProgressTable followers;
  private long continuousSinceMicros;
  private long nextUpdateMicros;

  /** Kept while too few voters answer: a leader without a quorum soon stops serving. */
  private @Nullable OffsetRange agreedOffsets;

  public ClockQuorum(
      Timers timers, ReplicaListener listener, LocalClock clock, ProgressTable followers) {
    this.listener = listener;
    this.timing = timers.getTiming();
    this.clock = clock;
    this.followers = followers;
    this.continuousSinceMicros = clock.getContinuousSinceMicros();
    listener.onClockAgreementChanged(null);
  }

  public void recordSample(Progress sender, Message.@Nullable ClockSample sample) {
    discardInvalidOffsets();
    if (sender.getClock().recordSample(sample, clock)) {
      updateAgreement();
    }
  }

  public void flush() {
    discardInvalidOffsets();
    if (clock.getUptimeMicros() >= nextUpdateMicros) {
      updateAgreement();
    }
  }

  private void discardInvalidOffsets() {
    if (continuousSinceMicros != clock.getContinuousSinceMicros()) {
      continuousSinceMicros = clock.getContinuousSinceMicros();
      agreedOffsets = null;
      for (Progress progress : followers.getAll()) {
        progress.getClock().reset();
        progress.requestMessage();
      }
      updateAgreement();
    }
  }

  private void updateAgreement() {
    nextUpdateMicros = clock.getUptimeMicros() + ClockReadings.toMicros(timing.heartbeatInterval());
    VoterClocks voters = collectVoterClocks();
    OffsetRange offsets = voters.findAgreedOffsets();
    if (offsets != null) {
      agreedOffsets = offsets;
      long medianOffset = voters.getMedianOffset();
      clock.setSkewMicros(clock.getOffsetMicros() - medianOffset);
      followers.getAll().forEach(progress -> progress.getClock().updateSkew(medianOffset));
    }
    listener.onClockAgreementChanged(
        agreedOffsets == null ? null : clock.createAgreement(agreedOffsets));
  }

  private VoterClocks collectVoterClocks() {
    Membership membership = followers.getMembership();
    VoterClocks voters =
        new VoterClocks(Quorum.getDataMajority(membership), clock.getOffsetMicros());
    for (Seat seat : membership.seats()) {
      if (seat.isVoter()
          && !seat.isWitness()
          && !followers.isSelf(seat)
          && followers.isAlive(seat)) {
        Progress holder = followers.findHolder(seat);
        voters.addVoter(holder == null ? null : holder.getClock().findOffsets());
      }
    }
    return voters;
  }
}

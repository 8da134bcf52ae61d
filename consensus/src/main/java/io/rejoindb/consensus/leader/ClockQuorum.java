package io.rejoindb.consensus.leader;

import io.rejoindb.consensus.clock.LocalClock;
import io.rejoindb.consensus.clock.OffsetRange;
import io.rejoindb.consensus.clock.SteadyClocks;
import io.rejoindb.consensus.clock.VoterClocks;
import io.rejoindb.consensus.message.Message;
import io.rejoindb.consensus.model.ClockReadings;
import io.rejoindb.consensus.model.Quorum;
import io.rejoindb.consensus.model.Seat;
import io.rejoindb.consensus.model.Timing;
import io.rejoindb.consensus.port.ReplicaListener;
import io.rejoindb.consensus.replication.Progress;
import io.rejoindb.consensus.replication.ProgressTable;
import io.rejoindb.consensus.state.EventEmitter;
import io.rejoindb.consensus.state.PeerTable;
import io.rejoindb.consensus.state.Timers;
import io.rejoindb.consensus.status.ReplicaEvent;
import org.jspecify.annotations.Nullable;

/**
 * Derives the agreed time during one term from the samples in the followers' responses, and gives
 * the host a new {@link ClockAgreement} after each change and each heartbeat interval.
 */
public final class ClockQuorum {
  /** A step of the wall clocks counts as correct once it has lasted this many times its size. */
  private static final int STEP_HOLD_FACTOR = 10;

  /** Bounds a step whose size only a silent member knows: ten years. */
  private static final long MAX_STEP_MICROS = 3_650L * 86_400 * 1_000_000;

  private final EventEmitter events;
  private final ReplicaListener listener;
  private final Timing timing;
  private final LocalClock clock;
  private final ProgressTable followers;
  private final PeerTable peers;
  private long continuousSinceMicros;
  private long nextUpdateMicros;
  private @Nullable Long stepStartMicros;
  private long heldShiftMicros;

  /** Kept while too few voters answer: a leader without a quorum soon stops serving. */
  private @Nullable OffsetRange agreedOffsets;

  public ClockQuorum(
      Timers timers,
      EventEmitter events,
      ReplicaListener listener,
      LocalClock clock,
      ProgressTable followers,
      PeerTable peers) {
    this.events = events;
    this.listener = listener;
    this.timing = timers.getTiming();
    this.clock = clock;
    this.followers = followers;
    this.peers = peers;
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
    VoterClocks voters =
        new VoterClocks(Quorum.getDataMajority(followers.getMembership()), clock.getOffsetMicros());
    SteadyClocks steadyClocks = new SteadyClocks();
    collectClocks(voters, steadyClocks);
    OffsetRange offsets = voters.findAgreedOffsets();
    // After a restart of a majority, only a pending voter may have a steady clock.
    boolean awaitsSteadyClock = steadyClocks.isEmpty() && voters.isAnswerPending();
    if (offsets != null && !awaitsSteadyClock) {
      SteadyClocks.Step step = steadyClocks.findStep(offsets);
      if (steadyClocks.isEmpty() && awaitsSteppedMember()) {
        agreedOffsets =
            new OffsetRange(
                offsets.minMicros() - MAX_STEP_MICROS, offsets.maxMicros() + MAX_STEP_MICROS);
      } else if (step == null || (offsets.isExact() && isHeld(step) && hasLasted(step))) {
        followWallClocks(offsets, voters.getMedianOffset());
      } else if (voters.isAnswerPending()) {
        agreedOffsets = null;
      } else {
        holdStep(step);
      }
    }
    listener.onClockAgreementChanged(
        agreedOffsets == null ? null : clock.createAgreement(agreedOffsets));
  }

  /**
   * Returns whether a member that is no live voter has reported a step, within the absence timeout.
   * It may be the only process that has outlasted a restart of the group.
   */
  private boolean awaitsSteppedMember() {
    return followers.getMembership().seats().stream()
        .filter(seat -> !followers.isSelf(seat))
        .anyMatch(seat -> peers.hasReportedStep(seat.name()));
  }

  /** A step to another time starts a new hold. */
  private boolean isHeld(SteadyClocks.Step step) {
    return stepStartMicros != null
        && Math.abs(step.shiftMicros() - heldShiftMicros) <= SteadyClocks.TOLERANCE_MICROS;
  }

  private boolean hasLasted(SteadyClocks.Step step) {
    return stepStartMicros != null
        && (clock.getUptimeMicros() - stepStartMicros) / STEP_HOLD_FACTOR >= step.sizeMicros();
  }

  private void followWallClocks(OffsetRange offsets, long medianOffset) {
    if (stepStartMicros != null) {
      stepStartMicros = null;
      events.emitEvent(
          ReplicaEvent.Kind.CLOCK_STEP_ENDED, "the group follows its wall clocks again");
    }
    agreedOffsets = offsets;
    updateSkews(medianOffset);
    if (offsets.isExact()) {
      setSteadyClocks(medianOffset, true);
    }
  }

  /**
   * Requests that depend on which of the two times is correct are refused, and nothing expires
   * early.
   */
  private void holdStep(SteadyClocks.Step step) {
    if (!isHeld(step)) {
      stepStartMicros = clock.getUptimeMicros();
      heldShiftMicros = step.shiftMicros();
      events.emitEvent(
          ReplicaEvent.Kind.CLOCK_STEP_HELD,
          "a majority of the wall clocks has stepped by %d ms against the monotonic clocks; requests that depend on the time are refused until the step is undone or has lasted %d times its size"
              .formatted(step.sizeMicros() / 1000, STEP_HOLD_FACTOR));
    }
    agreedOffsets = step.possibleOffsets();
    updateSkews(step.steadyOffsetMicros());
    setSteadyClocks(step.steadyOffsetMicros(), false);
  }

  private void updateSkews(long correctOffset) {
    clock.setSkewMicros(clock.getOffsetMicros() - correctOffset);
    followers.getAll().forEach(progress -> progress.getClock().updateSkew(correctOffset));
  }

  /** Always sets those of new processes, so that a held step outlasts a rolling restart. */
  private void setSteadyClocks(long correctOffset, boolean overwrites) {
    if (overwrites || clock.findSteadyOffsets() == null) {
      clock.setSteadyClock(correctOffset);
    }
    for (Progress progress : followers.getAll()) {
      if (overwrites || progress.getClock().findSteadyOffsets() == null) {
        progress.getClock().setSteadyClock(correctOffset);
      }
    }
  }

  private void collectClocks(VoterClocks voters, SteadyClocks steadyClocks) {
    steadyClocks.addVoter(clock.findSteadyOffsets());
    for (Seat seat : followers.getMembership().seats()) {
      if (seat.isVoter()
          && !seat.isWitness()
          && !followers.isSelf(seat)
          && followers.isAlive(seat)) {
        Progress holder = followers.findHolder(seat);
        voters.addVoter(holder == null ? null : holder.getClock().findOffsets());
        steadyClocks.addVoter(holder == null ? null : holder.getClock().findSteadyOffsets());
      }
    }
  }
}

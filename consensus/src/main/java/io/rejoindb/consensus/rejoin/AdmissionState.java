package io.rejoindb.consensus.rejoin;

import io.rejoindb.consensus.log.LogView;
import io.rejoindb.consensus.model.AdmissionRecord;
import io.rejoindb.consensus.model.DurableState;
import io.rejoindb.consensus.model.GenerationId;
import io.rejoindb.consensus.model.LogIndex;
import io.rejoindb.consensus.model.LogPosition;
import io.rejoindb.consensus.model.MembershipEntry;
import io.rejoindb.consensus.model.Seat;
import io.rejoindb.consensus.port.StopReason;
import io.rejoindb.consensus.state.EventEmitter;
import io.rejoindb.consensus.state.ReplicaState;
import io.rejoindb.consensus.status.ReplicaEvent;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Whether this process is admitted, proven or superseded, by the memberships in its own log. */
public final class AdmissionState {
  private final ReplicaState state;
  private final EventEmitter events;
  private final LogView log;
  private @Nullable LogPosition admittedAt;
  private @Nullable GenerationId admittedGeneration;
  private LogIndex processedIndex = LogIndex.ZERO;
  private boolean wasProven;

  public AdmissionState(ReplicaState state, EventEmitter events, LogView log) {
    this.state = state;
    this.events = events;
    this.log = log;
  }

  public @Nullable AdmissionRecord findRecord() {
    return admittedAt == null
        ? null
        : new AdmissionRecord(
            admittedAt,
            state.getCurrent().generations().stream().filter(state::hasOpened).toList());
  }

  public boolean isProven() {
    return state.getGeneration().equals(admittedGeneration)
        && isVoterIn(log.findDurableMembership())
        && isVoterIn(log.findLatestMembership());
  }

  private boolean isVoterIn(@Nullable MembershipEntry entry) {
    return entry != null && entry.membership().isVoter(state.getName(), state.getGeneration());
  }

  public boolean isSupersededBy(MembershipEntry entry) {
    return entry.supersedes(state.getName(), findRecord());
  }

  /** Returns whether the volume matches the latest membership in its own log. */
  public boolean isMatching() {
    MembershipEntry latest = log.findLatestMembership();
    if (latest == null || !state.ownsVolume() || isSupersededBy(latest)) {
      return false;
    }
    Seat seat = latest.membership().findSeat(state.getName());
    return seat != null && seat.isMatchedBy(state.getCurrent().generations());
  }

  /** Takes in the memberships that have become committed and durable since the last tick. */
  public void tick() {
    MembershipEntry durable = log.findDurableMembership();
    if (durable != null && state.ownsVolume()) {
      LogIndex settledIndex = log.getCommitIndex().min(durable.index());
      for (MembershipEntry entry : log.getMemberships()) {
        if (entry.index().isAfter(processedIndex) && settledIndex.isAtLeast(entry.index())) {
          processedIndex = entry.index();
          onCommitted(entry);
        }
      }
    }
    boolean proven = isProven();
    if (proven && !wasProven) {
      events.emitEvent(
          ReplicaEvent.Kind.PROVEN, "generation " + state.getGeneration() + " is a voter");
    }
    wasProven = proven;
  }

  public void stopAsSuperseded(MembershipEntry entry) {
    Seat seat = entry.membership().findSeat(state.getName());
    events.stopCore(
        StopReason.SUPERSEDED,
        "the membership at "
            + entry.position()
            + (seat == null
                ? " has no seat for " + state.getName()
                : " names another process: " + seat + " at " + seat.address()));
  }

  private void onCommitted(MembershipEntry entry) {
    if (isSupersededBy(entry)) {
      stopAsSuperseded(entry);
      return;
    }
    Seat seat = entry.membership().findSeat(state.getName());
    if (seat == null || seat.generation() == null || !state.hasOpened(seat.generation().id())) {
      return;
    }
    admittedAt = entry.position();
    if (seat.isHeldBy(state.getGeneration()) && !state.getGeneration().equals(admittedGeneration)) {
      admittedGeneration = state.getGeneration();
      events.emitEvent(
          ReplicaEvent.Kind.ADMITTED,
          "the membership at " + entry.position() + " is committed: " + seat);
    }
    pruneGenerations(seat);
  }

  /** Forgets the generations before the first one through which the volume matches {@code seat}. */
  private void pruneGenerations(Seat seat) {
    DurableState current = state.getCurrent();
    List<GenerationId> retained =
        current.generations().stream().dropWhile(id -> !seat.isMatchedBy(List.of(id))).toList();
    if (!retained.isEmpty() && retained.size() < current.generations().size()) {
      state.saveGenerations(retained);
    }
  }
}

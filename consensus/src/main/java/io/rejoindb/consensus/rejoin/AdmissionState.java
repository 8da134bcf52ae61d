package io.rejoindb.consensus.rejoin;

import io.rejoindb.consensus.log.LogView;
import io.rejoindb.consensus.model.DurableState;
import io.rejoindb.consensus.model.GenerationId;
import io.rejoindb.consensus.model.LogIndex;
import io.rejoindb.consensus.model.LogPosition;
import io.rejoindb.consensus.model.MembershipEntry;
import io.rejoindb.consensus.model.Seat;
import io.rejoindb.consensus.model.Tenure;
import io.rejoindb.consensus.port.StopReason;
import io.rejoindb.consensus.state.ReplicaContext;
import io.rejoindb.consensus.status.ReplicaEvent;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Whether this process is admitted, proven or superseded, by the memberships in its own log. */
public final class AdmissionState {
  private final ReplicaContext context;
  private final LogView log;
  private @Nullable LogPosition admittedAt;
  private @Nullable GenerationId admittedGeneration;
  private LogIndex reviewedIndex = LogIndex.ZERO;
  private boolean wasProven;

  public AdmissionState(ReplicaContext context, LogView log) {
    this.context = context;
    this.log = log;
  }

  public @Nullable Tenure findTenure() {
    return admittedAt == null
        ? null
        : new Tenure(
            admittedAt,
            context.state.getCurrent().generations().stream().filter(context::hasOpened).toList());
  }

  public boolean isProven() {
    return context.getGeneration().equals(admittedGeneration)
        && isVoterIn(log.findDurableMembership())
        && isVoterIn(log.findLatestMembership());
  }

  private boolean isVoterIn(@Nullable MembershipEntry entry) {
    return entry != null && entry.membership().isVoter(context.getName(), context.getGeneration());
  }

  public boolean isSupersededBy(MembershipEntry entry) {
    return entry.supersedes(context.getName(), findTenure());
  }

  /** Returns whether the volume matches the latest membership in its own log. */
  public boolean isMatching() {
    MembershipEntry latest = log.findLatestMembership();
    if (latest == null || !context.ownsVolume() || isSupersededBy(latest)) {
      return false;
    }
    Seat seat = latest.membership().findSeat(context.getName());
    return seat != null && seat.isMatchedBy(context.state.getCurrent().generations());
  }

  /** Takes in the memberships that have become committed and durable since the last review. */
  public void review() {
    MembershipEntry durable = log.findDurableMembership();
    if (durable != null && context.ownsVolume()) {
      LogIndex settledIndex = log.getCommitIndex().min(durable.index());
      for (MembershipEntry entry : log.getMemberships()) {
        if (entry.index().isAfter(reviewedIndex) && settledIndex.isAtLeast(entry.index())) {
          reviewedIndex = entry.index();
          onCommitted(entry);
        }
      }
    }
    boolean proven = isProven();
    if (proven && !wasProven) {
      context.emitEvent(
          ReplicaEvent.Kind.PROVEN, "generation " + context.getGeneration() + " is a voter");
    }
    wasProven = proven;
  }

  public void stopAsSuperseded(MembershipEntry entry) {
    Seat seat = entry.membership().findSeat(context.getName());
    context.stop(
        StopReason.SUPERSEDED,
        "the membership at "
            + entry.position()
            + (seat == null
                ? " has no seat for " + context.getName()
                : " names another process: " + seat + " at " + seat.address()));
  }

  private void onCommitted(MembershipEntry entry) {
    if (isSupersededBy(entry)) {
      stopAsSuperseded(entry);
      return;
    }
    Seat seat = entry.membership().findSeat(context.getName());
    if (seat == null || seat.generation() == null || !context.hasOpened(seat.generation().id())) {
      return;
    }
    admittedAt = entry.position();
    if (seat.isHeldBy(context.getGeneration())
        && !context.getGeneration().equals(admittedGeneration)) {
      admittedGeneration = context.getGeneration();
      context.emitEvent(
          ReplicaEvent.Kind.ADMITTED,
          "the membership at " + entry.position() + " is committed: " + seat);
    }
    pruneGenerations(seat);
  }

  /** Forgets the generations before the first one through which the volume matches {@code seat}. */
  private void pruneGenerations(Seat seat) {
    DurableState current = context.state.getCurrent();
    List<GenerationId> retained =
        current.generations().stream().dropWhile(id -> !seat.isMatchedBy(List.of(id))).toList();
    if (!retained.isEmpty() && retained.size() < current.generations().size()) {
      context.state.update(current.withGenerations(retained));
    }
  }
}

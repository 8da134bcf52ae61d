package io.rejoindb.consensus.rejoin;

import io.rejoindb.consensus.log.LogView;
import io.rejoindb.consensus.model.MemberName;
import io.rejoindb.consensus.model.Membership;
import io.rejoindb.consensus.model.MembershipEntry;
import io.rejoindb.consensus.model.Quorum;
import io.rejoindb.consensus.model.Report;
import io.rejoindb.consensus.model.Seat;
import io.rejoindb.consensus.state.EventEmitter;
import io.rejoindb.consensus.state.PeerTable;
import io.rejoindb.consensus.state.ReplicaState;
import io.rejoindb.consensus.state.Timer;
import io.rejoindb.consensus.state.Timers;
import io.rejoindb.consensus.status.ReplicaEvent;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Delays a planned stop while a leader needs this voter to make silent members absent. Without it
 * the group would have no quorum, and the recovery after its restart would wait for those members.
 */
public final class ShutdownBarrier {
  private final ReplicaState state;
  private final Timers timers;
  private final PeerTable peers;
  private final EventEmitter events;
  private final LogView log;
  private final Announcer announcer;
  private final Timer answerTimer;
  private final Timer probeTimer;
  private @Nullable Runnable onPassed;
  private long probeNumber;
  private boolean isDelayLogged;

  public ShutdownBarrier(
      ReplicaState state,
      Timers timers,
      PeerTable peers,
      EventEmitter events,
      LogView log,
      Announcer announcer) {
    this.state = state;
    this.timers = timers;
    this.peers = peers;
    this.events = events;
    this.log = log;
    this.announcer = announcer;
    this.answerTimer = timers.createTimer();
    this.probeTimer = timers.createTimer();
  }

  /** Probes the peers, since a zone may have failed more recently than any timeout shows. */
  public void begin(Runnable callback) {
    onPassed = callback;
    state.markStopping();
    probeNumber = announcer.drawProbeNumber();
    answerTimer.start(timers.getTiming().electionTimeout());
    timers.requestTick();
  }

  public void tick() {
    Runnable callback = onPassed;
    if (callback == null) {
      return;
    }
    if (!probeTimer.isRunning()) {
      probeTimer.start(timers.getTiming().heartbeatInterval());
      announcer.sendProbes(probeNumber);
    }
    List<MemberName> silentNames = listBlockingMembers();
    if (silentNames.isEmpty()) {
      onPassed = null;
      callback.run();
    } else if (!answerTimer.isRunning() && !isDelayLogged) {
      isDelayLogged = true;
      events.emitEvent(
          ReplicaEvent.Kind.STOP_DELAYED,
          "the quorum needs this member until " + silentNames + " answer or are absent");
    }
  }

  /** Returns the silent members, unless a quorum remains without this one or is lost anyway. */
  private List<MemberName> listBlockingMembers() {
    MembershipEntry committed = log.findCommittedMembership();
    if (committed == null || !announcer.createReport().has(Report.Flag.PROVEN)) {
      return List.of();
    }
    Membership membership = committed.membership();
    // Each process sets its flag before it probes, so of two that stop at once, one sees the other.
    boolean keepsQuorum =
        Quorum.isReached(
            membership,
            seat ->
                streamHolderAnswers(seat).anyMatch(report -> !report.has(Report.Flag.STOPPING)));
    int spareCount =
        Quorum.countSpareVoters(
            membership, seat -> streamHolderAnswers(seat).findAny().isPresent());
    if (keepsQuorum || (spareCount < -1 && !answerTimer.isRunning())) {
      return List.of();
    }
    return membership.seats().stream().filter(this::isSilent).map(Seat::name).toList();
  }

  private Stream<Report> streamHolderAnswers(Seat seat) {
    return streamAnswers(seat)
        .filter(report ->
            seat.isHeldBy(report.generation())
                && report.representsMember()
                && !report.has(Report.Flag.LEAVING));
  }

  /** A member whose process is known to be gone has a machine on which it can restart. */
  private boolean isSilent(Seat seat) {
    return !seat.isAbsent()
        && !seat.suspended()
        && !seat.name().equals(state.getName())
        && !peers.isGone(seat)
        && streamAnswers(seat).findAny().isEmpty();
  }

  private Stream<Report> streamAnswers(Seat seat) {
    return peers.listRecentReports().stream()
        .filter(other ->
            other.name().equals(seat.name()) && peers.hasAnswered(other.peer(), probeNumber))
        .map(PeerTable.PeerReport::report);
  }
}

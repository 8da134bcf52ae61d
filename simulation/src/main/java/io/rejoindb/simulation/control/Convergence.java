package io.rejoindb.simulation.control;

import static io.rejoindb.simulation.kernel.EventLoop.MILLISECOND;

import io.rejoindb.consensus.model.LogIndex;
import io.rejoindb.consensus.model.MembershipEntry;
import io.rejoindb.consensus.model.Report;
import io.rejoindb.consensus.model.Seat;
import io.rejoindb.consensus.port.ServingSession;
import io.rejoindb.consensus.status.ReplicaStatus;
import io.rejoindb.simulation.host.ClientRequest;
import io.rejoindb.simulation.host.ClientRequest.Outcome;
import io.rejoindb.simulation.host.CoreHost;
import io.rejoindb.simulation.host.ReplicaProcess;
import io.rejoindb.simulation.kernel.EventLoop;
import io.rejoindb.simulation.kernel.Violation;
import java.util.List;

/**
 * The liveness property: one leader serves a write and a read, and every seat, a witness's too, is
 * held by a proven voter that is not shutting down. Each data member has applied all that preceded
 * the leader's session.
 */
public final class Convergence {
  private static final long POLL_INTERVAL = 50 * MILLISECOND;

  private final Group group;

  public Convergence(Group group) {
    this.group = group;
  }

  /** Runs the simulation until the group has converged, and returns whether it did in time. */
  public boolean waitUntilConverged(long timeout) {
    EventLoop loop = group.environment().loop();
    long deadline = loop.getTime() + timeout;
    while (loop.getTime() < deadline) {
      List<CoreHost> leaders = group.cluster().listServingCores();
      if (leaders.size() == 1 && hasAllVoters(leaders.getFirst()) && serves(leaders.getFirst())) {
        return true;
      }
      loop.runFor(POLL_INTERVAL);
    }
    return false;
  }

  /** Like {@link #waitUntilConverged}, but a timeout is a violation. */
  public void requireConvergence(long timeout) {
    if (!waitUntilConverged(timeout)) {
      throw createViolation();
    }
  }

  /** Returns a violation that shows the state of every process. */
  public Violation createViolation() {
    return Violation.createFor(this, "not reached in time" + describe());
  }

  private boolean hasAllVoters(CoreHost leader) {
    MembershipEntry membership = leader.getStatus().membership();
    ServingSession session = leader.getSession();
    return membership != null
        && session != null
        && membership.membership().seats().stream()
            .allMatch(seat -> isHeldByProvenVoter(seat, session.startIndex()));
  }

  private boolean isHeldByProvenVoter(Seat seat, LogIndex requiredIndex) {
    CoreHost holder = group.checkers().generations().findHolder(seat);
    if (!seat.isVoter()
        || holder == null
        || holder.isClosed()
        || holder.getProcess().isStopping()) {
      return false;
    }
    ReplicaStatus status = holder.getStatus();
    return status.report().has(Report.Flag.PROVEN)
        && (seat.isWitness() || status.appliedIndex().isAtLeast(requiredIndex));
  }

  private boolean serves(CoreHost leader) {
    ServingSession session = leader.getSession();
    if (session == null) {
      return false;
    }
    ClientRequest write = group.cluster().submitWrite(leader, session, 0);
    ClientRequest read = group.cluster().submitRead(leader, session);
    return group
        .environment()
        .loop()
        .runUntil(
            () ->
                write.getOutcome() == Outcome.WRITE_ACKNOWLEDGED
                    && read.getOutcome() == Outcome.READ_CONFIRMED,
            10 * POLL_INTERVAL);
  }

  private String describe() {
    StringBuilder text = new StringBuilder();
    for (ReplicaProcess process : group.cluster().listProcesses()) {
      CoreHost core = process.getCore();
      text.append("\n  ").append(core == null ? process + " has no core" : describe(core));
    }
    return text.toString();
  }

  private static String describe(CoreHost core) {
    ReplicaStatus status = core.getStatus();
    Report report = status.report();
    return "%s term=%s last=%s commit=%s generations=%s %s leader=%s %s %s\n      %s"
        .formatted(
            core,
            report.term(),
            report.lastPosition(),
            status.commitPosition(),
            report.generations(),
            report.flags(),
            report.leader(),
            status.obstacle(),
            status.followers(),
            status.membership());
  }
}

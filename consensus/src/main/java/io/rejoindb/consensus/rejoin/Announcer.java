package io.rejoindb.consensus.rejoin;

import io.rejoindb.consensus.log.LogView;
import io.rejoindb.consensus.message.Message;
import io.rejoindb.consensus.model.BootstrapPlan;
import io.rejoindb.consensus.model.DurableState;
import io.rejoindb.consensus.model.Peer;
import io.rejoindb.consensus.model.ReplicaIdentity;
import io.rejoindb.consensus.model.Report;
import io.rejoindb.consensus.state.ReplicaContext;
import io.rejoindb.consensus.state.Timers;
import java.util.EnumSet;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Sends this process's report to its peers: on connecting, on change, when probed, and
 * periodically.
 */
public final class Announcer {
  private final ReplicaContext context;
  private final LogView log;
  private final AdmissionState admissionState;
  private final Consumer<Set<Report.Flag>> addRoleFlags;
  private @Nullable Report lastReport;
  private long lastBroadcastTime = Timers.LONG_AGO;
  private long sequence;
  private long probeNumber;

  /** Creates an announcer. {@code addRoleFlags} adds the flags that other parts know. */
  public Announcer(
      ReplicaContext context,
      LogView log,
      AdmissionState admissionState,
      Consumer<Set<Report.Flag>> addRoleFlags) {
    this.context = context;
    this.log = log;
    this.admissionState = admissionState;
    this.addRoleFlags = addRoleFlags;
  }

  /** Creates a report. Its generations, history and plan are durable. */
  public Report createReport() {
    Set<Report.Flag> flags = EnumSet.noneOf(Report.Flag.class);
    if (admissionState.isProven()) {
      flags.add(Report.Flag.PROVEN);
    }
    if (context.isLeaving()) {
      flags.add(Report.Flag.LEAVING);
    }
    if (context.isStorageStalled()) {
      flags.add(Report.Flag.STALLED);
    }
    addRoleFlags.accept(flags);
    DurableState durable = context.state.getDurable();
    BootstrapPlan plan = durable.plan();
    Peer leader = context.leaderContact.findLeader();
    ReplicaIdentity identity = context.identity;
    return new Report(
        identity.kind(),
        identity.volumeUse(),
        identity.address(),
        durable.history(),
        durable.generations(),
        context.getTerm(),
        log.getLastPosition(),
        admissionState.findTenure(),
        plan == null ? null : plan.historyId(),
        leader == null ? null : leader.name(),
        context.declarations.getAll(),
        flags,
        context.findOffer());
  }

  /**
   * Sends the report to {@code peer}, in answer to {@code answeredProbeNumber} unless that is 0.
   */
  public void announceTo(Peer peer, long answeredProbeNumber) {
    context.send(peer, new Message.Announcement(++sequence, answeredProbeNumber, createReport()));
  }

  /** Returns a number above that of every earlier probe. */
  public long drawProbeNumber() {
    return ++probeNumber;
  }

  /** Probes the connected peers that have not answered {@code number} yet. */
  public void sendProbes(long number) {
    for (Peer peer : context.peers.getConnectedPeers()) {
      if (!context.peers.hasAnswered(peer, number)) {
        context.send(peer, new Message.Probe(number));
      }
    }
  }

  public void review() {
    Report report = createReport();
    long interval = context.timing.electionTimeout() * (report.leader() == null ? 1 : 3);
    if (hasChanged(report) || context.timers.isDue(lastBroadcastTime + interval)) {
      lastReport = report;
      lastBroadcastTime = context.timers.now();
      context.broadcast(new Message.Announcement(++sequence, 0, report));
    }
  }

  /** Under a leader, the log position changes with every write and nobody waits for it. */
  private boolean hasChanged(Report report) {
    Report last = lastReport;
    if (last == null || report.leader() == null) {
      return !report.equals(last);
    }
    return !report.flags().equals(last.flags())
        || !report.leader().equals(last.leader())
        || !report.generation().equals(last.generation())
        || !Objects.equals(report.history(), last.history())
        || !Objects.equals(report.tenure(), last.tenure());
  }
}

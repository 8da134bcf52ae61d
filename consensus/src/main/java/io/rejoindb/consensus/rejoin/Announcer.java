package io.rejoindb.consensus.rejoin;

import io.rejoindb.consensus.log.LogView;
import io.rejoindb.consensus.message.Message;
import io.rejoindb.consensus.model.BootstrapPlan;
import io.rejoindb.consensus.model.DurableState;
import io.rejoindb.consensus.model.MemberName;
import io.rejoindb.consensus.model.Peer;
import io.rejoindb.consensus.model.Reachability;
import io.rejoindb.consensus.model.ReplicaIdentity;
import io.rejoindb.consensus.model.Report;
import io.rejoindb.consensus.model.Timing;
import io.rejoindb.consensus.model.VolumeOffer;
import io.rejoindb.consensus.port.AddedMembers;
import io.rejoindb.consensus.port.OutsideWatermarks;
import io.rejoindb.consensus.state.DeclarationTable;
import io.rejoindb.consensus.state.LeaderContact;
import io.rejoindb.consensus.state.Messenger;
import io.rejoindb.consensus.state.PeerTable;
import io.rejoindb.consensus.state.ReplicaState;
import io.rejoindb.consensus.state.Timer;
import io.rejoindb.consensus.state.Timers;
import java.util.EnumSet;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Sends this process's report to its peers: on connecting, on change, when probed, and
 * periodically.
 */
public final class Announcer {
  private final ReplicaState state;
  private final Timers timers;
  private final PeerTable peers;
  private final LeaderContact leaderContact;
  private final Messenger messenger;
  private final DeclarationTable declarations;
  private final AddedMembers addedMembers;
  private final OutsideWatermarks observers;
  private final Timing timing;
  private final LogView log;
  private final AdmissionState admissionState;
  private final Consumer<Set<Report.Flag>> addRoleFlags;
  private @Nullable Report lastReport;
  private final Timer broadcastTimer;
  private @Nullable VolumeOffer offer;
  private long sequence;
  private long probeNumber;

  /** Creates an announcer. {@code addRoleFlags} adds the flags that other parts know. */
  public Announcer(
      ReplicaState state,
      Timers timers,
      PeerTable peers,
      LeaderContact leaderContact,
      Messenger messenger,
      DeclarationTable declarations,
      AddedMembers addedMembers,
      OutsideWatermarks observers,
      LogView log,
      AdmissionState admissionState,
      Consumer<Set<Report.Flag>> addRoleFlags) {
    this.state = state;
    this.timers = timers;
    this.broadcastTimer = timers.createTimer();
    this.peers = peers;
    this.leaderContact = leaderContact;
    this.messenger = messenger;
    this.declarations = declarations;
    this.addedMembers = addedMembers;
    this.observers = observers;
    this.timing = timers.getTiming();
    this.log = log;
    this.admissionState = admissionState;
    this.addRoleFlags = addRoleFlags;
    MemberName offeredOwner = state.getIdentity().offeredOwner();
    this.offer = offeredOwner == null ? null : new VolumeOffer(offeredOwner, false);
  }

  public void setOffer(@Nullable VolumeOffer newOffer) {
    offer = newOffer;
    timers.requestTick();
  }

  /**
   * Creates a report. Its generations and plan are durable, and so is a history that is not being
   * forced.
   */
  public Report createReport() {
    return createReport(_ -> true);
  }

  /** Omits the flags for which an earlier release's commands would reject the whole status. */
  public Report createStatusReport() {
    return createReport(Report.Flag::isInProtocol4);
  }

  private Report createReport(Predicate<Report.Flag> isIncluded) {
    Set<Report.Flag> flags = EnumSet.noneOf(Report.Flag.class);
    if (admissionState.isProven()) {
      flags.add(Report.Flag.PROVEN);
    }
    if (state.isStopping() && !state.isLeaving()) {
      flags.add(Report.Flag.STOPPING);
    }
    if (state.isLeaving()) {
      flags.add(Report.Flag.LEAVING);
    }
    if (state.isStorageStalled()) {
      flags.add(Report.Flag.STALLED);
    }
    addRoleFlags.accept(flags);
    flags.removeIf(isIncluded.negate());
    DurableState durable = state.getDurable();
    BootstrapPlan plan = durable.plan();
    Peer leader = leaderContact.findLeader();
    ReplicaIdentity identity = state.getIdentity();
    return new Report(
        identity.kind(),
        identity.volumeUse(),
        identity.address(),
        state.isForcing() ? state.getHistory() : durable.history(),
        durable.generations(),
        state.getTerm(),
        log.getLastPosition(),
        admissionState.findRecord(),
        plan == null ? null : plan.historyId(),
        leader == null ? null : leader.name(),
        declarations.getAll(),
        flags,
        offer,
        state.isLeader() ? leaderContact.findStandby() : null,
        state.isForcing(),
        timing.trustsWitness(),
        state.getAwaitedMembers(),
        addedMembers.listNames(),
        state.getReachability() != Reachability.REACHABLE,
        state.isWitnessWaitExpired(),
        state.getWitnessPosition(),
        log.getCommittedPrefix().abbreviate(),
        state.findDivergence(),
        durable.joinPosition(),
        log.getFormat(),
        state.leadsUnconfirmedHistory(),
        observers.getGroupIdLimit());
  }

  /**
   * Sends the report to {@code peer}, in answer to {@code answeredProbeNumber} unless that is 0.
   */
  public void announceTo(Peer peer, long answeredProbeNumber) {
    messenger.send(
        peer,
        new Message.Announcement(++sequence, answeredProbeNumber, createReport(), timers.now()));
  }

  /** Returns a number above that of every earlier probe. */
  public long drawProbeNumber() {
    return ++probeNumber;
  }

  /** Probes the connected peers that have not answered {@code number} yet. */
  public void sendProbes(long number) {
    for (Peer peer : peers.getConnectedPeers()) {
      if (!peers.hasAnswered(peer, number)) {
        messenger.send(peer, new Message.Probe(number));
      }
    }
  }

  public void tick() {
    Report report = createReport();
    long interval = timing.electionTimeout() * (report.leader() == null ? 1 : 3);
    if (hasChanged(report) || !broadcastTimer.isRunning()) {
      lastReport = report;
      broadcastTimer.start(interval);
      messenger.broadcast(new Message.Announcement(++sequence, 0, report, timers.now()));
    }
  }

  /** Under a leader, the log position changes with every write and nobody waits for it. */
  private boolean hasChanged(Report report) {
    Report last = lastReport;
    if (last == null || report.leader() == null) {
      return !report.equals(last);
    }
    return !report.flags().equals(last.flags())
        || report.addressUnconfirmed() != last.addressUnconfirmed()
        || report.unconfirmed() != last.unconfirmed()
        || !report.leader().equals(last.leader())
        || !Objects.equals(report.standby(), last.standby())
        || !report.format().equals(last.format())
        || !report.generation().equals(last.generation())
        || !Objects.equals(report.history(), last.history())
        || !Objects.equals(report.admission(), last.admission());
  }
}

package io.rejoindb.consensus.member;

import io.rejoindb.consensus.election.Ballot;
import io.rejoindb.consensus.log.LogView;
import io.rejoindb.consensus.log.ReplicatedLog;
import io.rejoindb.consensus.log.WitnessLog;
import io.rejoindb.consensus.model.DurableState;
import io.rejoindb.consensus.model.LeaderHint;
import io.rejoindb.consensus.model.LogSummary;
import io.rejoindb.consensus.model.MemberKind;
import io.rejoindb.consensus.model.Peer;
import io.rejoindb.consensus.model.ReplicaIdentity;
import io.rejoindb.consensus.model.Report;
import io.rejoindb.consensus.model.Timing;
import io.rejoindb.consensus.port.Ports;
import io.rejoindb.consensus.recovery.LossDeclarations;
import io.rejoindb.consensus.recovery.Participant;
import io.rejoindb.consensus.rejoin.AdmissionState;
import io.rejoindb.consensus.rejoin.Announcer;
import io.rejoindb.consensus.rejoin.Fencing;
import io.rejoindb.consensus.rejoin.ShutdownBarrier;
import io.rejoindb.consensus.rejoin.StallBarrier;
import io.rejoindb.consensus.replication.TailServer;
import io.rejoindb.consensus.state.PeerTable;
import io.rejoindb.consensus.state.ReplicaState;
import io.rejoindb.consensus.state.Timers;
import io.rejoindb.consensus.status.ReplicaEvent;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The parts that every kind of core has, and the order in which a pass runs them. */
public final class Member {
  /** Bounds the ticks in one pass. Whatever is left is due in the next one. */
  private static final int MAX_TICK_COUNT = 4;

  public final LogView log;
  public final Announcer announcer;
  public final LossDeclarations lossDeclarations;
  public final ShutdownBarrier shutdownBarrier;

  /** Null for a witness, and for a process that may not use its volume. */
  public final @Nullable DataMember data;

  /** Null for a witness. */
  public final @Nullable TailServer tailServer;

  final AdmissionState admissionState;
  final MemberBehavior behavior;
  final Participant participant;
  final Fencing fencing;
  final Ballot ballot;
  final StallBarrier stallBarrier;

  private final SharedComponents shared;
  private final ReplicaState state;
  private final Timers timers;
  private final HostNotifier notifier;

  public Member(
      ReplicaIdentity identity,
      DurableState foundState,
      LogSummary summary,
      Timing timing,
      Ports ports,
      long hostTime) {
    shared = SharedComponents.create(identity, foundState, timing, ports, hostTime);
    state = shared.state();
    timers = shared.timers();
    log =
        identity.kind() == MemberKind.WITNESS
            ? new WitnessLog(state)
            : new ReplicatedLog(state, timers, shared.events(), shared.ports().storage(), summary);
    tailServer =
        log instanceof ReplicatedLog entries
            ? new TailServer(state, shared.messenger(), entries)
            : null;
    admissionState = new AdmissionState(state, shared.events(), log);
    announcer =
        new Announcer(
            state,
            timers,
            shared.peers(),
            shared.leaderContact(),
            shared.messenger(),
            shared.declarations(),
            shared.ports().addedMembers(),
            shared.ports().watermarks(),
            log,
            admissionState,
            this::addFlags);
    data =
        state.ownsVolume() && log instanceof ReplicatedLog entries
            ? new DataMember(shared, entries, admissionState, announcer)
            : null;
    if (data != null) {
      behavior = data;
    } else {
      behavior =
          state.ownsVolume() && log instanceof WitnessLog position
              ? new WitnessMember(shared, position)
              : new MemberBehavior() {};
    }
    participant =
        new Participant(
            state,
            timers,
            shared.peers(),
            shared.leaderContact(),
            shared.messenger(),
            shared.events(),
            shared.declarations(),
            shared.ports().storage(),
            log,
            announcer::createReport);
    lossDeclarations =
        new LossDeclarations(
            state, timers, shared.peers(), shared.events(), shared.declarations(), log);
    ballot =
        new Ballot(
            state,
            shared.leaderContact(),
            shared.messenger(),
            log,
            admissionState,
            behavior::isLeaderDegraded,
            behavior::isCopyingImage);
    fencing =
        new Fencing(
            state,
            shared.peers(),
            shared.leaderContact(),
            shared.messenger(),
            shared.events(),
            log,
            admissionState);
    stallBarrier = new StallBarrier(state, timers, shared.peers(), shared.events(), log, announcer);
    shutdownBarrier =
        new ShutdownBarrier(state, timers, shared.peers(), shared.events(), log, announcer);
    notifier =
        new HostNotifier(
            state,
            shared.peers(),
            shared.leaderContact(),
            shared.ports().network(),
            shared.ports().listener(),
            log,
            data == null ? null : data.leadership);
  }

  public ReplicaState getState() {
    return state;
  }

  public MessageRouter createRouter() {
    return new MessageRouter(state, timers, shared.peers(), shared.leaderContact(), this);
  }

  public boolean isProven() {
    return admissionState.isProven();
  }

  public boolean isServing() {
    return data != null && data.leadership.isServing();
  }

  public @Nullable LeaderHint getLeaderHint() {
    return notifier.getLeaderHint();
  }

  public void beginPass(long hostTime) {
    if (data != null) {
      data.clock.advanceTo(hostTime);
    }
    if (timers.advanceTo(hostTime) && !state.isStopped()) {
      stallBarrier.begin();
    }
  }

  public void setCpuWaitRatio(double ratio) {
    timers.setCpuWaitRatio(ratio);
  }

  /** Ends a pass, and returns the host time at which the next one is due. */
  public long finishPass() {
    runPass();
    return timers.takeHostDeadline();
  }

  private void runPass() {
    int tickCount = 0;
    do {
      boolean tickDue = timers.isTickDue();
      if (tickDue) {
        timers.beginTick();
        stallBarrier.tick();
      }
      if (stallBarrier.isActive() || state.isStopped()) {
        return;
      }
      behavior.advanceCommitIndex();
      if (tickDue) {
        tick();
      }
      if (state.isStopped()) {
        return;
      }
      behavior.flush();
    } while (timers.isTickDue() && ++tickCount < MAX_TICK_COUNT);
  }

  private void tick() {
    checkStorage();
    admissionState.tick();
    if (!state.isStopped()) {
      lossDeclarations.tick();
      behavior.tick();
      fencing.tick();
      shutdownBarrier.tick();
      updateStandby();
      announcer.tick();
      notifier.tick();
    }
  }

  private void updateStandby() {
    Peer leader = shared.leaderContact().findLeader();
    if (data != null && state.isLeader()) {
      shared.leaderContact().setStandby(data.leadership.findStandby());
    } else if (leader != null) {
      Report report = shared.peers().findReport(leader);
      shared.leaderContact().setStandby(report == null ? null : report.standby());
    }
  }

  private void checkStorage() {
    boolean isReadStalled = data != null && data.isReadStalled();
    boolean stalled =
        isReadStalled
            || timers.isDue(
                state.getWrites().getOldestSubmitTime() + timers.getTiming().storageTimeout())
            || (data != null && data.isApplyStalled());
    if (stalled != state.isStorageStalled()) {
      state.setStorageStalled(stalled);
      shared
          .events()
          .emitEvent(
              stalled ? ReplicaEvent.Kind.STORAGE_STALLED : ReplicaEvent.Kind.STORAGE_RESUMED,
              stalled
                  ? (isReadStalled ? "a read from" : "a write to")
                      + " the volume has not completed in time"
                  : "writes to the volume complete again");
    }
  }

  private void addFlags(Set<Report.Flag> flags) {
    behavior.addFlags(flags);
    if (participant.isPreparing()) {
      flags.add(Report.Flag.PREPARING);
    }
    if (participant.hasPromisedTakeover()) {
      flags.add(Report.Flag.PROMISED_TAKEOVER);
    }
  }

  public long countHealthyPeers() {
    return shared.peers().listRecentReports().stream()
        .filter(other ->
            other.report().kind() == MemberKind.DATA && !other.name().equals(state.getName()))
        .filter(other -> other.report().has(Report.Flag.PROVEN) && other.report().leader() != null)
        .filter(other ->
            !other.report().has(Report.Flag.LEAVING) && !other.report().has(Report.Flag.STALLED))
        .map(PeerTable.PeerReport::name)
        .distinct()
        .count();
  }
}

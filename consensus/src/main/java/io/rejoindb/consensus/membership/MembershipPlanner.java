package io.rejoindb.consensus.membership;

import io.rejoindb.consensus.log.ReplicatedLog;
import io.rejoindb.consensus.model.GroupFormat;
import io.rejoindb.consensus.model.LogIndex;
import io.rejoindb.consensus.model.MemberName;
import io.rejoindb.consensus.model.Membership;
import io.rejoindb.consensus.model.MembershipEntry;
import io.rejoindb.consensus.model.Quorum;
import io.rejoindb.consensus.model.Report;
import io.rejoindb.consensus.model.Role;
import io.rejoindb.consensus.model.Seat;
import io.rejoindb.consensus.model.Timing;
import io.rejoindb.consensus.replication.Progress;
import io.rejoindb.consensus.replication.ProgressTable;
import io.rejoindb.consensus.state.DeclarationTable;
import io.rejoindb.consensus.state.EventEmitter;
import io.rejoindb.consensus.state.PeerTable;
import io.rejoindb.consensus.state.ReplicaState;
import io.rejoindb.consensus.state.Timer;
import io.rejoindb.consensus.state.Timers;
import io.rejoindb.consensus.status.ReplicaEvent;
import io.rejoindb.consensus.status.RequestResult;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;

/** Decides the leader's next membership entry: promotions first, then admissions and removals. */
public final class MembershipPlanner {
  private static final int REMOVAL_DELAY_HEARTBEAT_COUNT = 8;

  /**
   * Without a spare voter, a member that reports a stalled volume gets this many witness delays.
   */
  private static final int STALLED_WITNESS_DELAY_COUNT = 10;

  /** The command repeats its request while it runs, each time after a check that it is safe. */
  private static final long REPLACEMENT_TIMEOUT = Duration.ofSeconds(5).toNanos();

  /** With fewer data voters, two recoveries need not share a process that has not restarted. */
  private static final int MIN_SUSPENSION_VOTER_COUNT = 3;

  private final ReplicaState state;
  private final Timers timers;
  private final PeerTable peers;
  private final EventEmitter events;
  private final DeclarationTable declarations;
  private final Timing timing;
  private final ReplicatedLog log;
  private final ProgressTable followers;
  private final ReplacedVolumes replacedVolumes;
  private final Admission admission;
  private final SyncProbe syncProbe;

  /**
   * The silent members that this term's recovery went without. More restarts tend to follow one.
   */
  private final Set<MemberName> skippedMembers = new HashSet<>();

  private final Map<MemberName, Long> lastResponsiveTimes = new HashMap<>();
  private final Map<MemberName, MemberName> replacements = new HashMap<>();
  private final Map<MemberName, Long> replacementRequestTimes = new HashMap<>();

  /**
   * A membership entry makes every member run a tick and announce, so reconnecting clients go
   * first. The former leader also forwards their requests only while it is a voter.
   */
  private final Timer removalDelayTimer;

  public MembershipPlanner(
      ReplicaState state,
      Timers timers,
      PeerTable peers,
      EventEmitter events,
      DeclarationTable declarations,
      ReplicatedLog log,
      ProgressTable followers,
      ReplacedVolumes replacedVolumes,
      Predicate<LogIndex> ensureSyncedAtObservers) {
    this.state = state;
    this.timers = timers;
    this.peers = peers;
    this.events = events;
    this.declarations = declarations;
    this.timing = timers.getTiming();
    this.log = log;
    this.followers = followers;
    this.replacedVolumes = replacedVolumes;
    this.admission =
        new Admission(timers, peers, followers, replacedVolumes, ensureSyncedAtObservers);
    this.syncProbe = new SyncProbe(timers, log, followers);
    MembershipEntry latest = log.findLatestMembership();
    if (latest != null && latest.index().equals(log.getLastIndex())) {
      latest.membership().seats().stream()
          .filter(Seat::suspended)
          .map(Seat::name)
          .forEach(skippedMembers::add);
    }
    this.removalDelayTimer = timers.startTimer(getRemovalDelay());
  }

  /**
   * Returns whether a membership is due, and appends it unless it awaits a {@link SyncProbe}. The
   * previous one must be settled.
   */
  public boolean proposeChange() {
    removeExpiredReplacements();
    syncProbe.tick();
    replacedVolumes.tick();
    List<Seat> seats = followers.getMembership().seats();
    MembershipChange change = new MembershipChange(followers);
    for (Seat seat : seats) {
      if (followers.isResponsive(seat) || !lastResponsiveTimes.containsKey(seat.name())) {
        lastResponsiveTimes.put(seat.name(), timers.now());
      }
      if (followers.isResponsive(seat)) {
        skippedMembers.remove(seat.name());
      }
      if (seat.suspended() && isPromotable(seat)) {
        change.addStep(
            seat, seat.withRole(Role.LEARNER), ReplicaEvent.Kind.SUSPENSION_ENDED, "caught up");
      } else if (isPromotable(seat)) {
        change.addStep(seat, seat.withRole(Role.VOTER), ReplicaEvent.Kind.PROMOTED, "caught up");
      }
    }
    for (Seat seat : seats) {
      if (!followers.isSelf(seat)
          && !change.hasMoved(seat)
          && !replacements.containsKey(seat.name())) {
        admission.admitNewcomer(change, seat, log.getFormat());
      }
      if (!followers.isSelf(seat) && !change.hasMoved(seat)) {
        planRemoval(change, seat);
      }
    }
    if (!change.isProposable()) {
      return false;
    }
    if (syncProbe.confirmQuorum(change.getMembership())) {
      log.append(
          List.of(
              new MembershipEntry(
                  log.getNextPosition(),
                  change.getMembership().markRemovableWitnesses(log.getFormat(), timing))));
      change.runAppendCallbacks();
      change.getEvents().forEach(events::emitEvent);
    }
    return true;
  }

  /** Returns whether the leader's own seat is due to change hands, which another leader must do. */
  public boolean isOwnSeatClaimed() {
    Seat seat = followers.getMembership().findSeat(state.getName());
    return seat != null
        && (replacements.containsKey(seat.name()) || admission.findNewcomer(seat) != null);
  }

  public RequestResult replaceMember(MemberName oldName, MemberName newName) {
    removeExpiredReplacements();
    Membership membership = followers.getMembership();
    if (membership.findSeat(oldName) == null) {
      return membership.findSeat(newName) != null
          ? RequestResult.accept(newName + " has a seat and " + oldName + " has none")
          : RequestResult.reject(oldName + " is not a member of the group");
    }
    if (membership.findSeat(newName) != null
        || (replacements.containsValue(newName) && !newName.equals(replacements.get(oldName)))) {
      return RequestResult.reject(newName + " is a member of the group already");
    }
    replacements.put(oldName, newName);
    replacementRequestTimes.put(oldName, timers.now());
    timers.requestTick();
    return RequestResult.accept("replacing " + oldName + " by " + newName);
  }

  private void removeExpiredReplacements() {
    replacementRequestTimes.values().removeIf(time -> timers.now() - time >= REPLACEMENT_TIMEOUT);
    replacements.keySet().retainAll(replacementRequestTimes.keySet());
  }

  private boolean isPromotable(Seat seat) {
    if (seat.role() != Role.LEARNER || replacements.containsKey(seat.name())) {
      return false;
    }
    Progress holder = followers.findHolder(seat);
    return followers.isSelf(seat)
        || (holder != null
            && holder.isResponsive()
            && holder.isCaughtUp()
            && (seat.isWitness()
                || holder.getMatchIndex().isAtLeast(followers.getLatestMembership().index())));
  }

  private void planRemoval(MembershipChange change, Seat seat) {
    MemberName replacement = replacements.get(seat.name());
    if (seat.isAbsent()) {
      if (replacement != null
          && change.tryStep(
              seat,
              Seat.createAbsent(replacement, seat.kind()),
              0,
              ReplicaEvent.Kind.MEMBER_REPLACED,
              "an administrator replaced it")) {
        change.addAppendCallback(() -> replacements.remove(seat.name()));
      }
    } else if (replacement != null) {
      demoteSeat(change, seat, 0, "an administrator is replacing it");
    } else if (seat.isPlaceholder()) {
      demoteSeat(change, seat, 0, "the seat was a placeholder");
    } else if (!followers.isResponsive(seat)) {
      planRemovalOfUnresponsive(change, seat);
    }
  }

  private void planRemovalOfUnresponsive(MembershipChange change, Seat seat) {
    long silentTime = timers.now() - lastResponsiveTimes.getOrDefault(seat.name(), 0L);
    String silence = "unresponsive for " + Duration.ofNanos(silentTime).toSeconds() + " s";
    boolean isDeclaredLost =
        declarations.getAll().stream().anyMatch(declaration -> declaration.appliesTo(seat));
    if (skippedMembers.contains(seat.name())) {
      demoteSeat(change, seat, 0, "a recovery went without it");
    } else if (silentTime >= getAbsenceTimeout(seat)) {
      if (isDeclaredLost || silentTime >= timing.absenceTimeout() || !isSuspendable(seat)) {
        demoteSeat(change, seat, 0, silence);
      } else if (!seat.suspended()) {
        change.tryStep(seat, seat.suspend(), 0, ReplicaEvent.Kind.SUSPENDED, silence);
      }
    } else if (isDeclaredLost) {
      demoteSeat(change, seat, 0, "declared lost");
    } else if (!seat.isWitness()
        && (seat.vacant()
            || (peers.isGone(seat)
                && !removalDelayTimer.isRunning()
                && silentTime >= getRemovalDelay()))) {
      demoteSeat(change, seat, 1, "its process is gone");
    }
  }

  /**
   * The whole group may be stopping, and its recovery may need the vote of each matching volume.
   */
  private long getRemovalDelay() {
    return REMOVAL_DELAY_HEARTBEAT_COUNT * timing.heartbeatInterval();
  }

  /** Unlike an absent member, a suspended one can replace a voter that fails before it returns. */
  private boolean isSuspendable(Seat seat) {
    return seat.role() == Role.LEARNER
        && !seat.isWitness()
        && !seat.vacant()
        && !peers.isGone(seat)
        && log.getFormat().isAtLeast(GroupFormat.V7)
        && Quorum.needsEveryVoter(followers.getMembership())
        && Quorum.getDataMajority(followers.getMembership()) >= MIN_SUSPENSION_VOTER_COUNT;
  }

  /**
   * Without a spare voter, the next restart needs a recovery, which waits for every member that is
   * not absent. They must become absent while this leader still has its quorum. A stalled volume
   * usually resumes, and its member can then replace another voter only if it has kept its vote.
   */
  private long getAbsenceTimeout(Seat seat) {
    if (Quorum.countSpareVoters(followers.getMembership(), followers::isResponsive) > 0
        && Quorum.isReached(followers.getMembership(), this::isStaying)) {
      return timing.absenceTimeout();
    }
    Progress holder = followers.findHolder(seat);
    boolean reportsStall =
        holder != null && holder.isAlive() && holder.getReport().has(Report.Flag.STALLED);
    return Math.min(
        timing.absenceTimeout(),
        (reportsStall ? STALLED_WITNESS_DELAY_COUNT : 1) * timing.witnessDelay());
  }

  /** Returns whether the holder of {@code seat} is responsive, and has not begun a planned stop. */
  private boolean isStaying(Seat seat) {
    Progress holder = followers.findHolder(seat);
    return followers.isSelf(seat)
        ? !state.isStopping()
        : holder != null && holder.isResponsive() && !holder.getReport().has(Report.Flag.STOPPING);
  }

  private static void demoteSeat(
      MembershipChange change, Seat seat, int spareVoterCount, String reason) {
    if (seat.isVoter()) {
      change.tryStep(
          seat, seat.withRole(Role.LEARNER), spareVoterCount, ReplicaEvent.Kind.DEMOTED, reason);
    } else if (seat.suspended()) {
      change.tryStep(
          seat,
          seat.withRole(Role.LEARNER),
          spareVoterCount,
          ReplicaEvent.Kind.SUSPENSION_ENDED,
          reason);
    } else {
      change.tryStep(
          seat,
          seat.withRole(Role.ABSENT),
          spareVoterCount,
          ReplicaEvent.Kind.MARKED_ABSENT,
          reason);
    }
  }
}

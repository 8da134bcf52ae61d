package io.rejoindb.consensus.membership;

import static java.util.Objects.requireNonNull;

import io.rejoindb.consensus.model.GenerationId;
import io.rejoindb.consensus.model.GroupFormat;
import io.rejoindb.consensus.model.LogIndex;
import io.rejoindb.consensus.model.MemberName;
import io.rejoindb.consensus.model.Report;
import io.rejoindb.consensus.model.Role;
import io.rejoindb.consensus.model.Seat;
import io.rejoindb.consensus.model.Timing;
import io.rejoindb.consensus.replication.Progress;
import io.rejoindb.consensus.replication.ProgressTable;
import io.rejoindb.consensus.state.PeerTable;
import io.rejoindb.consensus.state.Timers;
import io.rejoindb.consensus.status.ReplicaEvent;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Registers newcomers as learners. It never lets one displace a better copy, or duplicates thrash.
 */
final class Admission {
  private record Displacement(long time, long nextDelay) {}

  private final Timers timers;
  private final Timing timing;
  private final PeerTable peers;
  private final ProgressTable followers;
  private final ReplacedVolumes replacedVolumes;
  private final Predicate<LogIndex> ensureSyncedAtObservers;
  private final long termStartTime;
  private final Map<MemberName, Displacement> displacements = new HashMap<>();
  private final Set<GenerationId> replacedGenerations = new HashSet<>();

  Admission(
      Timers timers,
      PeerTable peers,
      ProgressTable followers,
      ReplacedVolumes replacedVolumes,
      Predicate<LogIndex> ensureSyncedAtObservers) {
    this.timers = timers;
    this.timing = timers.getTiming();
    this.peers = peers;
    this.followers = followers;
    this.replacedVolumes = replacedVolumes;
    this.ensureSyncedAtObservers = ensureSyncedAtObservers;
    this.termStartTime = timers.now();
  }

  /** Returns the process that should take {@code seat} now, preferring one on a matching volume. */
  @Nullable Progress findNewcomer(Seat seat) {
    Progress holder = followers.findHolder(seat);
    boolean occupied = holder == null ? followers.isAlive(seat) : holder.isResponsive();
    if (occupied && !isDisplacementDue(seat)) {
      return null;
    }
    return followers.getAll().stream()
        .filter(progress ->
            progress.getPeer().name().equals(seat.name())
                && !progress.holds(seat)
                && progress.isResponsive()
                && !replacedVolumes.isDeferred(progress, seat)
                && !mayExitAsSuperseded(progress, seat)
                && (!occupied || progress.isCaughtUp()))
        .max(
            Comparator.comparing(
                    (Progress progress) -> seat.isMatchedBy(progress.getReport().generations()))
                .thenComparing(Progress::getMatchIndex))
        .orElse(null);
  }

  /** Adds the step that admits a newcomer to {@code seat}, if one is due. */
  void admitNewcomer(MembershipChange change, Seat seat, GroupFormat format) {
    Progress newcomer = findNewcomer(seat);
    if (newcomer == null || awaitsObservers(seat)) {
      return;
    }
    Report report = newcomer.getReport();
    Seat admitted =
        seat.admit(
            Role.LEARNER, requireNonNull(newcomer.getGeneration()), report.address(), format);
    String claim =
        "the volume lists generations "
            + report.generations()
            + " and its log ends at "
            + report.lastPosition();
    if (!change.tryStep(seat, admitted, 0, classifyVolume(seat, report), claim)) {
      return;
    }
    if (seat.generation() != null && !admitted.isHeldBy(seat.generation().id())) {
      GenerationId replacedId = seat.generation().id();
      change.addAppendCallback(() -> replacedGenerations.add(replacedId));
    }
    if (followers.isResponsive(seat)) {
      change.addAppendCallback(() -> recordDisplacement(seat));
      change.addEvent(
          ReplicaEvent.Kind.DISPLACED,
          seat.name(),
          "the responsive process at "
              + seat.address()
              + " is replaced by the one at "
              + report.address());
    }
  }

  /**
   * A data seat that was never admitted may have had another name. The observers must know that
   * first, or the retired name could complete a recovery from an earlier membership.
   */
  private boolean awaitsObservers(Seat seat) {
    return seat.isUnusedDataSeat()
        && !ensureSyncedAtObservers.test(followers.getLatestMembership().index());
  }

  /**
   * Returns whether a leader may have replaced the process in entries that it has yet to read. Its
   * admission would then end the holder of {@code seat} as well.
   */
  private boolean mayExitAsSuperseded(Progress progress, Seat seat) {
    return (replacedGenerations.contains(progress.getGeneration())
            || mayBeReplacedInEarlierTerm(progress, seat))
        && followers
            .getLatestMembership()
            .index()
            .isAfter(progress.getCommitIndex().min(progress.getMatchIndex()));
  }

  /** A witness reads no earlier memberships, and a seat's first holder has replaced nobody. */
  private boolean mayBeReplacedInEarlierTerm(Progress progress, Seat seat) {
    return !seat.isWitness()
        && seat.generation() != null
        && seat.generation().number() > 1
        && !seat.isListedIn(progress.getReport().generations())
        && !peers.isGone(seat)
        && peers.getUptime(progress.getPeer()) > timers.now() - termStartTime;
  }

  private static ReplicaEvent.Kind classifyVolume(Seat seat, Report report) {
    if (report.history() != null && seat.isMatchedBy(report.generations())) {
      return ReplicaEvent.Kind.JOINED_MATCHING;
    }
    return report.history() == null || report.generations().size() == 1
        ? ReplicaEvent.Kind.JOINED_EMPTY
        : ReplicaEvent.Kind.JOINED_STALE;
  }

  private boolean isDisplacementDue(Seat seat) {
    Displacement last = displacements.get(seat.name());
    return last == null || timers.now() >= last.time() + last.nextDelay();
  }

  private void recordDisplacement(Seat seat) {
    long now = timers.now();
    long maxDelay = timing.absenceTimeout();
    Displacement last = displacements.get(seat.name());
    boolean repeated = last != null && now - last.time() < 2 * maxDelay;
    displacements.put(
        seat.name(),
        new Displacement(
            now,
            last != null && repeated
                ? Math.min(maxDelay, 2 * last.nextDelay())
                : 4 * timing.electionTimeout()));
  }
}

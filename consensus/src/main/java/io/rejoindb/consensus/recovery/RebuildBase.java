package io.rejoindb.consensus.recovery;

import static java.util.Objects.requireNonNull;

import io.rejoindb.consensus.log.ReplicatedLog;
import io.rejoindb.consensus.model.Generation;
import io.rejoindb.consensus.model.GenerationId;
import io.rejoindb.consensus.model.History;
import io.rejoindb.consensus.model.LogPosition;
import io.rejoindb.consensus.model.MemberKind;
import io.rejoindb.consensus.model.Membership;
import io.rejoindb.consensus.model.MembershipEntry;
import io.rejoindb.consensus.model.RebuildRequest;
import io.rejoindb.consensus.model.Report;
import io.rejoindb.consensus.model.Role;
import io.rejoindb.consensus.model.Seat;
import io.rejoindb.consensus.replication.ImageFetcher;
import io.rejoindb.consensus.state.EventEmitter;
import io.rejoindb.consensus.state.PeerTable;
import io.rejoindb.consensus.state.ReplicaState;
import io.rejoindb.consensus.status.RecoveryObstacle;
import io.rejoindb.consensus.status.ReplicaEvent;
import io.rejoindb.consensus.status.RequestResult;
import java.util.ArrayList;
import java.util.List;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * Gives one member of a group that has lost every log a <em>base log</em>, empty or from a backup,
 * from which the ordinary {@link ForcedRecovery} then starts.
 *
 * <p>The base log has its own history and ends in a membership whose generations no volume has, so
 * it never serves, and no other volume gives way to it. An interrupted or mistaken rebuild has thus
 * changed one empty volume, which becomes empty again once a real log turns up. The history
 * succeeds all of a lower epoch, so a volume that returns after the rebuild sets its data aside.
 */
public final class RebuildBase {
  private final ReplicaState state;
  private final PeerTable peers;
  private final EventEmitter events;
  private final RandomGenerator random;
  private final ReplicatedLog log;
  private final ImageFetcher imageFetcher;
  private final ObserverReports observerReports;
  private boolean hasHeardObservers;

  /** The rebuild that this process has started, until its base log is complete. */
  private @Nullable PendingBase pending;

  private record PendingBase(RebuildRequest request, History history) {}

  public RebuildBase(
      ReplicaState state,
      PeerTable peers,
      EventEmitter events,
      RandomGenerator random,
      ReplicatedLog log,
      ImageFetcher imageFetcher,
      ObserverReports observerReports) {
    this.state = state;
    this.peers = peers;
    this.events = events;
    this.random = random;
    this.log = log;
    this.imageFetcher = imageFetcher;
    this.observerReports = observerReports;
  }

  /** Takes the next step. The caller repeats it until this member reports a log. */
  public RequestResult createBaseLog(RebuildRequest request) {
    String refusal = findRefusal(request);
    if (refusal != null) {
      return RequestResult.reject(refusal);
    }
    if (!hasHeardObservers) {
      RecoveryObstacle obstacle = observerReports.findQuorumObstacle();
      observerReports.fetchWatermarks(() -> hasHeardObservers = true);
      return RequestResult.reject(
          obstacle == null ? "asking the group's observers" : obstacle.detail());
    }
    if (pending == null || !pending.request.equals(request)) {
      History history = History.createRebuildBase(findHighestEpoch(request) + 1, random);
      state.saveHistory(history, null);
      pending = new PendingBase(request, history);
    }
    if (request.imageSource() != null) {
      imageFetcher.copyLog(request.imageSource());
      return RequestResult.accept("copying the backup");
    }
    appendMembership();
    return RequestResult.accept("created an empty log");
  }

  /** Completes the base log once its snapshot is installed. */
  public void tick() {
    if (pending != null && !pending.history.equals(state.getHistory())) {
      pending = null;
    }
    if (pending != null && hasLog() && !imageFetcher.isBusy()) {
      appendMembership();
    }
  }

  private boolean hasLog() {
    return log.getLastPosition().isAfter(LogPosition.ZERO);
  }

  private @Nullable String findRefusal(RebuildRequest request) {
    if (hasLog() || !log.hasStore() || state.getCurrent().plan() != null) {
      return "the volume of " + state.getName() + " is not empty";
    }
    if (imageFetcher.isBusy()) {
      return state.getName() + " is copying an image";
    }
    if (!request.members().contains(state.getName())) {
      return state.getName() + " is not among the members " + request.members();
    }
    for (PeerTable.PeerReport other : peers.listRecentReports()) {
      Report report = other.report();
      if (report.leader() != null) {
        return "the group has a leader";
      }

      if (report.kind() == MemberKind.DATA
          && report.history() != null
          && !report.isStalledWithoutLog()) {
        return report.lastPosition().isAfter(LogPosition.ZERO)
            ? other.name() + " has a log up to index " + report.lastPosition().index()
            : other.name() + " holds a history without a log; start it on an empty volume";
      }
    }
    return null;
  }

  /** A witness has a history without a log, as does this member if it was copying a snapshot. */
  private int findHighestEpoch(RebuildRequest request) {
    int epoch = Math.max(request.minEpoch(), observerReports.getHighestEpoch());
    List<@Nullable History> histories = new ArrayList<>();
    histories.add(state.getHistory());
    peers.listRecentReports().forEach(other -> histories.add(other.report().history()));
    for (History history : histories) {
      if (history != null) {
        // A base log has never served, so an interrupted command uses up no epoch.
        epoch = Math.max(epoch, history.epoch() - (history.isRebuildBase() ? 1 : 0));
      }
    }
    return epoch;
  }

  private void appendMembership() {
    RebuildRequest request = requireNonNull(pending).request;
    pending = null;
    List<Seat> seats = new ArrayList<>();
    for (var name : request.members()) {
      Generation unusedGeneration = new Generation(GenerationId.draw(random), 1);
      seats.add(new Seat(name, MemberKind.DATA, Role.VOTER, unusedGeneration, false, null, null));
    }
    request.witnesses().forEach(name -> seats.add(Seat.createAbsent(name, MemberKind.WITNESS)));
    state.observeTerm(state.getTerm().next());
    LogPosition position = new LogPosition(state.getTerm(), log.getLastIndex().next());
    log.append(List.of(new MembershipEntry(position, new Membership(seats))));
    events.emitEvent(
        ReplicaEvent.Kind.BASE_LOG_CREATED, "up to " + position + ", for the rebuild of the group");
  }
}

package io.rejoindb.consensus.recovery;

import io.rejoindb.consensus.log.ReplicatedLog;
import io.rejoindb.consensus.model.Divergence;
import io.rejoindb.consensus.model.History;
import io.rejoindb.consensus.model.LogIndex;
import io.rejoindb.consensus.model.LogPosition;
import io.rejoindb.consensus.model.LogPrefix;
import io.rejoindb.consensus.model.MemberKind;
import io.rejoindb.consensus.model.MemberName;
import io.rejoindb.consensus.model.MembershipEntry;
import io.rejoindb.consensus.model.Peer;
import io.rejoindb.consensus.model.Report;
import io.rejoindb.consensus.model.Seat;
import io.rejoindb.consensus.model.Watermark;
import io.rejoindb.consensus.port.OutsideWatermarks;
import io.rejoindb.consensus.state.EventEmitter;
import io.rejoindb.consensus.state.LeaderContact;
import io.rejoindb.consensus.state.PeerTable;
import io.rejoindb.consensus.state.ReplicaState;
import org.jspecify.annotations.Nullable;

/**
 * Stops the group if a member, a witness or an observer knows of a committed entry that this log
 * contradicts. A recovery beyond the fault bound has then lost that entry, or copies of the volumes
 * have served beside their originals, and only an operator can choose between the two logs.
 *
 * <p>Within the bound, all committed entries are in one log, and a position that reached a data
 * majority in its own term is in the log of every later leader. Only these two facts are used, so
 * delays and partitions cause no false stop.
 */
public final class DivergenceMonitor {
  private final ReplicaState state;
  private final PeerTable peers;
  private final LeaderContact leaderContact;
  private final EventEmitter events;
  private final OutsideWatermarks observers;
  private final ReplicatedLog log;
  private final boolean trustsWitness;

  public DivergenceMonitor(
      ReplicaState state,
      PeerTable peers,
      LeaderContact leaderContact,
      EventEmitter events,
      OutsideWatermarks observers,
      ReplicatedLog log,
      boolean trustsWitness) {
    this.state = state;
    this.peers = peers;
    this.leaderContact = leaderContact;
    this.events = events;
    this.observers = observers;
    this.log = log;
    this.trustsWitness = trustsWitness;
  }

  /** Runs before a leader sends anything to {@code peer}, which could overwrite the evidence. */
  public void checkReport(Peer peer, Report report) {
    History history = findServingHistory();
    if (history == null || !report.hasHistory(history)) {
      return;
    }
    Divergence reported = report.divergence();
    LogPrefix committed = report.committedPrefix();
    if (reported != null) {
      events.stopGroup(reported.evidence());
    } else if (committed != null) {
      if (report.kind() == MemberKind.WITNESS) {
        checkWitness(committed, peer.name());
      } else {
        checkPrefix(committed, log.getCommitIndex(), "the volume of " + peer.name());
      }
    }
  }

  /** Repeats the comparisons, which this log may have outgrown since the evidence arrived. */
  public void tick() {
    peers.listRecentReports().forEach(other -> checkReport(other.peer(), other.report()));
    observers.listKnownWatermarks().forEach(this::checkWatermark);
  }

  private void checkWatermark(Watermark watermark) {
    History history = findServingHistory();
    if (history == null) {
      return;
    }
    // Without a leader, a later watermark only refuses the recovery, which the right volumes end.
    boolean hasLeader = leaderContact.hasLeader();
    if (watermark.historyId().equals(history.id())) {
      checkPrefix(watermark.toPrefix(), log.getCommitIndex(), "an observer in another group");
      if (hasLeader) {
        // The next leader has a later term, and so must have that position.
        state.observeTerm(watermark.position().term());
      }
    } else if (hasLeader && watermark.epoch() > history.epoch()) {
      events.stopGroup(
          "an observer in another group knows that force-recover started history %s of epoch %d, but this log is of epoch %d"
              .formatted(watermark.historyId(), watermark.epoch(), history.epoch()));
    }
  }

  /**
   * A leader sends the witness a position before that commits, so it compares its whole log. That
   * would be wrong for other evidence, which a leader after this log's last term may have
   * committed.
   */
  private void checkWitness(LogPrefix held, MemberName witness) {
    MembershipEntry latest = log.findLatestMembership();
    // A trusted witness may have stood in for the last holder of a position that only the other
    // got.
    if (trustsWitness && latest != null && latest.membership().countSeats(Seat::isWitness) > 1) {
      return;
    }
    boolean isOfLaterTerm = held.position().term().isAfter(log.getLastPosition().term());
    checkPrefix(
        held,
        isOfLaterTerm ? log.getCommitIndex() : log.getLastIndex(),
        "the volume of " + witness);
  }

  private void checkPrefix(LogPrefix committed, LogIndex ownIndex, String holder) {
    LogPrefix own = log.getPrefix(ownIndex);
    if (own.divergesFrom(committed) || isBeyondOwnTerm(committed.position())) {
      events.stopGroup(
          "%s has the committed position %s, from which the log of %s up to %s diverges"
              .formatted(holder, committed.position(), state.getName(), own.position()));
    }
  }

  private boolean isBeyondOwnTerm(LogPosition position) {
    return state.isLeader()
        && position.term().equals(state.getTerm())
        && position.index().isAfter(log.getLastIndex());
  }

  private @Nullable History findServingHistory() {
    return state.isForcing() || state.findDivergence() != null ? null : state.getHistory();
  }
}

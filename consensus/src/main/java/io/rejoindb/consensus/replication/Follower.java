package io.rejoindb.consensus.replication;

import io.rejoindb.consensus.clock.LocalClock;
import io.rejoindb.consensus.log.ReplicatedLog;
import io.rejoindb.consensus.message.Message;
import io.rejoindb.consensus.model.LogEntry;
import io.rejoindb.consensus.model.LogIndex;
import io.rejoindb.consensus.model.LogPosition;
import io.rejoindb.consensus.model.Peer;
import io.rejoindb.consensus.model.Term;
import io.rejoindb.consensus.state.EventEmitter;
import io.rejoindb.consensus.state.ReplicaState;
import java.util.List;
import java.util.Objects;

/** Appends the leader's entries. Any process may follow: the leader decides whose answers count. */
public final class Follower {
  private final EventEmitter events;
  private final ReplicatedLog log;
  private final LocalClock clock;
  private final LeaderLink link;

  /** The log is known to equal that of the current term's leader up to here. */
  private LogIndex verifiedIndex = LogIndex.ZERO;

  public Follower(
      ReplicaState state,
      EventEmitter events,
      ReplicatedLog log,
      LocalClock clock,
      LeaderLink link) {
    this.events = events;
    this.log = log;
    this.clock = clock;
    this.link = link;
    state.addRoleListener(_ -> verifiedIndex = LogIndex.ZERO);
  }

  public void onAppend(Peer sender, Term term, Message.Append append) {
    if (!link.acceptLeader(sender, term, append.readRound())) {
      return;
    }
    clock.recordProbe(append.clockProbe());
    if (log.isInstalling()) {
      return;
    }
    if (log.hasStore()) {
      appendEntries(append);
    } else {
      // This hint makes the leader offer a snapshot.
      link.sendResponse(
          LogIndex.ZERO, new Message.Mismatch(append.previous().index(), LogPosition.ZERO));
    }
  }

  /** Heartbeats are queued behind a large message, so its bytes stand in for them. */
  public void onPartialMessage(Peer sender) {
    if (isFollowing(sender)) {
      link.recordContact(sender);
    }
  }

  boolean isFollowing(Peer peer) {
    return link.isLeader(peer);
  }

  LogIndex getVerifiedIndex() {
    return verifiedIndex;
  }

  /** Takes entries that are in the log of the current term's leader. */
  void appendEntries(Message.Append append) {
    LogPosition previous = append.previous();
    if (!log.contains(previous)) {
      if (!isCommittedConflict(previous, append)) {
        LogPosition hint =
            Objects.requireNonNullElse(log.findPossibleMatch(previous), log.getBase());
        link.sendResponse(getMatchIndex(), new Message.Mismatch(previous.index(), hint));
      }
      return;
    }
    List<LogEntry> entries = append.entries();
    int heldCount = 0;
    while (heldCount < entries.size() && log.contains(entries.get(heldCount).position())) {
      heldCount++;
    }
    if (heldCount == entries.size()) {
      link.requestResponse();
    } else if (isCommittedConflict(entries.get(heldCount).position(), append)) {
      return;
    } else {
      log.append(entries.subList(heldCount, entries.size()));
    }
    verifiedIndex =
        verifiedIndex.max(entries.isEmpty() ? previous.index() : entries.getLast().index());
    log.commitTo(append.commitIndex().min(verifiedIndex));
  }

  public void flush() {
    if (!log.isInstalling()) {
      link.flush(getMatchIndex());
    }
  }

  private LogIndex getMatchIndex() {
    return verifiedIndex.min(log.getDurableIndex());
  }

  /**
   * Returns whether this log has committed another entry at the index of {@code position}. If the
   * leader has committed its own too, the fault bound was exceeded and this volume may be the only
   * copy of acknowledged writes.
   */
  private boolean isCommittedConflict(LogPosition position, Message.Append append) {
    LogPosition own = log.findPosition(position.index());
    if (own == null || own.index().isAfter(log.getCommitIndex())) {
      return false;
    }
    if (append.commitIndex().isAtLeast(own.index())) {
      events.stopGroup(
          "a volume has the committed entry " + own + ", but the leader has committed " + position);
    }
    return true;
  }
}

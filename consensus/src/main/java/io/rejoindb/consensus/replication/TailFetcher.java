package io.rejoindb.consensus.replication;

import io.rejoindb.consensus.log.ReplicatedLog;
import io.rejoindb.consensus.message.Message;
import io.rejoindb.consensus.model.LogPosition;
import io.rejoindb.consensus.model.Peer;
import io.rejoindb.consensus.state.EventEmitter;
import io.rejoindb.consensus.state.LeaderContact;
import io.rejoindb.consensus.state.Messenger;
import io.rejoindb.consensus.state.ReplicaState;
import io.rejoindb.consensus.state.Timer;
import io.rejoindb.consensus.state.Timers;
import io.rejoindb.consensus.status.ReplicaEvent;
import org.jspecify.annotations.Nullable;

/**
 * Copies the entries by which another process's log is later, which needs no room for a second
 * store. That log is a prefix of the log of its last term's leader, so each step is one that a
 * delayed append of that leader could have made.
 */
public final class TailFetcher {
  private record Copy(Peer source, LogPosition requestedAfter, Runnable onFailure) {}

  private final ReplicaState state;
  private final Timers timers;
  private final LeaderContact leaderContact;
  private final Messenger messenger;
  private final EventEmitter events;
  private final ReplicatedLog log;
  private final Timer responseTimer;
  private @Nullable Copy copy;

  public TailFetcher(
      ReplicaState state,
      Timers timers,
      LeaderContact leaderContact,
      Messenger messenger,
      EventEmitter events,
      ReplicatedLog log) {
    this.state = state;
    this.timers = timers;
    this.leaderContact = leaderContact;
    this.messenger = messenger;
    this.events = events;
    this.log = log;
    this.responseTimer = timers.createTimer();
    // A Prepare compares the log as it is.
    state.addRoleListener(_ -> copy = null);
  }

  boolean isBusy() {
    return copy != null;
  }

  /** Runs {@code onFailure} if {@code source} is silent, or only an image can replace this log. */
  void copyTail(Peer source, Runnable onFailure) {
    events.emitEvent(
        ReplicaEvent.Kind.LOG_COPY_STARTED,
        "the last entries from " + source + "; the log ends at " + log.getLastPosition());
    sendRequest(new Copy(source, log.getLastPosition(), onFailure));
  }

  void tick() {
    if (copy != null && !responseTimer.isRunning()) {
      failCopy(copy);
    }
  }

  public void onResponse(Peer sender, Message.TailResponse response) {
    Copy current = copy;
    if (current == null
        || !sender.equals(current.source())
        || !response.after().equals(current.requestedAfter())) {
      return;
    }
    copy = null;
    timers.requestTick();
    if (leaderContact.hasLeader()
        || state.isForcing()
        || !response.end().position().isAfter(log.getLastPosition())) {
      return;
    }
    LogPosition match = log.findPossibleMatch(response.previous());
    if (response.entries().isEmpty()
        || match == null
        || log.getCommitIndex().isAfter(match.index())) {
      failCopy(current);
    } else if (!match.equals(response.previous())) {
      sendRequest(new Copy(sender, match, current.onFailure()));
    } else if (log.getPrefix(match.index()).divergesFrom(response.end())) {
      // Copies of one log can recover separately, and then have other entries at equal positions.
      failCopy(current);
    } else {
      appendEntries(current, response);
    }
  }

  private void appendEntries(Copy current, Message.TailResponse response) {
    state.observeTerm(response.end().position().term());
    state.becomeFollower("the entries of a later log arrive");
    log.append(response.entries());
    Copy next = new Copy(current.source(), log.getLastPosition(), current.onFailure());
    copy = next;
    responseTimer.start(timers.getTiming().witnessDelay());
    state
        .getWrites()
        .runWhenDurable(() -> {
          if (!next.equals(copy)) {
            return;
          }
          if (response.end().position().isAfter(log.getLastPosition())) {
            sendRequest(next);
          } else {
            copy = null;
            timers.requestTick();
            events.emitEvent(
                ReplicaEvent.Kind.LOG_COPY_INSTALLED,
                "from " + next.source() + "; the log ends at " + log.getLastPosition());
          }
        });
  }

  private void sendRequest(Copy next) {
    copy = next;
    responseTimer.start(timers.getTiming().witnessDelay());
    messenger.send(next.source(), new Message.TailRequest(next.requestedAfter()));
  }

  private void failCopy(Copy failed) {
    copy = null;
    failed.onFailure().run();
  }
}

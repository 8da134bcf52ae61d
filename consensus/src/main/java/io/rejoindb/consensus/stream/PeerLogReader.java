package io.rejoindb.consensus.stream;

import static java.util.Objects.requireNonNull;

import io.rejoindb.consensus.log.ReplicatedLog;
import io.rejoindb.consensus.message.Message;
import io.rejoindb.consensus.model.LogEntry;
import io.rejoindb.consensus.model.LogPosition;
import io.rejoindb.consensus.model.MemberKind;
import io.rejoindb.consensus.model.Peer;
import io.rejoindb.consensus.model.Report;
import io.rejoindb.consensus.port.EntryQueryResult.Failure;
import io.rejoindb.consensus.state.Messenger;
import io.rejoindb.consensus.state.PeerTable;
import io.rejoindb.consensus.state.ReplicaState;
import io.rejoindb.consensus.state.Timer;
import io.rejoindb.consensus.state.Timers;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Reads committed entries from the logs of other members, and serves such reads. A leader that was
 * rebuilt from a snapshot has a shorter log than they have.
 */
public final class PeerLogReader {
  /** A response to a leader shares its connection with the acknowledgements of writes. */
  private static final int MAX_REQUEST_BYTE_COUNT = 256 << 10;

  private static final int MAX_RESPONSE_BYTE_COUNT = 4 << 20;

  private final ReplicaState state;
  private final Timers timers;
  private final PeerTable peers;
  private final Messenger messenger;
  private final ReplicatedLog log;
  private final Timer responseTimer;
  private @Nullable PendingRead pendingRead;
  private boolean hasTimedOut;

  /** The first of {@code sources} has been sent the request. */
  private record PendingRead(
      Message.LogRequest request,
      Queue<Peer> sources,
      Consumer<List<LogEntry>> onRead,
      Consumer<Failure> onFailure) {}

  public PeerLogReader(
      ReplicaState state, Timers timers, PeerTable peers, Messenger messenger, ReplicatedLog log) {
    this.state = state;
    this.timers = timers;
    this.peers = peers;
    this.messenger = messenger;
    this.log = log;
    this.responseTimer = timers.createTimer();
  }

  /** Asks the connected data members in turn. The previous read must have ended. */
  void readEntries(
      LogPosition after,
      int maxByteCount,
      Consumer<List<LogEntry>> onRead,
      Consumer<Failure> onFailure) {
    Queue<Peer> sources =
        new ArrayDeque<>(peers.getConnectedPeers().stream().filter(this::hasLog).toList());
    hasTimedOut = false;
    sendRequest(
        new PendingRead(
            new Message.LogRequest(after, Math.min(maxByteCount, MAX_REQUEST_BYTE_COUNT)),
            sources,
            onRead,
            onFailure));
  }

  /** A replaced member would not respond, since it learns of no commit. */
  private boolean hasLog(Peer peer) {
    Report report = peers.findReport(peer);
    return report != null
        && log.getMemberships().getLast().membership().findSeat(peer.name()) != null
        && report.kind() == MemberKind.DATA
        && report.representsMember()
        && report.hasHistory(requireNonNull(state.getHistory()));
  }

  private void sendRequest(PendingRead read) {
    if (read.sources.isEmpty()) {
      pendingRead = null;
      read.onFailure.accept(hasTimedOut ? Failure.UNAVAILABLE : Failure.COMPACTED);
    } else {
      pendingRead = read;
      responseTimer.start(timers.getTiming().electionTimeout());
      messenger.send(read.sources.element(), read.request);
    }
  }

  public void tick() {
    if (pendingRead != null && !responseTimer.isRunning()) {
      hasTimedOut = true;
      pendingRead.sources.remove();
      sendRequest(pendingRead);
    }
  }

  public void onResponse(Peer sender, Message.LogResponse response) {
    PendingRead read = pendingRead;
    if (read == null || !response.after().equals(read.request.after())) {
      return;
    }
    if (!response.entries().isEmpty()) {
      pendingRead = null;
      read.onRead.accept(response.entries());
    } else if (sender.equals(read.sources.peek())) {
      read.sources.remove();
      sendRequest(read);
    }
  }

  public void onRequest(Peer sender, Message.LogRequest request) {
    LogPosition after = request.after();
    Consumer<List<LogEntry>> onRead =
        entries -> messenger.send(sender, new Message.LogResponse(after, entries));
    if (!log.contains(after) || after.equals(log.getLastPosition())) {
      onRead.accept(List.of());
    } else if (log.getCommitIndex().min(log.getDurableIndex()).isAfter(after.index())) {
      // Otherwise the request times out and is repeated: an empty response would deny the entry.
      int maxByteCount = Math.min(request.maxByteCount(), MAX_RESPONSE_BYTE_COUNT);
      log.readEntries(after.index().next(), log.getCommitIndex(), maxByteCount, onRead);
    }
  }
}

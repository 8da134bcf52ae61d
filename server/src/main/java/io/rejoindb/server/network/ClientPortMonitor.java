package io.rejoindb.server.network;

import io.rejoindb.transport.PeerTransport;
import java.util.List;

/**
 * Has the peers connect to a leader's client port, which a firewall may block although the
 * consensus connections work. Members may be barred from each other's client ports, so a peer's
 * failure counts only if this process can connect to that peer's. A missing answer never counts.
 * Runs on the event loop.
 */
final class ClientPortMonitor {
  private static final int BLOCKED_ROUND_COUNT = 3;

  /** After a round without a failure, a leader skips this many. */
  private static final int IDLE_ROUND_COUNT = 4;

  /** What a round has shown. A later constant overrides an earlier one. */
  private enum Result {
    NO_ANSWER,
    BLOCKED_BOTH_WAYS,
    BLOCKED_INBOUND,
    OPEN
  }

  private final PeerTransport transport;
  private Result result = Result.NO_ANSWER;
  private int failedRoundCount;
  private int remainingIdleRoundCount;

  ClientPortMonitor(PeerTransport transport) {
    this.transport = transport;
  }

  boolean isBlocked() {
    return failedRoundCount >= BLOCKED_ROUND_COUNT;
  }

  /** Ends a round, and starts the next if this process leads or its last round failed. */
  void runRound(List<Link> dataLinks, boolean isLeader) {
    finishRound();
    remainingIdleRoundCount = isLeader ? remainingIdleRoundCount - 1 : 0;
    if (failedRoundCount > 0 || remainingIdleRoundCount < 0) {
      remainingIdleRoundCount = IDLE_ROUND_COUNT;
      dataLinks.forEach(link -> link.sendIfSupported(new Frame.ClientPortRequest()));
    }
  }

  void checkPeerPort(Link link) {
    transport
        .acceptsClients(link.getRemote().address())
        .thenAccept(isOpen -> link.sendIfSupported(new Frame.ClientPortResult(isOpen)));
  }

  void onPeerResult(Link link, boolean isOpen) {
    if (isOpen) {
      recordResult(Result.OPEN);
    } else {
      transport
          .acceptsClients(link.getRemote().address())
          .thenAccept(isPeerOpen ->
              recordResult(isPeerOpen ? Result.BLOCKED_INBOUND : Result.BLOCKED_BOTH_WAYS));
    }
  }

  private void recordResult(Result newResult) {
    if (newResult.compareTo(result) > 0) {
      result = newResult;
    }
  }

  private void finishRound() {
    if (result == Result.OPEN || result == Result.BLOCKED_BOTH_WAYS) {
      failedRoundCount = 0;
    } else if (result == Result.BLOCKED_INBOUND) {
      failedRoundCount++;
    }
    result = Result.NO_ANSWER;
  }
}

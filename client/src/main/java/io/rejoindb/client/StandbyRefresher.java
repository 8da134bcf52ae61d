package io.rejoindb.client;

import io.rejoindb.resp.Reply;
import java.util.concurrent.TimeUnit;

/** Asks the leader of a group that is in use for its standby, in the packet of a call. */
final class StandbyRefresher {
  static final byte[][] STANDBY_REQUEST = Arguments.encodeAll("RJ.STANDBY");

  /** A client that uses a group only briefly opens no connection to its standby. */
  private static final long FIRST_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

  /**
   * The standby is refreshed at random intervals from this to three times this. So the clients of a
   * group connect to a new standby gradually, and not all during a leader change.
   */
  private static final long MIN_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1);

  private final IoContext context;
  private final GroupConnections connections;
  private boolean hasSentCall;
  private long nextRefreshNanos;

  StandbyRefresher(IoContext context, GroupConnections connections) {
    this.context = context;
    this.connections = connections;
  }

  /** {@code connection} leads to a confirmed leader. */
  void onCallSent(Connection connection, long callStartNanos) {
    if (!hasSentCall) {
      hasSentCall = true;
      nextRefreshNanos = callStartNanos + FIRST_DELAY_NANOS;
    } else if (callStartNanos - nextRefreshNanos >= 0) {
      nextRefreshNanos =
          callStartNanos
              + context.host().getRandom().nextLong(MIN_INTERVAL_NANOS, 3 * MIN_INTERVAL_NANOS);
      connection.send(Request.createInternal(STANDBY_REQUEST, this::onStandbyReply));
    }
  }

  /** Any other reply keeps the connections: their member may be the leader by now. */
  private void onStandbyReply(Reply reply) {
    if (reply instanceof Reply.Bulk address) {
      connections.connectToStandby(ServerAddress.parse(address.toText()));
    }
  }
}

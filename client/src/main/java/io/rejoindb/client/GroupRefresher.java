package io.rejoindb.client;

import io.rejoindb.resp.Reply;
import java.util.concurrent.TimeUnit;

/**
 * Refreshes the watermark and the standby of a group that is in use. Its requests share the packets
 * of a call where possible: for a nearly idle client they would be a third of all packets.
 */
final class GroupRefresher {
  static final byte[][] STANDBY_REQUEST = Arguments.encodeAll("RJ.STANDBY");
  private static final long MIN_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

  /** Bounds the refreshes per second of an I/O thread, however many groups it uses. */
  private static final long DELAY_NANOS_PER_GROUP = TimeUnit.MILLISECONDS.toNanos(5);

  /**
   * The standby is refreshed at random intervals from this to three times this. So the clients of a
   * group connect to a new standby gradually, and not all during a leader change.
   */
  private static final long MIN_STANDBY_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1);

  private final IoContext context;
  private final GroupConnections connections;
  private final long maxDelayNanos;
  private long lastCallNanos;
  private long nextStandbyRefreshNanos;
  private long deadlineNanos;
  private boolean isStale;

  /** Refreshes are numbered from 1. Each supersedes the earlier ones. */
  private long lastSentSequence;

  /** The latest refresh that got a reply, or is due again because its connection closed. */
  private long lastEndedSequence;

  private long repeatDeadlineNanos;

  GroupRefresher(IoContext context, GroupConnections connections, int groupCount) {
    this.context = context;
    this.lastCallNanos = context.getNanos();
    this.nextStandbyRefreshNanos = lastCallNanos;
    this.connections = connections;
    this.maxDelayNanos = Math.max(MIN_DELAY_NANOS, groupCount * DELAY_NANOS_PER_GROUP);
  }

  /** Returns whether a call has succeeded since the last refresh. */
  boolean isStale() {
    return isStale;
  }

  void onCallSucceeded() {
    markStale();
  }

  void markStale() {
    if (!isStale) {
      isStale = true;
      deadlineNanos = context.getNanos() + maxDelayNanos;
    }
  }

  /** Refreshes now, unless two more calls at the present interval would precede the deadline. */
  void onCallSent(Connection connection, long callStartNanos) {
    long intervalNanos = callStartNanos - lastCallNanos;
    lastCallNanos = callStartNanos;
    if (isStale && deadlineNanos - callStartNanos <= 2 * intervalNanos) {
      sendRequests(connection);
    }
  }

  boolean isOverdue(long nowNanos) {
    return isStale && nowNanos - deadlineNanos >= 0;
  }

  void cancelRefresh() {
    isStale = false;
  }

  /**
   * Refreshes at a confirmed leader, on another connection if {@code preferredConnection} has a
   * backlog. The refresh is due again if its connection closes.
   */
  void sendRequests(Connection preferredConnection) {
    Connection connection =
        preferredConnection.hasBacklog()
            ? connections.selectRefreshConnection(preferredConnection.address)
            : preferredConnection;
    long nowNanos = context.getNanos();
    if (lastEndedSequence == lastSentSequence) {
      repeatDeadlineNanos = nowNanos + maxDelayNanos;
    }
    lastSentSequence++;
    isStale = false;
    requestWatermark(connection);
    if (!connection.isEstablished() && preferredConnection.isEstablished()) {
      requestWatermark(preferredConnection); // The leader may refuse the new connection.
    }
    if (nowNanos - nextStandbyRefreshNanos >= 0) {
      nextStandbyRefreshNanos =
          nowNanos
              + context
                  .host()
                  .getRandom()
                  .nextLong(MIN_STANDBY_INTERVAL_NANOS, 3 * MIN_STANDBY_INTERVAL_NANOS);
      connection.send(Request.createInternal(STANDBY_REQUEST, this::onStandbyReply));
    }
  }

  /**
   * Repeats an unanswered refresh on an idle connection to the confirmed {@code leader}, and opens
   * one if necessary. The first connection may be broken, or blocked by a slow call.
   */
  void repeatRefreshIfDue(ServerAddress leader, long nowNanos) {
    if (lastEndedSequence == lastSentSequence || nowNanos - repeatDeadlineNanos < 0) {
      return;
    }
    repeatDeadlineNanos = nowNanos + maxDelayNanos;
    requestWatermark(
        connections
            .findLeaderConnection()
            .filter(connection -> connection.getPendingCount() == 0)
            .orElseGet(() -> connections.getOrOpen(TrafficClass.REFRESH, leader)));
  }

  private void requestWatermark(Connection connection) {
    long sequence = lastSentSequence;
    connection.sendWithPriority(
        Request.createInternal(
            ClusterIdentity.WATERMARK_REQUEST,
            reply -> {
              endRefresh(sequence);
              context.identity().recordWatermark(reply);
            },
            () -> {
              endRefresh(sequence);
              markStale();
            }));
  }

  private void endRefresh(long sequence) {
    lastEndedSequence = Math.max(lastEndedSequence, sequence);
  }

  /** Any other reply keeps the connections: their member may be the leader by now. */
  private void onStandbyReply(Reply reply) {
    if (reply instanceof Reply.Bulk address) {
      connections.connectToStandby(ServerAddress.parse(address.toText()));
    }
  }
}

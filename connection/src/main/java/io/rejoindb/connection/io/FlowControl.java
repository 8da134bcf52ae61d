package io.rejoindb.connection.io;

import io.netty.channel.Channel;
import io.rejoindb.connection.session.ClientSession;
import io.rejoindb.connection.session.RequestCountLimit;
import java.util.concurrent.TimeUnit;

/** Bounds the number of requests that one connection has in progress. */
public final class FlowControl {
  private static final int MAX_QUEUED_COUNT = 4_096;
  private static final long RELEASE_CHECK_MILLIS = 100;

  /** Outlasts an overload's queue, but lets no stuck request slow other connections for good. */
  private static final int MAX_RELEASE_CHECK_COUNT = 300;

  private final Channel channel;
  private final ClientSession session;
  private final RequestReader reader;
  private final ReplyWriter writer;
  private final RequestCountLimit countLimit;
  private int reservedCount;
  private int releaseCheckCount;

  public FlowControl(
      Channel channel,
      ClientSession session,
      RequestCountLimit countLimit,
      RequestReader reader,
      ReplyWriter writer) {
    this.channel = channel;
    this.session = session;
    this.reader = reader;
    this.writer = writer;
    this.countLimit = countLimit;
  }

  /** Returns whether another request may be decoded; before authentication, one at a time. */
  public boolean hasQueueCapacity() {
    int queuedCount = writer.getQueuedCount();
    return !session.isAuthenticated()
        ? writer.isIdle()
        : queuedCount < MAX_QUEUED_COUNT
            && countLimit.hasCapacity(queuedCount)
            && !writer.hasPendingBarrier();
  }

  /**
   * Updates the reservation. Unless {@code readsAhead}, it reads from the socket only while no
   * received bytes wait.
   */
  public void applyLimits(boolean readsAhead) {
    reservedCount = countLimit.updateReservation(reservedCount, writer.getQueuedCount());
    boolean mayRead = readsAhead || !reader.hasInput();
    if (channel.config().isAutoRead() != mayRead) {
      channel.config().setAutoRead(mayRead);
    }
  }

  /** Follows the close. Requests in flight outlive it, and count until their memory is released. */
  public void releaseReservation() {
    if (reservedCount > 0
        && releaseCheckCount++ < MAX_RELEASE_CHECK_COUNT
        && session.getMemory().requests().getReservedBytes() > 0
        && !channel.eventLoop().isShuttingDown()) {
      var _ =
          channel
              .eventLoop()
              .schedule(this::releaseReservation, RELEASE_CHECK_MILLIS, TimeUnit.MILLISECONDS);
    } else {
      reservedCount = countLimit.updateReservation(reservedCount, 0);
    }
  }
}

package io.rejoindb.frontend;

import io.netty.channel.Channel;

/** Bounds the number of requests that one connection has in progress. */
final class FlowControl {
  private static final int MAX_QUEUED_COUNT = 4_096;

  private final Channel channel;
  private final ClientState client;
  private final RequestReader reader;
  private final ReplyWriter writer;
  private final RequestCountLimit countLimit;
  private int reservedCount;

  FlowControl(Channel channel, ClientState client, RequestReader reader, ReplyWriter writer) {
    this.channel = channel;
    this.client = client;
    this.reader = reader;
    this.writer = writer;
    this.countLimit = client.context.requestCountLimit();
  }

  /** Returns whether another request may be decoded; before authentication, one at a time. */
  boolean hasQueueCapacity() {
    int queuedCount = writer.getQueuedCount();
    return client.role == null
        ? writer.isIdle()
        : queuedCount < MAX_QUEUED_COUNT && countLimit.hasCapacity(queuedCount);
  }

  /** Updates the reservation, and reads from the socket only while no received bytes wait. */
  void applyLimits() {
    reservedCount = countLimit.updateReservation(reservedCount, writer.getQueuedCount());
    if (channel.config().isAutoRead() == reader.hasInput()) {
      channel.config().setAutoRead(!reader.hasInput());
    }
  }

  void releaseReservation() {
    reservedCount = countLimit.updateReservation(reservedCount, 0);
  }
}

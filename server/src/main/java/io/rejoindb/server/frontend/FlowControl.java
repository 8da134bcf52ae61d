package io.rejoindb.server.frontend;

import io.netty.channel.Channel;

/** Bounds the requests that one connection has in progress, and counts its memory. */
final class FlowControl {
  private static final int MAX_QUEUED_COUNT = 4_096;
  private static final int MAX_QUEUED_REQUEST_BYTES = 8 << 20;

  private final Channel channel;
  private final ClientState client;
  private final RequestReader reader;
  private final ReplyWriter writer;
  private final MemoryBudget memoryBudget;

  private long reservedBytes;
  private int reservedRequestCount;

  FlowControl(Channel channel, ClientState client, RequestReader reader, ReplyWriter writer) {
    this.channel = channel;
    this.client = client;
    this.reader = reader;
    this.writer = writer;
    this.memoryBudget = client.context.memoryBudget();
  }

  /** Returns whether another request may be decoded; before authentication, one at a time. */
  boolean hasQueueCapacity() {
    if (client.role == null) {
      return writer.getQueuedCount() == 0 && writer.getUnsentBytes() == 0;
    }
    long queuedBytes = writer.getQueuedRequestBytes();
    return queuedBytes < MemoryBudget.ALLOWANCE_BYTES
        || (queuedBytes < MAX_QUEUED_REQUEST_BYTES
            && writer.getQueuedCount() < MAX_QUEUED_COUNT
            && memoryBudget.hasRequestCapacity(writer.getQueuedCount())
            && !memoryBudget.isExhausted());
  }

  boolean hasReservation() {
    return reservedBytes > 0;
  }

  /** Updates the reservation, and reads from the socket only while no received bytes wait. */
  void applyLimits() {
    long usedBytes =
        reader.getBufferedBytes() + writer.getQueuedRequestBytes() + writer.getUnsentBytes();
    reservedBytes = memoryBudget.updateReservation(reservedBytes, usedBytes);
    reservedRequestCount =
        memoryBudget.updateRequestReservation(reservedRequestCount, writer.getQueuedCount());
    if (channel.config().isAutoRead() == reader.hasInput()) {
      channel.config().setAutoRead(!reader.hasInput());
    }
  }

  void releaseReservation() {
    reservedBytes = memoryBudget.updateReservation(reservedBytes, 0);
    reservedRequestCount = memoryBudget.updateRequestReservation(reservedRequestCount, 0);
  }
}

package io.rejoindb.topology;

import java.util.concurrent.atomic.AtomicLong;

/**
 * Counts the gossip messages of one process and their bytes, without framing, handshakes and TLS.
 * Any thread may read the totals.
 */
public final class GossipTraffic {
  private final AtomicLong sentMessageCount = new AtomicLong();
  private final AtomicLong sentByteCount = new AtomicLong();
  private final AtomicLong receivedMessageCount = new AtomicLong();
  private final AtomicLong receivedByteCount = new AtomicLong();

  public long getSentMessageCount() {
    return sentMessageCount.get();
  }

  public long getSentByteCount() {
    return sentByteCount.get();
  }

  public long getReceivedMessageCount() {
    return receivedMessageCount.get();
  }

  public long getReceivedByteCount() {
    return receivedByteCount.get();
  }

  public void countSentMessage(int byteCount) {
    sentMessageCount.incrementAndGet();
    sentByteCount.addAndGet(byteCount);
  }

  public void countReceivedMessage(int byteCount) {
    receivedMessageCount.incrementAndGet();
    receivedByteCount.addAndGet(byteCount);
  }
}

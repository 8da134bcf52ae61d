package io.rejoindb.server.gossip;

import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelDuplexHandler;
import io.netty.channel.ChannelHandler.Sharable;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelPromise;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Counts the gossip messages of one process and their bytes, without framing, handshakes and TLS.
 * Any thread may read the totals.
 */
@Sharable
public final class GossipTraffic extends ChannelDuplexHandler {
  private final AtomicLong sentMessageCount = new AtomicLong();
  private final AtomicLong sentByteCount = new AtomicLong();
  private final AtomicLong receivedMessageCount = new AtomicLong();
  private final AtomicLong receivedByteCount = new AtomicLong();

  GossipTraffic() {}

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

  @Override
  public void channelRead(ChannelHandlerContext context, Object frame) {
    receivedMessageCount.incrementAndGet();
    receivedByteCount.addAndGet(((ByteBuf) frame).readableBytes());
    context.fireChannelRead(frame);
  }

  @Override
  public void write(ChannelHandlerContext context, Object frame, ChannelPromise promise) {
    sentMessageCount.incrementAndGet();
    sentByteCount.addAndGet(((ByteBuf) frame).readableBytes());
    context.write(frame, promise);
  }
}

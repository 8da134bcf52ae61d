package io.rejoindb.server.gossip;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.timeout.ReadTimeoutHandler;
import java.util.function.BiConsumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Decodes the frames of one gossip connection, and closes it on an error or after silence. */
final class GossipHandler extends SimpleChannelInboundHandler<ByteBuf> {
  static final int READ_TIMEOUT_SECONDS = 30;

  private static final Logger LOG = LoggerFactory.getLogger(GossipHandler.class);

  private final BiConsumer<Channel, GossipMessage> receiver;

  private GossipHandler(BiConsumer<Channel, GossipMessage> receiver) {
    this.receiver = receiver;
  }

  static void attach(
      Channel channel, GossipTraffic traffic, BiConsumer<Channel, GossipMessage> receiver) {
    channel
        .pipeline()
        .addLast(
            new ReadTimeoutHandler(READ_TIMEOUT_SECONDS), traffic, new GossipHandler(receiver));
  }

  /**
   * Sends a message, or closes a connection that is backed up; a new link starts with all views.
   */
  static void send(Channel channel, GossipMessage message) {
    if (channel.isWritable()) {
      channel.writeAndFlush(GossipCodec.encode(message));
    } else {
      channel.close();
    }
  }

  @Override
  protected void channelRead0(ChannelHandlerContext context, ByteBuf frame) {
    receiver.accept(context.channel(), GossipCodec.decode(frame));
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    LOG.debug("closing gossip connection {}: {}", context.channel(), cause.toString());
    context.close();
  }
}

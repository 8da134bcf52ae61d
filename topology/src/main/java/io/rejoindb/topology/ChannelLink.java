package io.rejoindb.topology;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.timeout.ReadTimeoutHandler;
import io.rejoindb.consensus.codec.PeerProtocol;
import java.util.function.BiConsumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A link over a peer connection. It closes on an error, or after the read timeout. */
final class ChannelLink implements GossipLink {
  private static final Logger LOG = LoggerFactory.getLogger(ChannelLink.class);

  private final Channel channel;
  private final PeerProtocol protocol;
  private final GossipTraffic traffic;

  ChannelLink(Channel channel, PeerProtocol protocol, GossipTraffic traffic) {
    this.protocol = protocol;
    this.channel = channel;
    this.traffic = traffic;
  }

  @Override
  public void setReceiver(BiConsumer<GossipLink, GossipMessage> receiver) {
    var frameHandler =
        new SimpleChannelInboundHandler<ByteBuf>() {
          @Override
          protected void channelRead0(ChannelHandlerContext context, ByteBuf frame) {
            traffic.countReceivedMessage(frame.readableBytes());
            receiver.accept(ChannelLink.this, GossipCodec.decode(frame.nioBuffer()));
          }

          @Override
          public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
            LOG.debug("closing gossip connection {}: {}", channel, cause.toString());
            context.close();
          }
        };
    channel
        .pipeline()
        .addLast(new ReadTimeoutHandler(GossipAgent.READ_TIMEOUT_SECONDS), frameHandler);
  }

  @Override
  public void addCloseListener(Runnable listener) {
    channel.closeFuture().addListener(_ -> listener.run());
  }

  @Override
  public PeerProtocol getProtocol() {
    return protocol;
  }

  @Override
  public boolean isWritable() {
    return channel.isWritable();
  }

  @Override
  public void send(GossipMessage message) {
    if (channel.isWritable()) {
      byte[] frame = GossipCodec.encode(message, protocol);
      traffic.countSentMessage(frame.length);
      channel.writeAndFlush(Unpooled.wrappedBuffer(frame));
    } else {
      channel.close();
    }
  }

  @Override
  public void close() {
    channel.close();
  }
}

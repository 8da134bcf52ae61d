package io.rejoindb.server.network;

import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOption;
import io.netty.channel.ChannelOutboundHandlerAdapter;
import io.netty.channel.ChannelPromise;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.util.ReferenceCountUtil;
import io.rejoindb.transport.TransportSecurity;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;

/** Collects the channels of a test process, through the hook that sees each new one. */
final class ChannelFaults implements TransportSecurity {
  private final List<Channel> channels = new CopyOnWriteArrayList<>();
  private volatile boolean blocksDials;

  @Override
  public void secureInbound(Channel channel) {
    channels.add(channel);
  }

  @Override
  public void secureOutbound(Channel channel) {
    channels.add(channel);
    if (blocksDials) {
      channel.pipeline().addFirst(new InputDiscarder());
    }
  }

  /** Sets whether new outbound channels discard what they receive, which stalls their handshake. */
  void setBlocksDials(boolean blocks) {
    blocksDials = blocks;
  }

  /** Makes the existing channels discard what they receive, and returns them. */
  List<Channel> discardInput() {
    List<Channel> openChannels = channels.stream().filter(Channel::isOpen).toList();
    openChannels.forEach(channel -> channel.pipeline().addFirst(new InputDiscarder()));
    return openChannels;
  }

  /** Makes the existing channels neither send nor receive, and stay open when their peer exits. */
  void isolateChannels() {
    for (Channel channel : discardInput()) {
      channel.config().setOption(ChannelOption.ALLOW_HALF_CLOSURE, true);
      channel.config().setOption(ChannelOption.SO_KEEPALIVE, false);
      channel.pipeline().addFirst(new OutputDiscarder());
    }
  }

  int getChannelCount() {
    return channels.size();
  }

  private static final class OutputDiscarder extends ChannelOutboundHandlerAdapter {
    @Override
    public void write(ChannelHandlerContext context, Object message, ChannelPromise promise) {
      ReferenceCountUtil.release(message);
      promise.trySuccess();
    }
  }

  private static final class InputDiscarder extends SimpleChannelInboundHandler<Object> {
    @Override
    protected void channelRead0(ChannelHandlerContext context, Object message) {}

    @Override
    public void channelReadComplete(ChannelHandlerContext context) {}
  }
}

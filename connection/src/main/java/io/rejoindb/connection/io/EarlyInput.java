package io.rejoindb.connection.io;

import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelPipeline;
import io.netty.util.ReferenceCountUtil;
import java.util.ArrayDeque;
import java.util.Queue;

/**
 * Holds what arrives before a connection has its handlers. Netty reads a socket whose peer has shut
 * down its output even while reading is off, so this is at most one socket buffer.
 */
public final class EarlyInput extends ChannelInboundHandlerAdapter {
  private final Queue<Object> messages = new ArrayDeque<>(0);
  private final Queue<Object> events = new ArrayDeque<>(0);

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) {
    messages.add(message);
  }

  @Override
  public void userEventTriggered(ChannelHandlerContext context, Object event) {
    events.add(event);
  }

  /** A reset arrives even while reading is off. Unhandled, Netty would log each one. */
  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    context.close();
  }

  /** Passes everything to the handlers that have been added since. */
  @Override
  public void handlerRemoved(ChannelHandlerContext context) {
    if (!context.channel().isActive()) {
      messages.forEach(ReferenceCountUtil::release);
      return;
    }
    ChannelPipeline pipeline = context.pipeline();
    messages.forEach(pipeline::fireChannelRead);
    pipeline.fireChannelReadComplete();
    events.forEach(pipeline::fireUserEventTriggered);
  }
}

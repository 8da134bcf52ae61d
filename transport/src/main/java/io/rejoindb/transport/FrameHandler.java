package io.rejoindb.transport;

import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import java.io.IOException;
import java.util.function.Consumer;

/** Passes each received frame to a consumer, and closes the connection on any failure. */
public final class FrameHandler extends SimpleChannelInboundHandler<ByteBuf> {
  private final Consumer<ByteBuf> frameConsumer;

  public FrameHandler(Consumer<ByteBuf> frameConsumer) {
    this.frameConsumer = frameConsumer;
  }

  @Override
  protected void channelRead0(ChannelHandlerContext context, ByteBuf frame) {
    // The decoder still delivers the frames behind one that has closed the connection.
    if (context.channel().isOpen()) {
      frameConsumer.accept(frame);
    }
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    if (!(cause instanceof IOException)) {
      context.fireExceptionCaught(cause); // The end of the pipeline logs it.
    }
    Channels.closeAtOnce(context.channel());
  }
}

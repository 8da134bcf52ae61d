package io.rejoindb.server.network;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOutboundHandlerAdapter;
import io.netty.channel.ChannelPromise;
import io.netty.channel.CoalescingBufferQueue;
import java.nio.channels.ClosedChannelException;
import java.util.concurrent.TimeUnit;

/**
 * Sends a large frame, and the frames behind it, in one slice per iteration of the event loop.
 * Copying megabytes into new memory for every follower at once can stop the core for longer than
 * its standby waits.
 */
final class FrameSlicer extends ChannelOutboundHandlerAdapter {
  /** Netty pools no buffer of over 1 MiB. */
  static final int MAX_UNSLICED_BYTES = 768 << 10;

  static final int SLICE_BYTES = 256 << 10;

  private final CoalescingBufferQueue queue;
  private boolean isSending;

  private FrameSlicer(Channel channel) {
    queue = new CoalescingBufferQueue(channel, 4, /* updateWritability= */ true);
  }

  /** Writes {@code frame}. A channel gets its slicer with its first large frame. */
  static void writeFrame(Channel channel, ByteBuf frame) {
    if (frame.readableBytes() > MAX_UNSLICED_BYTES
        && channel.pipeline().get(FrameSlicer.class) == null) {
      channel.pipeline().addLast(new FrameSlicer(channel));
    }
    channel.write(frame, channel.voidPromise());
  }

  @Override
  public void write(ChannelHandlerContext context, Object message, ChannelPromise promise) {
    ByteBuf frame = (ByteBuf) message;
    if (queue.isEmpty() && frame.readableBytes() <= MAX_UNSLICED_BYTES) {
      context.write(frame, promise);
    } else {
      queue.add(frame, promise);
    }
  }

  @Override
  public void flush(ChannelHandlerContext context) {
    context.flush();
    if (!isSending) {
      sendSlice(context);
    }
  }

  @Override
  public void handlerRemoved(ChannelHandlerContext context) {
    queue.releaseAndFailAll(context, new ClosedChannelException());
  }

  private void sendSlice(ChannelHandlerContext context) {
    isSending = !queue.isEmpty();
    if (!isSending) {
      return;
    }
    ChannelPromise sent = context.newPromise();
    sent.addListener(_ -> {
      if (sent.isSuccess()) {
        context.executor().schedule(() -> sendSlice(context), 0, TimeUnit.NANOSECONDS);
      } else {
        context.close();
      }
    });
    context.writeAndFlush(queue.remove(SLICE_BYTES, sent), sent);
  }
}

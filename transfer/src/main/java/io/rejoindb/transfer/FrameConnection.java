package io.rejoindb.transfer;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.SimpleChannelInboundHandler;
import io.rejoindb.consensus.codec.Decoder;
import io.rejoindb.consensus.codec.Encoder;
import io.rejoindb.consensus.codec.MalformedDataException;
import io.rejoindb.storage.image.ImageUnavailableException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.Future;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import java.util.function.Function;

/**
 * Blocking access to a framed channel, for a protocol with few requests outstanding. Every failure
 * is an {@link ImageUnavailableException}.
 */
public final class FrameConnection implements AutoCloseable {
  /** Room for the pending requests or responses. A peer that sends more is disconnected. */
  private static final int MAX_QUEUED_FRAME_COUNT = 64;

  private static final byte[] END_OF_STREAM = new byte[0];

  private final Channel channel;
  private final BlockingQueue<byte[]> frames = new LinkedBlockingQueue<>(MAX_QUEUED_FRAME_COUNT);

  private volatile long lastReadNanos = System.nanoTime();

  private FrameConnection(Channel channel) {
    this.channel = channel;
  }

  /** Starts to collect the frames of {@code channel}, on which none has arrived yet. */
  public static FrameConnection attach(Channel channel) {
    FrameConnection connection = new FrameConnection(channel);
    channel
        .pipeline()
        .addLast(connection.new FrameCollector())
        .addFirst(connection.new ReadObserver());
    channel.closeFuture().addListener(_ -> connection.frames.offer(END_OF_STREAM));
    return connection;
  }

  /** Encodes {@code value} as one frame and queues it. */
  public <T> void send(T value, BiConsumer<Encoder, T> writer) {
    int byteCount = Encoder.computeSize(value, writer);
    ByteBuf frame = channel.alloc().ioBuffer(byteCount);
    Encoder.encode(value, writer, frame.nioBuffer(0, byteCount));
    channel
        .writeAndFlush(frame.writerIndex(byteCount))
        .addListener(ChannelFutureListener.CLOSE_ON_FAILURE);
  }

  /** Waits for the next frame and decodes it. Each received byte restarts {@code timeout}. */
  public <T> T receive(Function<Decoder, T> reader, Duration timeout)
      throws ImageUnavailableException {
    try {
      byte[] frame = null;
      for (long remainingNanos = timeout.toNanos();
          frame == null && remainingNanos > 0;
          remainingNanos = lastReadNanos + timeout.toNanos() - System.nanoTime()) {
        frame = frames.poll(remainingNanos, TimeUnit.NANOSECONDS);
      }
      if (frame == null) {
        throw new ImageUnavailableException(
            "no frame arrived within " + timeout.toSeconds() + " s");
      }
      if (frame.length == 0) {
        throw new ImageUnavailableException("the connection was closed");
      }
      return Decoder.decode(ByteBuffer.wrap(frame), reader);
    } catch (MalformedDataException malformed) {
      throw new ImageUnavailableException("malformed frame: " + malformed.getMessage());
    } catch (InterruptedException interrupted) {
      Thread.currentThread().interrupt();
      throw new ImageUnavailableException("interrupted while waiting for a frame");
    }
  }

  /**
   * Runs {@code task} on the channel's event loop at each {@code interval}, until it is cancelled.
   */
  public Future<?> scheduleRepeatedly(Runnable task, Duration interval) {
    return channel
        .eventLoop()
        .scheduleWithFixedDelay(task, interval.toNanos(), interval.toNanos(), TimeUnit.NANOSECONDS);
  }

  /** Closes the channel, and ends a {@link #receive} that is waiting. */
  @Override
  public void close() {
    frames.offer(END_OF_STREAM);
    channel.close();
  }

  private final class ReadObserver extends ChannelInboundHandlerAdapter {
    @Override
    public void channelRead(ChannelHandlerContext context, Object bytes) {
      lastReadNanos = System.nanoTime();
      context.fireChannelRead(bytes);
    }
  }

  private final class FrameCollector extends SimpleChannelInboundHandler<ByteBuf> {
    @Override
    protected void channelRead0(ChannelHandlerContext context, ByteBuf frame) {
      if (!frames.offer(ByteBufUtil.getBytes(frame))) {
        context.close();
      }
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
      context.close();
    }
  }
}

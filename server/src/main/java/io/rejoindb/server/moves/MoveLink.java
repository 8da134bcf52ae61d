package io.rejoindb.server.moves;

import static java.util.Objects.requireNonNull;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.EventLoop;
import io.rejoindb.consensus.codec.Decoder;
import io.rejoindb.consensus.codec.Encoder;
import io.rejoindb.consensus.codec.PeerProtocol;
import io.rejoindb.records.moves.MoveCodec;
import io.rejoindb.records.moves.MoveReply;
import io.rejoindb.records.moves.MoveRequest;
import io.rejoindb.transport.Channels;
import io.rejoindb.transport.FrameHandler;
import io.rejoindb.transport.PeerConnector;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * A connection to a replica of another group or of this one. Each frame is a request number and a
 * message; replies come in any order. Confined to the core's event loop.
 */
final class MoveLink {
  private static final long CHECK_INTERVAL_MILLIS = 50;

  /** Outlasts the pauses between the partitioned writes that one of 400 groups sends to another. */
  private static final long IDLE_TIMEOUT_MILLIS = 60_000;

  /** A link with requests and no reply for this long is closed. */
  private static final long REPLY_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(5);

  private final EventLoop eventLoop;
  private final BooleanSupplier isPeerCurrent;
  private final Runnable onClosed;
  private final Map<Long, Consumer<MoveReply>> callbacks = new LinkedHashMap<>();
  private final List<Frame<MoveRequest>> unsentFrames = new ArrayList<>();
  private @Nullable Channel channel;
  private @Nullable Future<?> idleTimer;
  private boolean isCheckScheduled;
  private long lastNumber;
  private long lastProgressNanos = System.nanoTime();
  private boolean isClosed;

  private record Frame<T>(long number, T message) {
    static <T> Frame<T> decode(ByteBuf frame, Function<Decoder, T> reader) {
      return Decoder.decode(frame.nioBuffer(), in -> new Frame<>(in.readLong(), reader.apply(in)));
    }

    void sendTo(Channel channel, BiConsumer<Encoder, T> messageWriter) {
      int size = Encoder.computeSize(message, messageWriter);
      ByteBuf frame = channel.alloc().ioBuffer(Long.BYTES + size).writeLong(number);
      Encoder.encode(message, messageWriter, frame.nioBuffer(Long.BYTES, size));
      channel
          .writeAndFlush(frame.writerIndex(Long.BYTES + size))
          .addListener(ChannelFutureListener.CLOSE_ON_FAILURE);
    }
  }

  MoveLink(
      EventLoop eventLoop,
      CompletableFuture<Channel> connection,
      BooleanSupplier isPeerCurrent,
      Runnable onClosed) {
    this.eventLoop = eventLoop;
    this.isPeerCurrent = isPeerCurrent;
    this.onClosed = onClosed;
    connection.whenCompleteAsync((connected, _) -> attachChannel(connected), eventLoop);
  }

  /** Answers the requests on the other end of a link. */
  static void serveChannel(
      Channel channel, BiConsumer<MoveRequest, Consumer<MoveReply>> requestHandler) {
    channel
        .pipeline()
        .addLast(
            new FrameHandler(bytes -> {
              Frame<MoveRequest> frame = Frame.decode(bytes, MoveCodec::readRequest);
              long number = frame.number;
              requestHandler.accept(
                  frame.message,
                  reply -> new Frame<>(number, reply).sendTo(channel, MoveCodec::writeReply));
            }));
  }

  void sendRequest(MoveRequest request, Consumer<MoveReply> callback) {
    if (callbacks.isEmpty()) {
      lastProgressNanos = System.nanoTime();
    }
    callbacks.put(++lastNumber, callback);
    unsentFrames.add(new Frame<>(lastNumber, request));
    sendFrames();
    scheduleCheck();
  }

  boolean isClosed() {
    return isClosed;
  }

  private void attachChannel(@Nullable Channel connected) {
    channel = connected;
    if (connected == null || isClosed) {
      close();
      return;
    }
    connected.pipeline().addLast(new FrameHandler(this::handleReply));
    // A channel can close within a call to write.
    connected.closeFuture().addListener(_ -> eventLoop.execute(this::close));
    sendFrames();
  }

  private void sendFrames() {
    if (channel != null) {
      List<Frame<MoveRequest>> frames = List.copyOf(unsentFrames);
      unsentFrames.clear();
      for (Frame<MoveRequest> frame : frames) {
        if (frame.message instanceof MoveRequest.Import start
            && start.minFormat() != null
            && !PeerConnector.getProtocol(channel).isAtLeast(PeerProtocol.V5)) {
          requireNonNull(callbacks.remove(frame.number)).accept(start.createFormatRefusal());
        } else if (frame.message instanceof MoveRequest.MeasureSpace
            && !PeerConnector.getProtocol(channel).isAtLeast(PeerProtocol.V5)) {
          new Frame<MoveRequest>(frame.number, new MoveRequest.MeasureSpace(null))
              .sendTo(channel, MoveCodec::writeRequest);
        } else {
          frame.sendTo(channel, MoveCodec::writeRequest);
        }
      }
    }
  }

  private void handleReply(ByteBuf bytes) {
    Frame<MoveReply> frame = Frame.decode(bytes, MoveCodec::readReply);
    lastProgressNanos = System.nanoTime();
    requireNonNull(callbacks.remove(frame.number), "a reply has no request").accept(frame.message);
  }

  /** Only a link with requests is polled, since a leader may have one to every group. */
  private void scheduleCheck() {
    if (isCheckScheduled || isClosed) {
      return;
    }
    if (idleTimer != null) {
      idleTimer.cancel(false);
    }
    isCheckScheduled = true;
    var _ = eventLoop.schedule(this::checkProgress, CHECK_INTERVAL_MILLIS, TimeUnit.MILLISECONDS);
  }

  private void checkProgress() {
    isCheckScheduled = false;
    if (callbacks.isEmpty()) {
      idleTimer = eventLoop.schedule(this::close, IDLE_TIMEOUT_MILLIS, TimeUnit.MILLISECONDS);
    } else if (!isPeerCurrent.getAsBoolean()
        || System.nanoTime() - lastProgressNanos > REPLY_TIMEOUT_NANOS) {
      close();
    } else {
      scheduleCheck();
    }
  }

  private void close() {
    if (channel != null) {
      Channels.closeAtOnce(channel);
    }
    if (!isClosed) {
      isClosed = true;
      onClosed.run();
      callbacks.values().forEach(callback -> callback.accept(MoveReply.Status.UNAVAILABLE));
    }
  }
}

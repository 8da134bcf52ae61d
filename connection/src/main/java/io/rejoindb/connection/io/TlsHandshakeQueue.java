package io.rejoindb.connection.io;

import static java.util.Objects.requireNonNull;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelPipeline;
import io.netty.channel.EventLoop;
import io.netty.channel.socket.ChannelInputShutdownEvent;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedSet;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Starts the TLS handshakes of one event loop, each of which costs milliseconds of CPU time.
 *
 * <p>It starts one per iteration of the loop, so that established connections are served in between
 * and a client that has left is noticed. The newest goes first: in a backlog, the oldest clients
 * are about to reach their timeouts, and a server that answered only those would never recover.
 */
public final class TlsHandshakeQueue {
  private static final int HANDSHAKE_RECORD_TYPE = 22;

  /** Exceeds the buffers of any {@code ClientHello}. */
  private static final int MAX_HELD_BYTES = 64 << 10;

  private final EventLoop eventLoop;
  private final SequencedSet<Gate> waitingGates = new LinkedHashSet<>();
  private boolean isStartScheduled;

  public TlsHandshakeQueue(EventLoop eventLoop) {
    this.eventLoop = eventLoop;
  }

  /** Delays the handshake of {@code channel}, which must stay on this loop until it has started. */
  public void addChannel(Channel channel) {
    channel.pipeline().addFirst(new Gate());
  }

  /** A task without a delay would run before the loop next polls its sockets. */
  private void scheduleStart() {
    if (!isStartScheduled && !waitingGates.isEmpty()) {
      isStartScheduled = true;
      eventLoop.schedule(this::startHandshake, 1, TimeUnit.NANOSECONDS);
    }
  }

  private void startHandshake() {
    isStartScheduled = false;
    if (!waitingGates.isEmpty()) {
      waitingGates.removeLast().open();
    }
    scheduleStart();
  }

  /** Holds the first input of a channel, if that is a handshake. */
  private final class Gate extends ChannelInboundHandlerAdapter {
    private final List<ByteBuf> buffers = new ArrayList<>(2);
    private @Nullable ChannelHandlerContext handlerContext;
    private int heldBytes;

    @Override
    public void channelRead(ChannelHandlerContext context, Object message) {
      ByteBuf bytes = (ByteBuf) message;
      handlerContext = context;
      buffers.add(bytes);
      heldBytes += bytes.capacity();
      if (buffers.size() == 1 && bytes.getByte(bytes.readerIndex()) != HANDSHAKE_RECORD_TYPE) {
        open();
      } else if (heldBytes > MAX_HELD_BYTES) {
        context.close();
      } else {
        waitingGates.add(this);
        scheduleStart();
      }
    }

    /** The TLS handler would take the event for a reason to read more. */
    @Override
    public void channelReadComplete(ChannelHandlerContext context) {}

    /** A client that has shut down its output can never finish the handshake. */
    @Override
    public void userEventTriggered(ChannelHandlerContext context, Object event) {
      if (event instanceof ChannelInputShutdownEvent) {
        context.close();
      } else {
        context.fireUserEventTriggered(event);
      }
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) {
      waitingGates.remove(this);
      buffers.forEach(ByteBuf::release);
      buffers.clear();
      context.fireChannelInactive();
    }

    void open() {
      ChannelPipeline pipeline = requireNonNull(handlerContext).pipeline();
      if (pipeline.channel().isOpen()) {
        pipeline.remove(this);
        buffers.forEach(pipeline::fireChannelRead);
        pipeline.fireChannelReadComplete();
      }
    }
  }
}

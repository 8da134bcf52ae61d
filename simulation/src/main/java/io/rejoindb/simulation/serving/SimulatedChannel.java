package io.rejoindb.simulation.serving;

import io.netty.buffer.AbstractByteBufAllocator;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.buffer.UnpooledHeapByteBuf;
import io.netty.channel.AbstractChannel;
import io.netty.channel.ChannelConfig;
import io.netty.channel.ChannelId;
import io.netty.channel.ChannelMetadata;
import io.netty.channel.ChannelOutboundBuffer;
import io.netty.channel.ChannelPromise;
import io.netty.channel.DefaultChannelConfig;
import io.netty.channel.EventLoop;
import io.netty.channel.RecvByteBufAllocator;
import java.net.InetSocketAddress;
import java.net.SocketAddress;
import java.util.concurrent.TimeUnit;

/**
 * A server's end of a TCP connection: two socket buffers, which the other end fills and empties.
 */
public final class SimulatedChannel extends AbstractChannel {
  private static final ChannelMetadata METADATA = new ChannelMetadata(false);
  private static final SocketAddress ADDRESS = InetSocketAddress.createUnresolved("simulated", 0);

  /** The other end. It is called within the server's tasks, so it must schedule what it does. */
  public interface RemoteEnd {
    /** {@link #takeSentBytes} has something to return. */
    void onBytesSent();

    void onClosed();
  }

  private final RemoteEnd remoteEnd;
  private final int sendBufferBytes;
  private final ByteBuf receiveBuffer = Unpooled.buffer();
  private ByteBuf sendBuffer = Unpooled.buffer();
  private boolean isReadRequested;
  private boolean isOpen = true;

  private final ChannelConfig config =
      new DefaultChannelConfig(this) {
        @Override
        protected void autoReadCleared() {
          isReadRequested = false;
        }
      };

  /** Netty's default id reads the host's network interfaces and clock. */
  private record FixedId(String asShortText, String asLongText) implements ChannelId {
    @Override
    public int compareTo(ChannelId other) {
      return asLongText.compareTo(other.asLongText());
    }
  }

  /** A process that crashes releases nothing, so all buffers are left to the garbage collector. */
  private static final class HeapAllocator extends AbstractByteBufAllocator {
    @Override
    protected ByteBuf newHeapBuffer(int initialCapacity, int maxCapacity) {
      return new UnpooledHeapByteBuf(this, initialCapacity, maxCapacity);
    }

    @Override
    protected ByteBuf newDirectBuffer(int initialCapacity, int maxCapacity) {
      return newHeapBuffer(initialCapacity, maxCapacity);
    }

    @Override
    public boolean isDirectBufferPooled() {
      return false;
    }
  }

  private final class ChannelUnsafe extends AbstractUnsafe {
    @Override
    public void connect(
        SocketAddress remoteAddress, SocketAddress localAddress, ChannelPromise promise) {
      promise.setSuccess();
    }

    void resumeWriting() {
      flush0();
    }
  }

  public SimulatedChannel(RemoteEnd remoteEnd, int sendBufferBytes) {
    super(null, new FixedId("simulated", "simulated"));
    this.remoteEnd = remoteEnd;
    this.sendBufferBytes = sendBufferBytes;
    config.setAllocator(new HeapAllocator()).setAutoRead(false);
  }

  /** Adds bytes that have arrived from the other end. */
  public void addReceivedBytes(ByteBuf bytes) {
    receiveBuffer.discardSomeReadBytes().writeBytes(bytes);
    scheduleRead();
  }

  /** Empties the send buffer, which lets the server write more. */
  public ByteBuf takeSentBytes() {
    ByteBuf bytes = sendBuffer;
    sendBuffer = Unpooled.buffer();
    if (bytes.readableBytes() == sendBufferBytes) {
      executeWhenRegistered(((ChannelUnsafe) unsafe())::resumeWriting);
    }
    return bytes;
  }

  /** Tells the server that the other end has reset the connection. */
  public void resetConnection() {
    executeWhenRegistered(this::close);
  }

  /** The channel may be on its way to another event loop. */
  private void executeWhenRegistered(Runnable task) {
    eventLoop()
        .execute(() -> {
          if (isRegistered() && eventLoop().inEventLoop()) {
            task.run();
          } else if (isOpen) {
            eventLoop().schedule(() -> executeWhenRegistered(task), 1, TimeUnit.MILLISECONDS);
          }
        });
  }

  private void scheduleRead() {
    if (isReadRequested && receiveBuffer.isReadable()) {
      executeWhenRegistered(this::readReceivedBytes);
    }
  }

  @SuppressWarnings("deprecation") // Channel.Unsafe still returns the deprecated type of handle.
  private void readReceivedBytes() {
    if (!isOpen || !isReadRequested || !receiveBuffer.isReadable()) {
      return;
    }
    RecvByteBufAllocator.Handle handle = unsafe().recvBufAllocHandle();
    handle.reset(config);
    do {
      ByteBuf bytes = handle.allocate(alloc());
      handle.attemptedBytesRead(bytes.writableBytes());
      bytes.writeBytes(
          receiveBuffer, Math.min(bytes.writableBytes(), receiveBuffer.readableBytes()));
      handle.lastBytesRead(bytes.readableBytes());
      handle.incMessagesRead(1);
      isReadRequested = false;
      pipeline().fireChannelRead(bytes);
    } while (isOpen && receiveBuffer.isReadable() && handle.continueReading());
    handle.readComplete();
    pipeline().fireChannelReadComplete();
  }

  @Override
  protected void doBeginRead() {
    isReadRequested = true;
    scheduleRead();
  }

  @Override
  protected void doWrite(ChannelOutboundBuffer pending) {
    while (pending.current() instanceof ByteBuf bytes
        && sendBuffer.readableBytes() < sendBufferBytes) {
      int byteCount = Math.min(bytes.readableBytes(), sendBufferBytes - sendBuffer.readableBytes());
      sendBuffer.writeBytes(bytes, bytes.readerIndex(), byteCount);
      remoteEnd.onBytesSent();
      pending.removeBytes(byteCount);
    }
  }

  @Override
  protected void doClose() {
    isOpen = false;
    remoteEnd.onClosed();
  }

  @Override
  protected void doDisconnect() {
    doClose();
  }

  @Override
  protected void doBind(SocketAddress localAddress) {}

  @Override
  protected AbstractUnsafe newUnsafe() {
    return new ChannelUnsafe();
  }

  @Override
  protected boolean isCompatible(EventLoop loop) {
    return loop instanceof SimulatedEventLoop;
  }

  @Override
  protected SocketAddress localAddress0() {
    return ADDRESS;
  }

  @Override
  protected SocketAddress remoteAddress0() {
    return ADDRESS;
  }

  @Override
  public ChannelConfig config() {
    return config;
  }

  @Override
  public boolean isOpen() {
    return isOpen;
  }

  @Override
  public boolean isActive() {
    return isOpen;
  }

  @Override
  public ChannelMetadata metadata() {
    return METADATA;
  }
}

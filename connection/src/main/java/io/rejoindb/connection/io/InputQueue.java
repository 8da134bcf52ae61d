package io.rejoindb.connection.io;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.channel.ChannelConfig;
import io.netty.channel.DefaultMaxMessagesRecvByteBufAllocator;
import io.rejoindb.connection.session.RequestCountLimit;
import io.rejoindb.platform.memory.MemoryAccount;
import io.rejoindb.platform.memory.MemoryUse;
import io.rejoindb.platform.memory.Reservation;
import io.rejoindb.resp.RequestDecoder;
import java.util.ArrayDeque;
import org.jspecify.annotations.Nullable;

/** The bytes that a connection has received and not decoded. It sizes reads to fit the budget. */
public final class InputQueue extends DefaultMaxMessagesRecvByteBufAllocator {
  private static final int MIN_BUFFER_BYTES = MemoryUse.INPUT.getAllowanceBytes();
  private static final int MAX_BUFFER_BYTES = 64 << 10;

  /**
   * Applies while few requests may be decoded, so that the rest of a larger read would wait here.
   */
  private static final int MAX_CONGESTED_BUFFER_BYTES = 4 << 10;

  private static final int MAX_READS_PER_EVENT = 16;

  private final ArrayDeque<ByteBuf> buffers = new ArrayDeque<>(2);
  private final Reservation reservation;
  private final RequestCountLimit countLimit;
  private long capacityBytes;

  /** The part of {@link #capacityBytes} that the budget has granted. */
  private long grantedBytes;

  /** Whether the last read happened although reading is off. */
  private boolean isReadForced;

  public InputQueue(MemoryAccount account, RequestCountLimit countLimit) {
    super(MAX_READS_PER_EVENT);
    this.countLimit = countLimit;
    reservation = account.createReservation();
  }

  @Override
  public ExtendedHandle newHandle() {
    return new MaxMessageHandle() {
      private int preferredBytes = MIN_BUFFER_BYTES;
      private @Nullable ChannelConfig config;

      @Override
      public void reset(ChannelConfig channelConfig) {
        super.reset(channelConfig);
        config = channelConfig;
      }

      @Override
      public int guess() {
        return preferredBytes;
      }

      @Override
      public ByteBuf allocate(ByteBufAllocator allocator) {
        isReadForced = config != null && !config.isAutoRead();
        int expectedBytes =
            Math.max(preferredBytes / 2, 4 * Integer.highestOneBit(Math.max(0, lastBytesRead())));
        preferredBytes =
            Math.clamp(
                expectedBytes,
                MIN_BUFFER_BYTES,
                countLimit.isReached() ? MAX_CONGESTED_BUFFER_BYTES : MAX_BUFFER_BYTES);
        boolean isReserved = reservation.tryResize(capacityBytes + preferredBytes);
        return allocator.ioBuffer(isReserved ? preferredBytes : MIN_BUFFER_BYTES);
      }
    };
  }

  /**
   * Takes ownership of {@code bytes}. Returns false if the budget cannot hold the queue: Netty
   * empties the socket of a client that has shut down its output even while reading is off.
   */
  public boolean addBuffer(ByteBuf bytes) {
    ByteBuf last = buffers.peekLast();
    if (last != null && bytes.isReadable() && last.writableBytes() >= bytes.readableBytes()) {
      // Otherwise each small request would hold the buffer of a whole read.
      last.writeBytes(bytes);
      bytes.release();
      return true;
    }
    buffers.add(bytes);
    capacityBytes += bytes.capacity();
    boolean isReserved = reservation.tryResize(capacityBytes);
    grantedBytes = isReserved ? capacityBytes : grantedBytes;
    reservation.forceResize(capacityBytes);
    // A decrypted TLS record can be larger than the read that completed it.
    return isReserved || (!isReadForced && capacityBytes - grantedBytes <= 2 * MAX_BUFFER_BYTES);
  }

  /** Reserves a further read until {@link #trimReservation}. Returns false beyond the budget. */
  public boolean tryReserveRead() {
    return capacityBytes <= MIN_BUFFER_BYTES
        || reservation.tryResize(capacityBytes + Math.min(capacityBytes, MAX_BUFFER_BYTES));
  }

  public boolean isEmpty() {
    return buffers.isEmpty();
  }

  /** Returns the next request, or null if the input ends first or {@code decoder} lacks memory. */
  public byte @Nullable [][] decodeRequest(RequestDecoder decoder) {
    byte[][] arguments = null;
    while (arguments == null && !buffers.isEmpty()) {
      arguments = decoder.decode(buffers.element());
      if (buffers.element().isReadable()) {
        break;
      }
      removeBuffer();
    }
    return arguments;
  }

  /** Releases the reservation of decoded buffers, and that of a read which found no bytes. */
  public void trimReservation() {
    reservation.forceResize(capacityBytes);
  }

  public void discardAll() {
    while (!buffers.isEmpty()) {
      removeBuffer();
    }
    reservation.release();
  }

  private void removeBuffer() {
    ByteBuf bytes = buffers.remove();
    capacityBytes -= bytes.capacity();
    grantedBytes = Math.min(grantedBytes, capacityBytes);
    bytes.release();
  }
}

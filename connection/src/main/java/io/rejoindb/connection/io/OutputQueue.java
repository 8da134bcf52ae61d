package io.rejoindb.connection.io;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.rejoindb.commands.reply.ReplyEncoder;
import io.rejoindb.platform.memory.MemoryAccount;
import io.rejoindb.platform.memory.Reservation;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/** The encoded replies that a socket has not taken, in chunks that are reserved beforehand. */
public final class OutputQueue {
  /** Enough to keep the socket busy. */
  private static final int TARGET_UNSENT_BYTES = 512 << 10;

  private static final int MIN_CHUNK_BYTES = 512;
  private static final int MAX_CHUNK_BYTES = 64 << 10;

  private final Channel channel;
  private final Reservation reservation;
  private final BooleanSupplier isInputBlocked;
  private final Runnable onSent;
  private @Nullable ByteBuf openChunk;
  private int nextChunkBytes = MIN_CHUNK_BYTES;
  private long encodedBytes;
  private long unflushedBytes;
  private boolean hasUnflushedChunk;
  private boolean isExhausted;

  /**
   * Creates an empty queue.
   *
   * @param isInputBlocked says whether received requests wait. The queue then grows as far as the
   *     budget allows, because some clients read nothing until they have sent a whole pipeline.
   * @param onSent runs when the socket has taken a chunk, possibly within {@link #flush}, but never
   *     within {@link #addChunk}
   */
  public OutputQueue(
      Channel channel, MemoryAccount account, BooleanSupplier isInputBlocked, Runnable onSent) {
    this.channel = channel;
    this.isInputBlocked = isInputBlocked;
    this.onSent = onSent;
    reservation = account.createReservation();
  }

  public boolean isEmpty() {
    return reservation.getBytes() == 0;
  }

  /** Returns whether the budget has refused a chunk, and the socket has taken none since. */
  public boolean isExhausted() {
    return isExhausted;
  }

  /** Returns the bytes of replies that were encoded since the last call. */
  public long takeEncodedBytes() {
    long bytes = encodedBytes;
    encodedBytes = 0;
    return bytes;
  }

  /** Returns the last chunk, with room for a slice, or null until the socket has taken more. */
  public @Nullable ByteBuf findOpenChunk() {
    if (openChunk == null || openChunk.writableBytes() < ReplyEncoder.MIN_SLICE_BYTES) {
      closeOpenChunk();
      openChunk = tryAllocateChunk(nextChunkBytes);
    }
    return openChunk;
  }

  /**
   * Returns a buffer of at most {@code maxBytes}, which must be passed to {@link #addChunk}. It
   * returns null only if the queue is not empty: the smallest chunk fits in the allowance.
   */
  public @Nullable ByteBuf tryAllocateChunk(int maxBytes) {
    long unsentBytes = reservation.getBytes();
    if (unsentBytes >= TARGET_UNSENT_BYTES && !isInputBlocked.getAsBoolean()) {
      return null;
    }
    for (int bytes = maxBytes; ; bytes /= 2) {
      if (reservation.tryResize(unsentBytes + bytes)) {
        return channel.alloc().ioBuffer(bytes, bytes);
      }
      if (unsentBytes > 0) {
        isExhausted = true;
        return null;
      }
    }
  }

  public void addChunk(ByteBuf chunk) {
    closeOpenChunk();
    int capacity = chunk.maxCapacity();
    unflushedBytes += chunk.readableBytes();
    hasUnflushedChunk = true;
    // Sized by the whole batch: its short last chunk says little about the next batch.
    nextChunkBytes = Math.clamp(2 * unflushedBytes, MIN_CHUNK_BYTES, MAX_CHUNK_BYTES);
    encodedBytes += chunk.readableBytes();
    ChannelFuture write = channel.write(chunk);
    // The caller is in the middle of encoding, which onSent must not re-enter.
    boolean isSynchronous = write.isDone();
    write.addListener(_ -> {
      reservation.forceResize(reservation.getBytes() - capacity);
      isExhausted = false;
      if (!isSynchronous) {
        onSent.run();
      }
    });
  }

  /**
   * Gives all chunks to the socket, with one system call if it has room. A closed one drops them.
   */
  public void flush() {
    closeOpenChunk();
    if (hasUnflushedChunk) {
      hasUnflushedChunk = false;
      unflushedBytes = 0;
      channel.flush();
    }
  }

  private void closeOpenChunk() {
    ByteBuf chunk = openChunk;
    if (chunk != null) {
      openChunk = null;
      addChunk(chunk);
    }
  }
}

package io.rejoindb.records.keyspace;

import io.rejoindb.commands.reply.ReplySizes;
import io.rejoindb.platform.memory.Reservation;
import io.rejoindb.records.row.RecordLimits;
import io.rejoindb.resp.Reply;
import io.rejoindb.store.SnapshotPin;
import org.jspecify.annotations.Nullable;

/** The memory and the snapshot that one reply holds, from its execution until it is encoded. */
public final class ReplyResources {
  public static final long NO_LIMIT = Long.MAX_VALUE;

  /** A reply of up to this size is covered by the reservation of its request. */
  private static final int PREPAID_BYTES = 128;

  /** The reservation grows in steps, so that most elements of a reply take no lock. */
  private static final int STEP_BYTES = 1 << 10;

  private final Reservation reservation;
  private final long maxBytes;
  private @Nullable SnapshotPin pin;
  private long heldBytes;

  /** Whether the reservation was granted after a shortage, and so must last for every attempt. */
  private boolean isRetry;

  private long finishedBytes;

  /**
   * Unless {@code maxBytes} is {@link #NO_LIMIT}, a larger or streamed reply counts as a shortage.
   */
  public ReplyResources(Reservation reservation, long maxBytes) {
    this.maxBytes = maxBytes;
    this.reservation = reservation;
  }

  public Reservation getReservation() {
    return reservation;
  }

  /** Returns the pin of a reply that has streamed parts, or null for any other. */
  public @Nullable SnapshotPin findPin() {
    return pin;
  }

  /** Forgets the reply, but keeps the reservation for the next attempt. */
  public void reset() {
    heldBytes = 0;
    if (pin != null) {
      pin.release();
      pin = null;
    }
  }

  /**
   * Resizes the reservation to the size of the finished {@code reply}. That frees what was read
   * only to compute it, and covers the small parts that commands do not count, such as errors.
   *
   * @throws MemoryShortageException if the reply needs more memory than is available now
   */
  public void finishReply(Reply reply) {
    long replyBytes = ReplySizes.estimateHeapBytes(reply);
    long neededBytes =
        computeReservation(pin == null ? replyBytes : Math.max(replyBytes, heldBytes));
    finishedBytes = neededBytes;
    if (!tryResize(isRetry ? Math.max(neededBytes, reservation.getBytes()) : neededBytes)) {
      throw new MemoryShortageException(neededBytes);
    }
  }

  /** Calls {@link Reservation#resizeOrWait}. What it grants is kept until {@link #endRetry}. */
  public boolean reserveForRetry(long bytes, Runnable onAvailable) {
    isRetry = reservation.resizeOrWait(bytes, onAvailable);
    finishedBytes = bytes;
    return isRetry;
  }

  /** Frees what the finished reply does not need, once no further attempt can follow. */
  public void endRetry() {
    if (isRetry) {
      isRetry = false;
      reservation.forceResize(finishedBytes);
    }
  }

  public void release() {
    isRetry = false;
    reset();
    reservation.release();
  }

  long getHeldBytes() {
    return heldBytes;
  }

  SnapshotPin getOrCreatePin() {
    if (maxBytes != NO_LIMIT) {
      throw new MemoryShortageException(maxBytes);
    }
    if (pin == null) {
      pin = new SnapshotPin();
    }
    return pin;
  }

  /** Reserves room for {@code bytes} more, if the budget has it. */
  boolean tryReserve(long bytes) {
    long neededBytes = computeReservation(heldBytes + bytes);
    return neededBytes <= reservation.getBytes() || tryResize(neededBytes);
  }

  /** Counts {@code bytes} more, or throws a {@link MemoryShortageException}. */
  void holdBytes(long bytes) {
    RecordLimits.checkReadBytes(heldBytes + bytes, RecordLimits.MAX_HELD_BYTES);
    holdBytesWithoutLimit(bytes);
  }

  /** Counts {@code bytes} fewer. The reservation stays, for the rest of the request. */
  void releaseBytes(long bytes) {
    heldBytes -= bytes;
  }

  /** Like {@link #holdBytes}, for a reply that the client has no way to make smaller. */
  public void holdBytesWithoutLimit(long bytes) {
    reserveBytes(bytes);
    heldBytes += bytes;
  }

  /** Reserves room for {@code bytes} more, or throws a {@link MemoryShortageException}. */
  public void reserveBytes(long bytes) {
    if (!tryReserve(bytes)) {
      throw new MemoryShortageException(computeReservation(heldBytes + bytes));
    }
  }

  private boolean tryResize(long bytes) {
    return bytes <= maxBytes && reservation.tryResize(bytes);
  }

  private static long computeReservation(long bytes) {
    return bytes <= PREPAID_BYTES ? 0 : Math.ceilDiv(bytes, STEP_BYTES) * STEP_BYTES;
  }
}

package io.rejoindb.gateway.ordering;

import io.rejoindb.platform.memory.MemoryAccount;
import io.rejoindb.platform.memory.Reservation;
import org.jspecify.annotations.Nullable;

/**
 * The memory of one connection's replies. It is <em>expected</em> while a reply is received, then
 * <em>held</em> by its request, and then passes to the connection until the reply is encoded.
 */
final class ReplyBudget {
  /** A smaller reply is delivered without its reservation, and replaces its request's memory. */
  private static final int MIN_TRANSFERRED_BYTES = 2 << 10;

  private final MemoryAccount account;
  private final Sequencer.Options options;

  /** Covers {@link #heldBytes} and {@link #expectedBytes}. */
  private final Reservation reservation;

  /** Is separate, because a resize of a reservation ends its wait. */
  private final Reservation awaitedReservation;

  private @Nullable Reservation deliveredReservation;
  private long heldBytes;
  private long expectedBytes;

  ReplyBudget(MemoryAccount account, Sequencer.Options options) {
    this.account = account;
    this.options = options;
    reservation = account.createReservation();
    awaitedReservation = account.createReservation();
  }

  /** Returns whether requests other than the oldest may send calls. */
  boolean hasCapacity() {
    return heldBytes + getUnencodedBytes() < options.maxHeldReplyBytes();
  }

  boolean isWaiting() {
    return awaitedReservation.isWaiting();
  }

  /** Reserves {@code replyBytes} in total for the call of {@code queue}, without a wait. */
  boolean tryReserve(SlotQueue queue, long replyBytes, boolean isOldest) {
    long addedBytes = replyBytes - queue.expectedReplyBytes;
    if (addedBytes <= 0) {
      return true;
    }
    ClientRequest request = queue.getFirst().request;
    queue.exceedsReplyLimit = replyBytes > getRemainingBytes(request);
    if (request.expectedReplyBytes + addedBytes > getRemainingBytes(request)) {
      return false;
    }
    long totalBytes = heldBytes + expectedBytes + addedBytes;
    boolean isGranted =
        ((isOldest || totalBytes <= options.maxHeldReplyBytes())
                && reservation.tryResize(totalBytes))
            || (isOldest && !isWaiting() && getUnencodedBytes() == 0 && tryOvercommit(totalBytes));
    if (isGranted) {
      setExpectedBytes(queue, replyBytes);
    }
    return isGranted;
  }

  /**
   * Reserves the reply of a dropped call of the oldest request. After a failure, {@code
   * onAvailable} runs on any thread, or another call of that request ends.
   */
  boolean reserveOrWait(SlotQueue queue, Runnable onAvailable) {
    ClientRequest request = queue.getFirst().request;
    long replyBytes = Math.clamp(getRemainingBytes(request), 0, queue.droppedReplyBytes);
    if (request.expectedReplyBytes > 0
        && request.expectedReplyBytes + replyBytes > getRemainingBytes(request)) {
      cancelWait();
      return false;
    }
    if (!awaitedReservation.resizeOrWait(replyBytes, onAvailable)) {
      return false;
    }
    awaitedReservation.transferTo(reservation, replyBytes);
    setExpectedBytes(queue, replyBytes);
    return true;
  }

  void cancelWait() {
    awaitedReservation.release();
  }

  void setExpectedBytes(SlotQueue queue, long replyBytes) {
    long addedBytes = replyBytes - queue.expectedReplyBytes;
    queue.expectedReplyBytes = replyBytes;
    queue.getFirst().request.expectedReplyBytes += addedBytes;
    expectedBytes += addedBytes;
  }

  void setHeldBytes(ClientRequest request, long replyBytes) {
    heldBytes += replyBytes - request.heldReplyBytes;
    request.heldReplyBytes = replyBytes;
  }

  /**
   * Ends the hold of {@code request}, and returns the reservation of its reply if that is large.
   */
  @Nullable Reservation takeReservation(ClientRequest request) {
    long replyBytes = request.heldReplyBytes;
    setHeldBytes(request, 0);
    if (replyBytes < MIN_TRANSFERRED_BYTES) {
      return null;
    }
    Reservation delivered = account.createReservation();
    reservation.forceResize(heldBytes + expectedBytes + replyBytes);
    reservation.transferTo(delivered, replyBytes);
    deliveredReservation = delivered;
    return delivered;
  }

  /** Frees what is neither held nor expected, and counts the small replies. */
  void updateReservation() {
    reservation.forceResize(heldBytes + expectedBytes);
  }

  private long getRemainingBytes(ClientRequest request) {
    return options.maxReplyBytes() - request.heldReplyBytes;
  }

  private long getUnencodedBytes() {
    return deliveredReservation == null ? 0 : deliveredReservation.getBytes();
  }

  /** The reply arrives on a shared connection, so it cannot wait for the budget. */
  private boolean tryOvercommit(long totalBytes) {
    boolean isGranted = reservation.resizeOrWait(totalBytes, () -> {});
    reservation.forceResize(reservation.getBytes());
    return isGranted;
  }
}

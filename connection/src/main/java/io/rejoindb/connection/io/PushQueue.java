package io.rejoindb.connection.io;

import io.rejoindb.connection.session.PushMessage;
import io.rejoindb.platform.memory.MemoryAccount;
import io.rejoindb.platform.memory.MemoryUse;
import io.rejoindb.platform.memory.Reservation;
import java.util.ArrayDeque;
import org.jspecify.annotations.Nullable;

/**
 * The push messages of one connection that are not encoded yet. Its account reserves only the
 * references, but its share limits the size of the messages. Thread-safe.
 */
public final class PushQueue {
  /** An element of {@link #messages}, with its spare capacity. */
  private static final int REFERENCE_BYTES = 16;

  /** Holds the messages of the largest transaction, in both encodings. */
  private static final long MAX_BACKLOG_BYTES = 64 << 20;

  private final MemoryAccount account;
  private final Reservation reservation;
  private long backlogBytes;
  private final ArrayDeque<PushMessage> messages = new ArrayDeque<>(0);
  private volatile boolean isEmpty = true;
  private volatile boolean hasOverflowed;
  private boolean isClosed;

  /** The result of {@link #addMessage}. */
  public enum Result {
    /** The connection must run a pass: the message is the first, or the queue has overflowed. */
    NEEDS_PASS,
    /** An earlier message has already requested the pass. */
    QUEUED,
    REFUSED
  }

  public PushQueue(MemoryAccount account) {
    this.account = account;
    reservation = account.createReservation();
  }

  public synchronized Result addMessage(PushMessage message) {
    if (isClosed) {
      return Result.REFUSED;
    }
    long newBacklogBytes = backlogBytes + message.getSizeBytes();
    if (newBacklogBytes > MAX_BACKLOG_BYTES
        || !account.isWithinShare(newBacklogBytes)
        || !reservation.tryResize(reservation.getBytes() + REFERENCE_BYTES)) {
      markOverflowed();
      return Result.NEEDS_PASS;
    }
    message.retain(account);
    backlogBytes = newBacklogBytes;
    messages.add(message);
    isEmpty = false;
    return messages.size() == 1 ? Result.NEEDS_PASS : Result.QUEUED;
  }

  /** Records that a message is lost, and closes the queue. */
  public synchronized void markOverflowed() {
    hasOverflowed = true;
    close();
  }

  /** Returns whether a message was lost. */
  public boolean hasOverflowed() {
    return hasOverflowed;
  }

  /** Drops the messages, and refuses later ones. */
  public synchronized void close() {
    isClosed = true;
    isEmpty = true;
    messages.forEach(PushMessage::release);
    messages.clear();
    backlogBytes = 0;
    reservation.release();
  }

  public boolean isEmpty() {
    return isEmpty;
  }

  synchronized boolean exceedsAllowance() {
    return backlogBytes > MemoryUse.REPLIES.getAllowanceBytes();
  }

  /** Returns the oldest message, which stays reserved until {@link #removeFirst}. */
  synchronized @Nullable PushMessage findFirst() {
    return messages.peek();
  }

  synchronized void removeFirst() {
    PushMessage message = messages.poll();
    if (message != null) {
      reservation.forceResize(reservation.getBytes() - REFERENCE_BYTES);
      backlogBytes -= message.getSizeBytes();
      message.release();
      isEmpty = messages.isEmpty();
    }
  }
}

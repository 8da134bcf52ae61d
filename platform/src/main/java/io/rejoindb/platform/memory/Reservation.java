package io.rejoindb.platform.memory;

/**
 * The bytes of a {@link MemoryAccount} that one owner holds. It grows before the owner allocates.
 * Shrinking always succeeds. One thread uses it at a time.
 */
public final class Reservation {
  private final MemoryAccount account;
  private long bytes;
  private boolean isWaiting;

  Reservation(MemoryAccount account) {
    this.account = account;
  }

  public long getBytes() {
    return bytes;
  }

  /** Returns whether the last resize was a {@link #resizeOrWait} that failed. */
  public boolean isWaiting() {
    return isWaiting;
  }

  /** Resizes for optional work, which can wait until the connection's earlier work is done. */
  public boolean tryResize(long newBytes) {
    boolean isGranted = newBytes <= bytes || account.tryReserve(newBytes - bytes);
    if (isGranted) {
      finishResize(newBytes);
    }
    return isGranted;
  }

  /**
   * Resizes for the connection's oldest work. After a failure the owner must resize again or
   * release, at the latest when {@code onAvailable} has run. One reservation of an account may
   * wait.
   *
   * @param onAvailable runs on any thread, under the budget's lock, and possibly more than once; it
   *     must only schedule the next attempt
   */
  public boolean resizeOrWait(long newBytes, Runnable onAvailable) {
    if (newBytes > bytes && !account.reserveOrWait(newBytes - bytes, onAvailable)) {
      isWaiting = true;
      return false;
    }
    finishResize(newBytes);
    return true;
  }

  /** Resizes whatever the budget: to shrink, or for a bounded amount that is already allocated. */
  public void forceResize(long newBytes) {
    if (newBytes > bytes) {
      account.forceReserve(newBytes - bytes);
    }
    finishResize(newBytes);
  }

  /** Moves {@code movedBytes} to {@code target}, which must belong to the same account. */
  public void transferTo(Reservation target, long movedBytes) {
    if (movedBytes > bytes || !target.account.equals(account)) {
      throw new IllegalArgumentException(
          "movedBytes %d exceeds %d, or target has another account".formatted(movedBytes, bytes));
    }
    bytes -= movedBytes;
    target.bytes += movedBytes;
  }

  /** Resizes to 0 bytes, and ends a wait. The reservation stays usable. */
  public void release() {
    finishResize(0);
  }

  private void finishResize(long newBytes) {
    if (newBytes < bytes) {
      account.release(bytes - newBytes);
    }
    bytes = newBytes;
    if (isWaiting) {
      isWaiting = false;
      account.cancelWait();
    }
  }
}

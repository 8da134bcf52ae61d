package io.rejoindb.platform.memory;

/** The sum of one connection's reservations for one {@link MemoryUse}. Thread-safe. */
public final class MemoryAccount {
  final MemoryUse use;
  private final MemoryBudget budget;
  private long usedBytes;

  // Written under the locks of both this account and the budget, so either suffices for reading.

  /** What the account may use beyond its allowance. */
  long grantedBytes;

  /** The part of {@link #grantedBytes} that is from the pool. The rest is an overcommit. */
  long pooledBytes;

  MemoryAccount(MemoryBudget budget, MemoryUse use) {
    this.budget = budget;
    this.use = use;
  }

  /** Returns a reservation of 0 bytes. */
  public Reservation createReservation() {
    return new Reservation(this);
  }

  /**
   * Returns a reservation for data that several accounts refer to, so that it counts once. It grows
   * only by force: each account limits its references with {@link #isWithinShare}.
   */
  public Reservation createSharedReservation() {
    return budget.getSharedAccount().createReservation();
  }

  /** Returns whether {@code bytes} are within the allowance and the current share of the pool. */
  public boolean isWithinShare(long bytes) {
    long excessBytes = bytes - use.getAllowanceBytes();
    return excessBytes <= 0 || excessBytes <= budget.getOptionalShareBytes();
  }

  public synchronized boolean exceedsAllowance() {
    return grantedBytes > 0;
  }

  /** Returns whether other accounts wait for the overcommit that this one holds. */
  public boolean isBlockingOthers() {
    return budget.isBlockingOthers(this);
  }

  synchronized boolean tryReserve(long bytes) {
    long excessBytes = computeExcess(bytes);
    boolean isGranted =
        (!isOvercommitted() && excessBytes <= grantedBytes)
            || (excessBytes <= use.getMaxOptionalBytes() && budget.tryGrow(this, excessBytes));
    usedBytes += isGranted ? bytes : 0;
    return isGranted;
  }

  synchronized boolean reserveOrWait(long bytes, Runnable onAvailable) {
    long excessBytes = computeExcess(bytes);
    boolean isGranted =
        excessBytes <= grantedBytes || budget.growOrWait(this, excessBytes, onAvailable);
    usedBytes += isGranted ? bytes : 0;
    return isGranted;
  }

  synchronized void forceReserve(long bytes) {
    if (computeExcess(bytes) > grantedBytes) {
      budget.forceGrow(this, computeExcess(bytes));
    }
    usedBytes += bytes;
  }

  synchronized void release(long bytes) {
    usedBytes -= bytes;
    long excessBytes = computeExcess(0);
    if (isOvercommitted() || MemoryBudget.roundUpToBlock(excessBytes) < grantedBytes) {
      budget.shrink(this, excessBytes);
    }
  }

  void cancelWait() {
    budget.cancelWait(this);
  }

  boolean isOvercommitted() {
    return grantedBytes > pooledBytes;
  }

  private long computeExcess(long additionalBytes) {
    return Math.max(0, usedBytes + additionalBytes - use.getAllowanceBytes());
  }

  public synchronized long getReservedBytes() {
    return usedBytes;
  }
}

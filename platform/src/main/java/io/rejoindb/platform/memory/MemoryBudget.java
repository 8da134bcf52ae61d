package io.rejoindb.platform.memory;

import java.util.EnumMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.SequencedMap;
import org.jspecify.annotations.Nullable;

/**
 * The pool from which accounts take what exceeds their allowance. Thread-safe.
 *
 * <p>An account may hold a <em>share</em> that shrinks as the pool fills, so the largest accounts
 * stop growing first and the smallest last. For each {@link MemoryUse}, one account at a time may
 * <em>overcommit</em> for the work that it cannot progress without, in the order of asking.
 * Accounts that hold memory and wait for more therefore never deadlock, whatever the limit.
 */
public final class MemoryBudget {
  /** While its share permits, an account takes whole blocks, so that it seldom needs this lock. */
  static final int BLOCK_BYTES = 64 << 10;

  /** Within the last quarter of the pool, the share is this fraction of the free memory. */
  private static final int OPTIONAL_SHARE_DIVISOR = 256;

  /** The same for a connection's oldest work, which would otherwise wait behind far larger work. */
  private static final int REQUIRED_SHARE_DIVISOR = 32;

  private final long limitBytes;
  private final Map<MemoryUse, Overcommit> overcommits = new EnumMap<>(MemoryUse.class);
  private final MemoryAccount sharedAccount = new MemoryAccount(this, MemoryUse.REPLIES);
  private long pooledBytes;
  private long grantedBytes;

  /** No waiter asks for less, so a release that leaves a smaller share skips them all. */
  private long minWaitingBytes = Long.MAX_VALUE;

  private static final class Waiter {
    final long bytes;
    final Runnable onAvailable;

    /** A retry that fails creates a new waiter. Until then, notifications would only pile up. */
    boolean isNotified;

    Waiter(long bytes, Runnable onAvailable) {
      this.bytes = bytes;
      this.onAvailable = onAvailable;
    }
  }

  private static final class Overcommit {
    final SequencedMap<MemoryAccount, Waiter> waiters = new LinkedHashMap<>();
    @Nullable MemoryAccount holder;
  }

  public MemoryBudget(long limitBytes) {
    this.limitBytes = limitBytes;
  }

  /** Opens an account, which needs no closing once its reservations are released. */
  public MemoryAccount openAccount(MemoryUse use) {
    return new MemoryAccount(this, use);
  }

  public long getLimitBytes() {
    return limitBytes;
  }

  /** Returns what all accounts hold beyond their allowances, including overcommits. */
  public synchronized long getReservedBytes() {
    return grantedBytes;
  }

  /** Returns whether idle accounts should give up their memory, because others are short of it. */
  public synchronized boolean isScarce() {
    return grantedBytes > limitBytes / 2 || hasWaiters();
  }

  /** Returns whether any account waits for memory. */
  public synchronized boolean hasWaiters() {
    return overcommits.keySet().stream().anyMatch(this::hasWaiters);
  }

  synchronized boolean isBlockingOthers(MemoryAccount account) {
    return account.equals(getOvercommit(account.use).holder) && hasWaiters(account.use);
  }

  MemoryAccount getSharedAccount() {
    return sharedAccount;
  }

  synchronized long getOptionalShareBytes() {
    return computeShare(pooledBytes, OPTIONAL_SHARE_DIVISOR);
  }

  /** Grants {@code account} at least {@code bytes} in total, if that is within its share. */
  synchronized boolean tryGrow(MemoryAccount account, long bytes) {
    return tryGrowWithin(account, bytes, computeShare(pooledBytes, OPTIONAL_SHARE_DIVISOR));
  }

  private boolean tryGrowWithin(MemoryAccount account, long bytes, long shareBytes) {
    if (bytes > shareBytes) {
      return false;
    }
    long newBytes = roundUpToBlock(bytes) <= shareBytes ? roundUpToBlock(bytes) : bytes;
    boolean wasOvercommitted = account.isOvercommitted();
    setGrant(account, newBytes, newBytes);
    if (wasOvercommitted) {
      passOvercommit(account);
    }
    return true;
  }

  synchronized boolean growOrWait(MemoryAccount account, long bytes, Runnable onAvailable) {
    if (tryGrowWithin(account, bytes, computeShare(pooledBytes, REQUIRED_SHARE_DIVISOR))) {
      return true;
    }
    Overcommit overcommit = getOvercommit(account.use);
    if (overcommit.holder == null || overcommit.holder.equals(account)) {
      overcommit.holder = account;
      setGrant(account, bytes, account.pooledBytes);
      return true;
    }
    overcommit.waiters.put(account, new Waiter(bytes, onAvailable));
    minWaitingBytes = Math.min(minWaitingBytes, bytes);
    return false;
  }

  synchronized void forceGrow(MemoryAccount account, long bytes) {
    setGrant(account, bytes, account.pooledBytes + bytes - account.grantedBytes);
  }

  synchronized void shrink(MemoryAccount account, long bytes) {
    boolean wasOvercommitted = account.isOvercommitted();
    long newPooledBytes = Math.min(account.pooledBytes, roundUpToBlock(bytes));
    setGrant(account, Math.max(bytes, newPooledBytes), newPooledBytes);
    if (wasOvercommitted) {
      passOvercommit(account);
    }
    if (minWaitingBytes <= computeShare(pooledBytes, REQUIRED_SHARE_DIVISOR)) {
      notifyWaitersThatFit();
    }
  }

  synchronized void cancelWait(MemoryAccount account) {
    getOvercommit(account.use).waiters.remove(account);
    passOvercommit(account);
  }

  static long roundUpToBlock(long bytes) {
    return Math.ceilDiv(bytes, BLOCK_BYTES) * BLOCK_BYTES;
  }

  private long computeShare(long usedBytes, int divisor) {
    long freeBytes = limitBytes - usedBytes;
    return Math.max(freeBytes - limitBytes / 4, freeBytes / divisor);
  }

  private void setGrant(MemoryAccount account, long newGrantedBytes, long newPooledBytes) {
    grantedBytes += newGrantedBytes - account.grantedBytes;
    pooledBytes += newPooledBytes - account.pooledBytes;
    account.grantedBytes = newGrantedBytes;
    account.pooledBytes = newPooledBytes;
  }

  /** Gives the overcommit to the first waiter, if {@code account} holds it without using it. */
  private void passOvercommit(MemoryAccount account) {
    Overcommit overcommit = getOvercommit(account.use);
    if (account.equals(overcommit.holder) && !account.isOvercommitted()) {
      Map.Entry<MemoryAccount, Waiter> next = overcommit.waiters.pollFirstEntry();
      overcommit.holder = next == null ? null : next.getKey();
      if (next != null) {
        next.getValue().onAvailable.run();
      }
    }
  }

  /** A notified waiter keeps its position, since another account may take the memory first. */
  private void notifyWaitersThatFit() {
    long promisedBytes = pooledBytes;
    minWaitingBytes = Long.MAX_VALUE;
    for (Overcommit overcommit : overcommits.values()) {
      for (Waiter waiter : overcommit.waiters.values()) {
        if (waiter.bytes <= computeShare(promisedBytes, REQUIRED_SHARE_DIVISOR)) {
          promisedBytes += waiter.bytes;
          if (!waiter.isNotified) {
            waiter.isNotified = true;
            waiter.onAvailable.run();
          }
        } else {
          minWaitingBytes = Math.min(minWaitingBytes, waiter.bytes);
        }
      }
    }
  }

  private boolean hasWaiters(MemoryUse use) {
    return !getOvercommit(use).waiters.isEmpty();
  }

  private Overcommit getOvercommit(MemoryUse use) {
    return overcommits.computeIfAbsent(use, _ -> new Overcommit());
  }
}

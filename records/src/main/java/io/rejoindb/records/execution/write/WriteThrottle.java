package io.rejoindb.records.execution.write;

import io.rejoindb.platform.concurrent.EarliestTimer;
import io.rejoindb.platform.concurrent.TaskLoop;
import java.util.LinkedHashSet;
import java.util.Set;

/**
 * Lets readers of the log bound its growth. While any {@link Credit} is exhausted, the writes of
 * connections wait, and only internal tasks run. Confined to the writer's loop.
 */
public final class WriteThrottle {
  private final Set<Credit> activeCredits = new LinkedHashSet<>();
  private final TaskLoop loop;
  private final Runnable onResumed;
  private final EarliestTimer expiryTimer;

  /** {@code onResumed} runs whenever the writes may no longer have to wait. */
  WriteThrottle(TaskLoop loop, Runnable onResumed) {
    this.loop = loop;
    this.onResumed = onResumed;
    expiryTimer = new EarliestTimer(loop, onResumed);
  }

  /** The payload bytes that one reader still allows. It has no effect until its balance is set. */
  public final class Credit {
    private long balanceBytes;
    private long expiryNanos;

    /** Returns the balance, which is negative if the last entry has exceeded it. */
    public long getBalance() {
      return balanceBytes;
    }

    /** Allows {@code byteCount} bytes from now on, and any number after {@code timeoutNanos}. */
    public void setBalance(long byteCount, long timeoutNanos) {
      balanceBytes = byteCount;
      expiryNanos = loop.getNanos() + timeoutNanos;
      activeCredits.add(this);
      onResumed.run();
    }

    public void cancel() {
      if (activeCredits.remove(this)) {
        onResumed.run();
      }
    }
  }

  Credit createCredit() {
    return new Credit();
  }

  /** Returns whether writes must wait, and if so schedules {@code onResumed} for the timeout. */
  boolean checkExhausted(long nowNanos) {
    for (Credit credit : activeCredits) {
      if (credit.balanceBytes <= 0 && credit.expiryNanos - nowNanos > 0) {
        expiryTimer.expireBy(credit.expiryNanos);
        return true;
      }
    }
    return false;
  }

  /** An exhausted credit is not charged, so that internal tasks cannot starve the connections. */
  void recordEntry(long payloadBytes) {
    for (Credit credit : activeCredits) {
      if (credit.balanceBytes > 0) {
        credit.balanceBytes -= payloadBytes;
      }
    }
  }
}

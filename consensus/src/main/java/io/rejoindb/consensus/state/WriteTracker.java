package io.rejoindb.consensus.state;

import static io.rejoindb.consensus.model.Invariants.checkInvariant;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.function.BooleanSupplier;

/** Tracks the ordered writes to the volume, so that a reply can wait for those before it. */
public final class WriteTracker {
  private record PendingWrite(long submitTime, List<Runnable> waiters) {}

  private final Timers timers;
  private final BooleanSupplier isStopped;
  private final Deque<PendingWrite> pendingWrites = new ArrayDeque<>();

  private long latencySum;
  private long completedCount;
  private long minLatency = Timers.NEVER;

  WriteTracker(Timers timers, BooleanSupplier isStopped) {
    this.timers = timers;
    this.isStopped = isStopped;
  }

  /** Registers a write, and returns the callback to give to the storage with it. */
  public Runnable trackWrite(Runnable onDurable) {
    PendingWrite write = new PendingWrite(timers.now(), new ArrayList<>());
    write.waiters().add(onDurable);
    pendingWrites.addLast(write);
    return () -> {
      checkInvariant(write.equals(pendingWrites.pollFirst()), "writes complete in order", write);
      long latency = timers.now() - write.submitTime();
      latencySum += latency;
      minLatency = Math.min(minLatency, latency);
      completedCount++;
      for (Runnable waiter : write.waiters()) {
        if (!isStopped.getAsBoolean()) {
          waiter.run();
        }
      }
    };
  }

  /** Runs {@code action} once every write submitted so far is durable. */
  public void runWhenDurable(Runnable action) {
    if (pendingWrites.isEmpty()) {
      action.run();
    } else {
      pendingWrites.getLast().waiters().add(action);
    }
  }

  /** Returns when the oldest pending write was submitted, or {@link Timers#NEVER}. */
  public long getOldestSubmitTime() {
    return pendingWrites.isEmpty() ? Timers.NEVER : pendingWrites.getFirst().submitTime();
  }

  /** Returns the latency of this process's quickest write, or {@link Timers#NEVER}. */
  public long getMinLatency() {
    return minLatency;
  }

  /** Returns the mean latency since the previous call, or the age of a pending write if greater. */
  public long takeMeanLatency() {
    long mean = latencySum / Math.max(1, completedCount);
    latencySum = 0;
    completedCount = 0;
    return Math.max(mean, timers.now() - getOldestSubmitTime());
  }
}

package io.rejoindb.records.request;

import static io.rejoindb.consensus.model.Invariants.checkInvariant;

import io.rejoindb.commands.reply.ReplySizes;
import io.rejoindb.records.keyspace.MemoryShortageException;
import io.rejoindb.records.keyspace.ReplyResources;
import io.rejoindb.resp.Reply;

/** The memory of one request's reply, over all its executions. */
public final class ReplyMemory {
  private final ReplyResources resources;

  /** What the last execution lacked. Written by its thread, before it hands the request back. */
  private long missingBytes;

  ReplyMemory(ReplyResources resources) {
    this.resources = resources;
  }

  public ReplyResources getResources() {
    return resources;
  }

  void recordShortage(MemoryShortageException shortage) {
    missingBytes = shortage.getRetryBytes();
  }

  boolean isMissing() {
    return missingBytes > 0;
  }

  /**
   * Reserves what the last execution lacked, or has {@code onAvailable} run when that may succeed.
   * The reply must be its connection's next.
   */
  public boolean tryReserveMissingBytes(Runnable onAvailable) {
    checkInvariant(isMissing(), "only a deferred reply waits for memory", missingBytes);
    boolean isReserved = resources.reserveForRetry(missingBytes, onAvailable);
    missingBytes = isReserved ? 0 : missingBytes;
    return isReserved;
  }

  /** Returns whether the budget has refused {@link #tryReserveMissingBytes}. */
  public boolean isWaiting() {
    return resources.getReservation().isWaiting();
  }

  /** Reserves {@code byteCount} for a reply that another process computes. */
  public boolean tryReserveRemoteReply(long byteCount) {
    return resources.getReservation().tryResize(byteCount);
  }

  void countRemoteReply(Reply reply) {
    resources.getReservation().forceResize(ReplySizes.estimateHeapBytes(reply));
  }
}

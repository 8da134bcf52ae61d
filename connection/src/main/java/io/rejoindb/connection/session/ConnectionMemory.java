package io.rejoindb.connection.session;

import io.rejoindb.platform.memory.MemoryAccount;
import io.rejoindb.platform.memory.MemoryBudget;
import io.rejoindb.platform.memory.MemoryUse;
import java.util.stream.Stream;

/** One connection's accounts in the memory budget. */
public record ConnectionMemory(
    MemoryAccount input, MemoryAccount requests, MemoryAccount replies, MemoryAccount output) {
  /** The channel, its handlers, and the client's name and attributes, whose length is limited. */
  private static final int FIXED_BYTES = 4 << 10;

  /** What is set aside for each connection that may be open. */
  public static final int BASE_BYTES =
      FIXED_BYTES + Stream.of(MemoryUse.values()).mapToInt(MemoryUse::getAllowanceBytes).sum();

  public static ConnectionMemory open(MemoryBudget budget) {
    return new ConnectionMemory(
        budget.openAccount(MemoryUse.INPUT),
        budget.openAccount(MemoryUse.REQUESTS),
        budget.openAccount(MemoryUse.REPLIES),
        budget.openAccount(MemoryUse.OUTPUT));
  }

  public long sumBytes() {
    return FIXED_BYTES
        + Stream.of(input, requests, replies, output)
            .mapToLong(MemoryAccount::getReservedBytes)
            .sum();
  }

  public boolean exceedsAllowance() {
    return Stream.of(input, requests, replies, output).anyMatch(MemoryAccount::exceedsAllowance);
  }

  /** Returns whether other connections wait for an overcommit that this one holds. */
  public boolean isBlockingOthers() {
    return requests.isBlockingOthers() || replies.isBlockingOthers();
  }
}

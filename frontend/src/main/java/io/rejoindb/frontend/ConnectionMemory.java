package io.rejoindb.frontend;

import io.rejoindb.platform.memory.MemoryAccount;
import io.rejoindb.platform.memory.MemoryBudget;
import io.rejoindb.platform.memory.MemoryUse;
import java.util.stream.Stream;

/** One connection's accounts in the memory budget. */
record ConnectionMemory(
    MemoryAccount input, MemoryAccount requests, MemoryAccount replies, MemoryAccount output) {
  /** The channel, its handlers, and the client's name and attributes, whose length is limited. */
  private static final int FIXED_BYTES = 4 << 10;

  /** What is set aside for each connection that may be open. */
  static final int BASE_BYTES =
      FIXED_BYTES + Stream.of(MemoryUse.values()).mapToInt(MemoryUse::getAllowanceBytes).sum();

  static ConnectionMemory open(MemoryBudget budget) {
    return new ConnectionMemory(
        budget.openAccount(MemoryUse.INPUT),
        budget.openAccount(MemoryUse.REQUESTS),
        budget.openAccount(MemoryUse.REPLIES),
        budget.openAccount(MemoryUse.OUTPUT));
  }

  long sumBytes() {
    return FIXED_BYTES
        + Stream.of(input, requests, replies, output)
            .mapToLong(MemoryAccount::getReservedBytes)
            .sum();
  }

  boolean exceedsAllowance() {
    return Stream.of(input, requests, replies, output).anyMatch(MemoryAccount::exceedsAllowance);
  }

  /** Returns whether other connections wait for an overdraft that this one holds. */
  boolean isBlockingOthers() {
    return requests.isBlockingOthers() || replies.isBlockingOthers();
  }
}

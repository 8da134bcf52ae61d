package io.rejoindb.lua.runtime;

import io.rejoindb.lua.value.LimitException;
import io.rejoindb.lua.value.Meter;

/**
 * Enforces the limits of one run. Allocations are added to an estimate. When that reaches the
 * reserved amount, the reachable values are measured, so that garbage does not count.
 */
final class ResourceMeter implements Meter {
  /** A level takes up to 1 KiB of the Java stack, so a script takes under half of a server's. */
  private static final int MAX_NESTING = 200;

  private static final int REPORTED_WORK_UNITS = 4 << 10;
  private static final long UNRESERVED_BYTES = 256 << 10;

  private final Host host;
  private final long maxMemoryBytes;
  private final Interpreter interpreter;
  private long totalWork;
  private long reportedWork;
  private long estimatedBytes;
  private long reservedBytes;

  /** The levels of the Java stack that the running calls use. */
  int nesting;

  ResourceMeter(Host host, long maxMemoryBytes, Interpreter interpreter) {
    this.host = host;
    this.maxMemoryBytes = maxMemoryBytes;
    this.interpreter = interpreter;
    reservedBytes = Math.min(UNRESERVED_BYTES, maxMemoryBytes);
  }

  long getTotalWork() {
    return totalWork;
  }

  long getEstimatedBytes() {
    return estimatedBytes;
  }

  @Override
  public void countWork(long units) {
    totalWork += units;
    if (totalWork - reportedWork >= REPORTED_WORK_UNITS) {
      reportWork();
    }
  }

  void reportWork() {
    long units = totalWork - reportedWork;
    reportedWork = totalWork;
    host.countWork(units);
  }

  @Override
  public void countAllocation(long byteCount) {
    if (byteCount > reservedBytes - estimatedBytes) {
      makeRoom(byteCount);
    }
    estimatedBytes += byteCount;
    interpreter.coroutine.frame.allocatedBytes += byteCount;
    countWork(byteCount >> 1);
  }

  @Override
  public void checkNesting(int levelCount) {
    if (nesting + levelCount > MAX_NESTING) {
      throw createRecursionError();
    }
  }

  static LimitException createRecursionError() {
    return new LimitException("stack overflow: the script exceeds the limit on recursion");
  }

  private void makeRoom(long byteCount) {
    estimatedBytes = HeapWalker.measureBytes(interpreter.listRoots(), this);
    if (byteCount > maxMemoryBytes - estimatedBytes) {
      throw new LimitException("the script needs more than " + maxMemoryBytes + " bytes of memory");
    }
    long neededBytes = Math.min(2 * (estimatedBytes + byteCount), maxMemoryBytes);
    if (neededBytes > reservedBytes) {
      host.reserveMemory(neededBytes);
      reservedBytes = neededBytes;
    }
  }
}

package io.rejoindb.records.execution.write;

import static java.util.Objects.requireNonNull;

import io.rejoindb.consensus.model.AgreedTime;
import io.rejoindb.platform.concurrent.TaskLoop;
import io.rejoindb.records.execution.session.MeteredRows;
import io.rejoindb.records.execution.session.SessionContext;
import io.rejoindb.records.execution.session.WorkLimitException;
import io.rejoindb.records.keyspace.KeyspaceFork;
import io.rejoindb.records.keyspace.KeyspaceWriter;
import io.rejoindb.records.keyspace.VersionEpochs;
import io.rejoindb.records.request.Request;
import io.rejoindb.records.request.SlotScope;
import io.rejoindb.resp.RequestDecoder;
import java.util.BitSet;
import java.util.concurrent.Semaphore;
import org.jspecify.annotations.Nullable;

/**
 * A request of the write executor that is too long for its loop, and its latest attempt in a fork.
 */
final class LongWrite {
  /** The most work of an attempt without a permit. It takes a few hundred milliseconds. */
  private static final long MAX_WORK_BYTES_WITHOUT_PERMIT = 128 << 20;

  private static final int MIN_VERSION_COUNT = 256;

  /** Far more than a request uses, but one reservation alone does not make other writes wait. */
  private static final long MAX_VERSION_COUNT = VersionEpochs.MAX_UNCOMMITTED_VERSION_COUNT * 3 / 4;

  final WriteQueue queue;
  final BitSet slots;
  final BitSet valueSlots;
  final boolean listsOtherKeys;
  private final Request request;
  private final boolean shortensBatch;
  private final Semaphore unlimitedWorkPermits;

  /** Is set from the start of an attempt until its result has been used. */
  @Nullable KeyspaceFork fork;

  /** Is set while a repeat locks the set of keys. */
  TaskLoop.@Nullable ScheduledTask keySetLockTimer;

  boolean isOnWorker;
  boolean hasStagedResults;
  int conflictCount;

  /** Those of the last attempt. The size of a script does not tell how much it writes. */
  long usedVersionCount;

  /** How far ahead of the logged clock an attempt runs. It is 0 until a repeat meets an expiry. */
  long leadMillis;

  /** Whether the finished attempt waits until the time at which it ran. */
  boolean isWaitingForClock;

  boolean hasWaitedForClock;

  /** What has been added to the attempt's replies to {@code DBSIZE}. */
  long addedKeyCount;

  private volatile boolean isCancelled;

  /** Is set by a first attempt that has effects and needs a permit, and so is costly to repeat. */
  private volatile boolean hasEarlyLock;

  /** Written by the worker before it hands the request back. */
  private boolean isAborted;

  private boolean hasPermit;

  LongWrite(WriteQueue queue, Semaphore unlimitedWorkPermits) {
    this.queue = queue;
    this.unlimitedWorkPermits = unlimitedWorkPermits;
    request = queue.getFirstRequest();
    shortensBatch = queue.shortensBatch;
    slots = request.listSlots();
    valueSlots = request.listValueSlots();
    listsOtherKeys = request.getScope().otherSlots() == SlotScope.Access.LISTS_KEYS;
  }

  /** Returns whether an attempt after a conflict is open. */
  boolean isRepeating() {
    return conflictCount > 0 && fork != null;
  }

  /** Returns whether the open attempt keeps other writes off its slots. */
  boolean holdsLock() {
    return isRepeating() || (hasEarlyLock && fork != null);
  }

  /** Returns whether the last attempt was aborted because it could not have been merged. */
  boolean hasEndedAtConflict() {
    return isAborted && hasEarlyLock && conflictCount == 0 && requireNonNull(fork).hasConflict();
  }

  /** Exceeding the reserved versions counts as a conflict, so each conflict raises their number. */
  long estimateVersionCount() {
    long firstCount =
        MIN_VERSION_COUNT + request.getSizeBytes() / RequestDecoder.ARGUMENT_OVERHEAD_BYTES;
    return Math.min(
        Math.max(firstCount << (2 * conflictCount), 2 * usedVersionCount), MAX_VERSION_COUNT);
  }

  /** Returns {@code time}, with a lower bound of at most the time at which the attempt ran. */
  AgreedTime limitTime(AgreedTime time) {
    return new AgreedTime(
        Math.min(time.reachedMillis(), requireNonNull(fork).getClockMillis()),
        time.currentMillis());
  }

  /** Makes a running attempt end soon. */
  void cancel() {
    isCancelled = true;
  }

  /** Returns whether the last attempt ended without a result. */
  boolean isAborted() {
    return isAborted;
  }

  /** Returns whether the request had a permit. It must not be on a worker. */
  boolean releasePermit() {
    if (hasPermit) {
      unlimitedWorkPermits.release();
    }
    return hasPermit;
  }

  private boolean mustStop(long workBytes) {
    if (isCancelled || workBytes <= MAX_WORK_BYTES_WITHOUT_PERMIT) {
      return isCancelled;
    }
    hasPermit = hasPermit || unlimitedWorkPermits.tryAcquire();
    if (!hasPermit || request.isAbandoned()) {
      return true;
    }
    KeyspaceFork openFork = requireNonNull(fork);
    if (!hasEarlyLock && openFork.hasEffects()) {
      hasEarlyLock = true;
    }
    return hasEarlyLock && conflictCount == 0 && openFork.hasConflict();
  }

  /** Executes the request in {@link #fork}. Runs on a worker. */
  void executeAttempt(SessionContext context) {
    isAborted = true;
    var _ =
        context.tryReadSnapshot(snapshot -> {
          MeteredRows rows = new MeteredRows(snapshot, this::mustStop);
          try {
            KeyspaceWriter writer = requireNonNull(fork).openWriter(rows);
            writer.getRemoteRows().setRefusesRowsOfLaterStep(shortensBatch);
            request.execute(writer);
            isAborted = false;
          } catch (WorkLimitException _) {
            // The request is refused, or waits for a permit.
          }
        });
  }
}

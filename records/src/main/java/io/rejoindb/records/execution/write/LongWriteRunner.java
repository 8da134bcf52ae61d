package io.rejoindb.records.execution.write;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import io.rejoindb.consensus.model.AgreedTime;
import io.rejoindb.records.execution.session.SessionContext;
import io.rejoindb.records.execution.session.Workers;
import io.rejoindb.records.keyspace.KeyspaceFork;
import io.rejoindb.records.keyspace.KeyspaceForks;
import io.rejoindb.records.request.Request;
import io.rejoindb.records.request.SlotScope;
import io.rejoindb.records.row.LargeValue;
import io.rejoindb.resp.Reply;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;
import java.util.Set;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Executes the requests that are too long for the executor's loop, each in a {@link KeyspaceFork}
 * on a worker, while other writes go on.
 *
 * <p>The first attempt is optimistic. If it changes something and its slots have changed meanwhile,
 * it is repeated while other writes to those slots wait. A very long one takes that lock early, or
 * ends at its conflict. Safety rests on the check at the merge alone; the lock only lets the
 * attempt succeed. No lock keeps keys from expiring, so if one expires during a repeat, the next
 * runs at a time in the future, and is merged by an entry of exactly that time.
 */
final class LongWriteRunner {
  /**
   * Bounds the memory of forks. The owner of the staged values is admitted beyond it. So is the
   * deletion of an expired key, for which the admitted requests may be waiting.
   */
  private static final int MAX_ADMITTED_COUNT = 3;

  private static final int MAX_CONFLICT_COUNT = 3;

  /** Bounds the wait after a step of the clocks, which looks like a long attempt. */
  private static final long MAX_LEAD_MILLIS = 10_000;

  /** A repeat keeps the writes of other slots from changing the set of keys only for this long. */
  private static final long KEY_SET_LOCK_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  private static final Reply CONFLICT_ERROR =
      Reply.error(
          "NOTAPPLIED the keys of this long request kept changing while it ran; retry it, or split it");

  private final SessionContext context;
  private final KeyspaceForks forks;
  private final ValueStager stager;
  private final WriteScheduler scheduler;
  private final ProposalWindow window;
  private final Map<WriteQueue, LongWrite> admittedWrites = new LinkedHashMap<>();
  private final SequencedSet<WriteQueue> queuesAwaitingAdmission = new LinkedHashSet<>();
  private final Set<WriteQueue> queuesAwaitingLock = new LinkedHashSet<>();
  private final Set<WriteQueue> queuesAwaitingPermit = new LinkedHashSet<>();
  private final Set<WriteQueue> queuesAwaitingMerge = new LinkedHashSet<>();

  /** Keeps one fork from requests that may compute for minutes. */
  private final Semaphore unlimitedWorkPermits = new Semaphore(MAX_ADMITTED_COUNT - 1);

  LongWriteRunner(
      SessionContext context,
      KeyspaceForks forks,
      ValueStager stager,
      WriteScheduler scheduler,
      ProposalWindow window) {
    this.window = window;
    this.context = context;
    this.forks = forks;
    this.stager = stager;
    this.scheduler = scheduler;
  }

  boolean isAdmitted(WriteQueue queue) {
    return !admittedWrites.isEmpty() && admittedWrites.containsKey(queue);
  }

  /** Makes {@code queue} wait if another has locked its slot, and returns whether it did. */
  boolean suspendIfLocked(WriteQueue queue) {
    if (admittedWrites.isEmpty() || queue.getFirstRequest().isLoopTask()) {
      return false;
    }
    LongWrite own = admittedWrites.get(queue);
    // The sweeper may have started an attempt despite a lock, so two holders can share a slot.
    if (own != null && own.isRepeating()) {
      return false;
    }
    int slot = queue.getFirstRequest().getSlot();
    for (LongWrite other : admittedWrites.values()) {
      boolean sharesSlot =
          own != null
              ? own.slots.intersects(other.slots)
              : slot == Request.NO_SLOT || other.valueSlots.get(slot);
      // Two first attempts must not wait for each other's locks.
      if (sharesSlot
          && ((own != null && own.holdsLock()) ? other.isRepeating() : other.holdsLock())) {
        return waitForLock(queue);
      }
    }
    return false;
  }

  /** Returns whether the repeat of a transaction needs the set of keys to stay unchanged. */
  boolean isKeySetLocked() {
    return !admittedWrites.isEmpty()
        && admittedWrites.values().stream().anyMatch(write -> write.keySetLockTimer != null);
  }

  /** Returns false if {@code queue} was already waiting. */
  boolean waitForLock(WriteQueue queue) {
    queue.getFirstRequest().getPosition().markLong();
    return queuesAwaitingLock.add(queue);
  }

  void cancelLockWait(WriteQueue queue) {
    if (queuesAwaitingLock.remove(queue)) {
      scheduler.resumeQueue(queue);
    }
  }

  /** Resumes {@code queue} once its first request is admitted. */
  void addRequest(WriteQueue queue) {
    if (admittedWrites.size() < MAX_ADMITTED_COUNT
        || stager.isOwner(queue)
        || queue.listener == null) {
      admittedWrites.put(queue, new LongWrite(queue, unlimitedWorkPermits));
      scheduler.resumeQueue(queue);
    } else {
      queuesAwaitingAdmission.add(queue);
    }
  }

  /**
   * Takes the next step of an admitted request. Returns true if it has its reply and its effects
   * are in the open entry; otherwise its queue is resumed later. After a miss it may be repeated.
   */
  boolean advanceRequest(WriteQueue queue, Proposal proposal) {
    LongWrite write = requireNonNull(admittedWrites.get(queue));
    KeyspaceFork fork = write.fork;
    if (fork == null) {
      startAttempt(write, proposal);
      return false;
    }
    // Its connection may have answered it meanwhile, as it does when the process shuts down.
    Reply refusal = queue.getFirstRequest().getPosition().findEarlierRefusal();
    if (refusal == null && !write.isAborted()) {
      // A refusal has no effects, and has stopped the connection's later writes, so it is final.
      if (queue.getFirstRequest().isRefused()) {
        return true;
      }
      // A deferred request has released its reply memory. Another attempt would fail earlier, and
      // lower the size that the retry reserves.
      boolean skipsStaging = write.hasStagedResults || queue.getFirstRequest().isDeferred();
      List<LargeValue> values = skipsStaging ? List.of() : fork.listValuesToStage();
      if (!values.isEmpty()) {
        // The next attempt finds these values in the log, and so has only small effects.
        stager.addValues(queue, values);
        write.hasStagedResults = true;
        endAttempt(write);
        return false;
      }
      if (!write.hasWaitedForClock && write.leadMillis > 0 && forks.isAheadOfClock(fork)) {
        write.isWaitingForClock = true;
        return false;
      }
      if (!fork.needsMerge()) {
        return true;
      }
      // A fork that ran ahead of the clock can be merged only by this entry.
      if (write.leadMillis == 0 && !window.hasMergeCapacity(proposal)) {
        queuesAwaitingMerge.add(queue);
        return false;
      }
      if (forks.tryMergeFork(fork)) {
        proposal.hasMerge = true;
        proposal.addApplyAction(this::resumeMerges);
        queue.getFirstRequest().addToKeyCounts(fork.getMissedKeyCount() - write.addedKeyCount);
        write.addedKeyCount = fork.getMissedKeyCount();
        return true;
      }
      if (write.conflictCount < MAX_CONFLICT_COUNT) {
        if (write.conflictCount > 0) {
          write.leadMillis =
              Math.clamp(forks.computeLeadMillis(fork), write.leadMillis, MAX_LEAD_MILLIS);
        }
        repeatAttempt(write);
        return false;
      }
    }
    if (refusal == null && write.hasEndedAtConflict() && !queue.getFirstRequest().isAbandoned()) {
      repeatAttempt(write);
      return false;
    }
    if (refusal == null && write.isAborted() && tryWaitForPermit(queue)) {
      return false;
    }
    Reply error = write.isAborted() ? WriteResult.OVERLOAD_ERROR : CONFLICT_ERROR;
    queue.getFirstRequest().refuseExecution(requireNonNullElse(refusal, error));
    return true;
  }

  /**
   * Ends the wait of the earliest attempt whose time has come, or from which the clocks have moved
   * away, and returns it. The caller must advance or resume its queue.
   */
  @Nullable LongWrite takeDueWrite(AgreedTime time) {
    LongWrite due = null;
    long minRemainingMillis = Long.MAX_VALUE;
    for (LongWrite write : admittedWrites.values()) {
      if (write.isWaitingForClock) {
        long remainingMillis = requireNonNull(write.fork).getClockMillis() - time.reachedMillis();
        if ((remainingMillis <= 0 || remainingMillis > 2 * MAX_LEAD_MILLIS)
            && remainingMillis < minRemainingMillis) {
          due = write;
          minRemainingMillis = remainingMillis;
        }
      }
    }
    if (due != null) {
      due.isWaitingForClock = false;
      due.hasWaitedForClock = true;
    }
    return due;
  }

  private void resumeMerges() {
    queuesAwaitingMerge.forEach(scheduler::resumeQueue);
    queuesAwaitingMerge.clear();
  }

  /**
   * Drops the request's staged values, for which all other large values would wait. Its next
   * attempt has them staged again.
   */
  private boolean tryWaitForPermit(WriteQueue queue) {
    if (queue.getFirstRequest().isAbandoned()) {
      return false;
    }
    stager.endStaging(queue);
    removeRequest(queue);
    queue.hasWaitedForPermit = true;
    if (unlimitedWorkPermits.availablePermits() > 0) {
      addRequest(queue);
    } else {
      queuesAwaitingPermit.add(queue);
    }
    return true;
  }

  /**
   * Returns whether the finished first request of {@code queue} ran in a fork that was not merged.
   */
  boolean hasOnlyReadSnapshot(WriteQueue queue) {
    LongWrite write = admittedWrites.isEmpty() ? null : admittedWrites.get(queue);
    return write != null && write.fork != null && !write.isAborted() && !write.fork.needsMerge();
  }

  /** Forgets the first request of {@code queue}, which must not be on a worker. */
  void removeRequest(WriteQueue queue) {
    if (admittedWrites.isEmpty()) {
      return;
    }
    queuesAwaitingAdmission.remove(queue);
    queuesAwaitingLock.remove(queue);
    queuesAwaitingPermit.remove(queue);
    queuesAwaitingMerge.remove(queue);
    LongWrite write = admittedWrites.remove(queue);
    if (write != null) {
      endAttempt(write);
      if (write.releasePermit()) {
        queuesAwaitingAdmission.addAll(queuesAwaitingPermit);
        queuesAwaitingPermit.clear();
      }
    }
    while (admittedWrites.size() < MAX_ADMITTED_COUNT && !queuesAwaitingAdmission.isEmpty()) {
      addRequest(queuesAwaitingAdmission.removeFirst());
    }
  }

  /** Returns whether a worker has the request of {@code queue}, and if so makes it stop soon. */
  boolean cancelWorker(WriteQueue queue) {
    LongWrite write = admittedWrites.get(queue);
    if (write != null) {
      write.cancel();
    }
    return write != null && write.isOnWorker;
  }

  private void startAttempt(LongWrite write, Proposal proposal) {
    write.fork =
        forks.openFork(write.slots, write.estimateVersionCount(), stager.isOwner(write.queue));
    write.fork.limitConflicts(write.valueSlots, write.listsOtherKeys);
    write.fork.advanceClock(write.leadMillis);
    if (write.queue.getFirstRequest().getScope().otherSlots() == SlotScope.Access.COUNTS_KEYS) {
      write.fork.requireUnchangedOwnership();
    }
    if (write.listsOtherKeys && write.isRepeating()) {
      write.keySetLockTimer =
          context
              .writerLoop()
              .scheduleTask(
                  KEY_SET_LOCK_NANOS,
                  () -> {
                    write.keySetLockTimer = null;
                    resumeLockWaiters();
                  });
    }
    write.hasWaitedForClock = false;
    write.addedKeyCount = 0;
    proposal.isRequired = true;
    proposal.addApplyAction(() -> {
      write.isOnWorker = true;
      context.workers().executeTask(Workers.Pool.LONG_WRITES, () -> runWorker(write));
    });
  }

  private void runWorker(LongWrite write) {
    write.executeAttempt(context);
    context
        .writerLoop()
        .execute(() -> {
          // The merge takes time in proportion to the effects.
          context.writerLoop().expectLongTasks();
          write.isOnWorker = false;
          scheduler.resumeQueue(write.queue);
        });
  }

  private void repeatAttempt(LongWrite write) {
    write.usedVersionCount = requireNonNull(write.fork).getUsedVersionCount();
    endAttempt(write);
    write.conflictCount++;
    scheduler.resumeQueue(write.queue);
  }

  private void resumeLockWaiters() {
    queuesAwaitingLock.forEach(scheduler::resumeInTurn);
    queuesAwaitingLock.clear();
  }

  private void endAttempt(LongWrite write) {
    if (write.holdsLock()) {
      resumeLockWaiters();
    }
    if (write.keySetLockTimer != null) {
      write.keySetLockTimer.cancel();
      write.keySetLockTimer = null;
    }
    if (write.fork != null) {
      forks.closeFork(write.fork);
      write.fork = null;
    }
  }
}

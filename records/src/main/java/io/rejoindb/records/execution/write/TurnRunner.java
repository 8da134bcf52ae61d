package io.rejoindb.records.execution.write;

import io.rejoindb.commands.spec.DataGrowth;
import io.rejoindb.consensus.model.AgreedTime;
import io.rejoindb.records.execution.session.MeteredRows;
import io.rejoindb.records.execution.session.ServingPort;
import io.rejoindb.records.execution.session.SessionContext;
import io.rejoindb.records.execution.session.WorkLimitException;
import io.rejoindb.records.keyspace.KeySetLockedException;
import io.rejoindb.records.keyspace.KeyspaceWriter;
import io.rejoindb.records.request.Request;
import io.rejoindb.resp.Reply;
import io.rejoindb.store.CacheMissException;
import org.jspecify.annotations.Nullable;

/**
 * Gives a queue its turn: executes its requests into the open entry, until it has had its share or
 * a request has to wait. Such a request is rolled back, and passed to the part that ends its wait.
 */
final class TurnRunner {
  private static final long TURN_WORK_BYTES = 128 << 10;

  /** A request that misses this often is executed on a worker, which may wait for the disk. */
  private static final int MAX_MISS_COUNT = 4;

  final PermitWaits permitWaits;

  private final KeyspaceWriter keyspace;
  private final WriterRows rows;
  private final MeteredRows meter;
  private final WriteScheduler scheduler;
  private final ProposalWindow window;
  private final RowFetcher fetcher;
  private final ValueStager stager;
  private final LongWriteRunner longWrites;
  private final ServingPort port;
  private final long maxLoopWorkBytes;

  private enum Step {
    EXECUTED,
    FETCHING,
    SUSPENDED
  }

  TurnRunner(
      SessionContext context,
      WriterState state,
      WriteScheduler scheduler,
      ProposalWindow window,
      RowFetcher fetcher,
      ValueStager stager) {
    keyspace = state.keyspace();
    rows = state.rows();
    meter = state.meter();
    this.scheduler = scheduler;
    this.window = window;
    this.fetcher = fetcher;
    this.stager = stager;
    longWrites = new LongWriteRunner(context, keyspace.getForks(), stager, scheduler, window);
    permitWaits = new PermitWaits(context, keyspace, scheduler, stager, longWrites);
    port = context.port();
    maxLoopWorkBytes = context.options().maxLoopWorkBytes();
  }

  /** With {@code ignoresLocks}, a request on a locked slot runs, and causes a conflict. */
  void runTurn(WriteQueue queue, Proposal proposal, long nowNanos, boolean ignoresLocks) {
    runRequests(queue, proposal, nowNanos, ignoresLocks, TURN_WORK_BYTES);
  }

  /** See {@link LongWriteRunner#takeDueWrite}. */
  @Nullable LongWrite takeDueWrite(AgreedTime time) {
    return longWrites.takeDueWrite(time);
  }

  /** Runs only the first request of {@code queue}, which is not ready. */
  void runFirstRequest(WriteQueue queue, Proposal proposal, long nowNanos) {
    runRequests(queue, proposal, nowNanos, false, 0);
  }

  private void runRequests(
      WriteQueue queue, Proposal proposal, long nowNanos, boolean ignoresLocks, long maxWorkBytes) {
    long startBytes = meter.getWorkBytes();
    rows.setFetchedRows(fetcher.findRows(queue));
    Step step;
    do {
      step =
          !ignoresLocks && longWrites.suspendIfLocked(queue)
              ? Step.SUSPENDED
              : attemptRequest(queue, proposal, ignoresLocks);
      if (step == Step.EXECUTED) {
        queue.getFirstRequest().reportExecution(port, longWrites.hasOnlyReadSnapshot(queue));
        longWrites.removeRequest(queue);
        permitWaits.removeRequest(queue);
        proposal.addRequest(queue, queue.removeExecutedRequest(nowNanos));
      }
    } while (step == Step.EXECUTED
        && !queue.isEmpty()
        && window.canIssueVersions()
        && meter.getWorkBytes() - startBytes < maxWorkBytes);
    rows.setFetchedRows(null);

    long workBytes = meter.getWorkBytes() - startBytes;
    queue.unappliedWorkBytes += workBytes;
    proposal.addApplyAction(() -> scheduler.recordAppliedWork(queue, workBytes));
    if (step == Step.EXECUTED && scheduler.endTurn(queue)) {
      fetcher.endFetchIfUsed(queue);
    } else if (step != Step.FETCHING) {
      fetcher.endFetch(queue);
    }
  }

  /** Makes {@code queue} ready if it waits for the lock of a slot. */
  void cancelLockWait(WriteQueue queue) {
    longWrites.cancelLockWait(queue);
  }

  /** Returns whether the first request of {@code queue} is being staged, or has run in a fork. */
  boolean hasStarted(WriteQueue queue) {
    return stager.isOwner(queue) || longWrites.isAdmitted(queue) || queue.hasWaitedForPermit;
  }

  /**
   * Forgets the first request of {@code queue}. If a worker has it, resumes the queue soon instead.
   */
  boolean tryAbandonRequest(WriteQueue queue) {
    if (longWrites.cancelWorker(queue)) {
      return false;
    }
    fetcher.endFetch(queue);
    stager.cancelWait(queue);
    permitWaits.removeRequest(queue);
    longWrites.removeRequest(queue);
    return true;
  }

  private Step attemptRequest(WriteQueue queue, Proposal proposal, boolean ignoresLocks) {
    Request request = queue.getFirstRequest();
    if (!request.tryStartExecution()) {
      return Step.EXECUTED;
    }
    String shortage = port.findSpaceShortage();
    request.setSpaceShort(shortage != null);
    if (shortage != null
        && !hasStarted(queue)
        && request.listArguments().stream().anyMatch(DataGrowth::mayAddData)) {
      request.refuseExecution(
          Reply.error(
              "NOTAPPLIED the group is short of disk space, and executes only reads and deletions: "
                  + shortage));
      return Step.EXECUTED;
    }
    boolean isLong = longWrites.isAdmitted(queue);
    if (!request.getLargeValues().isEmpty() && !isLong && !stager.isOwner(queue)) {
      stager.addValues(queue, request.getLargeValues());
      return Step.SUSPENDED;
    }
    boolean canMoveToWorker = !isLong && !request.isLoopTask();
    keyspace
        .getForks()
        .setKeySetLocked(canMoveToWorker && !ignoresLocks && longWrites.isKeySetLocked());
    try {
      return tryExecute(queue, proposal, isLong, canMoveToWorker) ? Step.EXECUTED : Step.SUSPENDED;
    } catch (CacheMissException | WorkLimitException | KeySetLockedException abort) {
      keyspace.rollBackRequest();
      if (abort instanceof KeySetLockedException) {
        longWrites.waitForLock(queue);
        return Step.SUSPENDED;
      }
      if (abort instanceof CacheMissException
          && ((++queue.missCount < MAX_MISS_COUNT && !queue.needsFork) || !canMoveToWorker)) {
        queue.canMoveToWorker = canMoveToWorker;
        fetcher.fetchRows(queue, rows.getMissedRead());
        return Step.FETCHING;
      }
      if (stager.isOwner(queue)) {
        // Only an execution deletes its staged values.
        request.getPosition().markLong();
      } else if (!request.tryStartLongExecution()) {
        return Step.EXECUTED;
      }
      longWrites.addRequest(queue);
      return Step.SUSPENDED;
    } finally {
      keyspace.getForks().setKeySetLocked(false);
    }
  }

  private boolean tryExecute(
      WriteQueue queue, Proposal proposal, boolean isLong, boolean isLimited) {
    if (isLong) {
      keyspace.beginRequest(null);
      if (!longWrites.advanceRequest(queue, proposal)) {
        return false;
      }
    } else {
      keyspace.getRemoteRows().setRefusesRowsOfLaterStep(queue.shortensBatch);
      meter.limitWork(isLimited ? maxLoopWorkBytes : MeteredRows.NO_LIMIT);
      try {
        queue.getFirstRequest().execute(keyspace);
      } finally {
        meter.limitWork(MeteredRows.NO_LIMIT);
      }
    }
    if (!permitWaits.tryFinishRequest(queue)) {
      return false;
    }
    stager.endStaging(queue);
    return true;
  }
}

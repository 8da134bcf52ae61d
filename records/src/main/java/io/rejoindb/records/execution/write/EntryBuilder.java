package io.rejoindb.records.execution.write;

import static java.util.Objects.requireNonNull;

import io.rejoindb.consensus.model.AgreedTime;
import io.rejoindb.records.execution.session.SessionContext;
import io.rejoindb.records.keyspace.KeyspaceWriter;
import io.rejoindb.records.request.ExecutionListener;
import io.rejoindb.store.RowReader;
import io.rejoindb.store.state.GroupState;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Fills one log entry at a time with the turns of the ready queues and a staged chunk. */
final class EntryBuilder {
  /**
   * Bounds a pass in time, and keeps most payloads short of what G1 treats as a humongous object.
   */
  private static final long MAX_ENTRY_WORK_BYTES = 512 << 10;

  final ProposalWindow window;
  final TurnRunner turns;
  final ExpirySweeper sweeper;
  final FormatMigrator migrator;

  private final WriterState state;
  private final WriteScheduler scheduler;
  private final RowFetcher fetcher;
  private final ValueStager stager;
  private final ExecutionListener listener;
  private long lastEntryMillis;
  private @Nullable Proposal openProposal;

  EntryBuilder(
      SessionContext context, WriterState state, WriteScheduler scheduler, ProposalWindow window) {
    this.state = state;
    this.scheduler = scheduler;
    this.window = window;
    listener = context.port();
    fetcher = new RowFetcher(context, state.keyspace().getForks(), window, scheduler);
    stager = new ValueStager(state.keyspace());
    turns = new TurnRunner(context, state, scheduler, window, fetcher, stager);
    sweeper = new ExpirySweeper(state.keyspace(), scheduler, window);
    migrator = new FormatMigrator(state.keyspace(), scheduler, context.writerLoop().getNanos());
    lastEntryMillis = TimeUnit.NANOSECONDS.toMillis(context.writerLoop().getNanos());
  }

  Proposal getOpenProposal() {
    return requireNonNull(openProposal, "no entry is open");
  }

  void releaseAppliedEntries() {
    window.collectAppliedEntries();
    window.releaseChanges(fetcher.getReleasableEntryCount());
  }

  /**
   * Builds an entry, and proposes it unless it is empty. Returns whether more work is ready.
   *
   * @param groupState the format and settings that the entry starts, or null to keep them
   */
  boolean buildEntry(
      RowReader storedRows, AgreedTime time, long nowNanos, @Nullable GroupState groupState) {
    KeyspaceWriter keyspace = state.keyspace();
    Proposal proposal = new Proposal();
    long elapsedMillis = TimeUnit.NANOSECONDS.toMillis(nowNanos) - lastEntryMillis;
    lastEntryMillis += elapsedMillis;
    openProposal = proposal;
    state.rows().setStoredRows(storedRows);
    try {
      if (groupState != null) {
        keyspace.getGroupState().updateGroupState(groupState);
      }
      LongWrite dueWrite = turns.takeDueWrite(time);
      boolean canRunCommands =
          keyspace
              .getEntries()
              .beginEntry(dueWrite == null ? time : dueWrite.limitTime(time), elapsedMillis);
      listener.onEntryStarted(keyspace.getLoggedClockMillis(), keyspace::getOwnership);
      sweeper.startSweepIfDue(time, nowNanos);
      migrator.startStepIfDue(nowNanos);
      boolean hasMoreWork;
      if (dueWrite != null) {
        runOnlyMerge(dueWrite.queue, canRunCommands, proposal, nowNanos);
        hasMoreWork = true;
      } else {
        hasMoreWork =
            canRunCommands ? runTurns(proposal, nowNanos) : runOnlySweeper(proposal, nowNanos);
      }
      window.proposeEntry(proposal);
      return hasMoreWork && window.canIssueVersions();
    } catch (RuntimeException | Error failure) {
      if (proposal.sizeBytes == 0) {
        proposal.reportResult(WriteResult.NOT_LEADER);
      }
      throw failure;
    } finally {
      openProposal = null;
      state.rows().setStoredRows(null);
    }
  }

  private boolean runTurns(Proposal proposal, long nowNanos) {
    if (window.throttle.checkExhausted(nowNanos)) {
      return runOnlyTasks(proposal, nowNanos);
    }
    long endBytes = state.meter().getWorkBytes() + MAX_ENTRY_WORK_BYTES;
    while (scheduler.hasReadyQueue()
        && window.canIssueVersions()
        && state.meter().getWorkBytes() < endBytes) {
      turns.runTurn(scheduler.beginTurn(), proposal, nowNanos, false);
    }
    // With a backlog of small requests, entries are slow to commit and the window would starve it.
    if (stager.hasChunk()
        && window.canIssueVersions()
        && (stager.isWindowOpen() || scheduler.hasReadyQueue())) {
      WriteQueue stagedQueue = stager.stageChunk(proposal);
      if (stagedQueue != null) {
        turns.runTurn(stagedQueue, proposal, nowNanos, false);
      }
    }
    return scheduler.hasReadyQueue() || (stager.hasChunk() && stager.isWindowOpen());
  }

  /** The entry has the time of a fork, which is too early for a request that has arrived since. */
  private void runOnlyMerge(
      WriteQueue queue, boolean canRunCommands, Proposal proposal, long nowNanos) {
    if (canRunCommands) {
      turns.runFirstRequest(queue, proposal, nowNanos);
    } else {
      scheduler.resumeQueue(queue);
    }
  }

  /** Imports must not wait, or two groups that export to each other would block each other. */
  private boolean runOnlyTasks(Proposal proposal, long nowNanos) {
    boolean hasRunTurn = false;
    for (WriteQueue queue : scheduler.listTaskQueues()) {
      if (window.canIssueVersions() && scheduler.tryBeginTurn(queue)) {
        turns.runTurn(queue, proposal, nowNanos, false);
        hasRunTurn = true;
      }
    }
    return hasRunTurn;
  }

  /** The holder of a lock cannot run either, so the sweeper must not wait for it. */
  private boolean runOnlySweeper(Proposal proposal, long nowNanos) {
    turns.cancelLockWait(sweeper.queue);
    boolean isReady = window.canIssueVersions() && scheduler.tryBeginTurn(sweeper.queue);
    if (isReady) {
      turns.runTurn(sweeper.queue, proposal, nowNanos, true);
    }
    return isReady;
  }
}

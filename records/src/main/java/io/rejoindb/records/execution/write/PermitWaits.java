package io.rejoindb.records.execution.write;

import static java.util.Objects.requireNonNull;

import io.rejoindb.platform.concurrent.TaskLoop;
import io.rejoindb.records.execution.session.MeteredRows;
import io.rejoindb.records.execution.session.SessionContext;
import io.rejoindb.records.execution.session.WorkLimitException;
import io.rejoindb.records.execution.session.Workers;
import io.rejoindb.records.keyspace.KeyspaceFork;
import io.rejoindb.records.keyspace.KeyspaceWriter;
import io.rejoindb.records.keyspace.RemoteRowChanges;
import io.rejoindb.records.request.Request;
import io.rejoindb.resp.Reply;
import io.rejoindb.store.RowKey;
import io.rejoindb.store.RowReader;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a request out of the log until it has the {@link RowPermits} for its remote rows. Every
 * request passes here after its execution, so no command can bypass a partitioned index.
 */
final class PermitWaits {
  /** A router retries the request, and meanwhile its other clients do not wait behind it. */
  private static final long SHARED_TIMEOUT_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

  /** A request that has waited this long gives up its staged values, for which all others wait. */
  private static final long MAX_STAGED_WAIT_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

  /** The same for its fork, of which there are several, and which is costly to repeat. */
  private static final long MAX_FORKED_WAIT_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

  private static final int MAX_LOOKAHEAD_COUNT = 512;
  private static final long MAX_LOOKAHEAD_WORK_BYTES = 2 << 20;

  private static final Reply TIMEOUT_ERROR =
      Reply.error(
          "NOTAPPLIED the row of a partitioned index was not stored in time: its group is unavailable, or the indexed value differs in each attempt");

  private final SessionContext context;
  private final TaskLoop loop;
  private final KeyspaceWriter keyspace;
  private final WriteScheduler scheduler;
  private final ValueStager stager;
  private final LongWriteRunner longWrites;

  /** Ends the wait before the executor would report an overload. */
  private final long directTimeoutNanos;

  private final Map<WriteQueue, Wait> waits = new HashMap<>();
  private @Nullable RowPermits permits;

  /** The waits of one request, which may need other rows in each attempt. */
  private static final class Wait {
    long startNanos;

    /** The hash code of the rows of the previous attempt, if there was one. */
    @Nullable Integer rowsHash;

    /** Whether the request was moved to a fork, because its rows differ in each attempt. */
    boolean wasMovedToFork;

    List<RowKey> rows = List.of();

    /** Is set while the queue is suspended. */
    TaskLoop.@Nullable ScheduledTask timer;

    Wait(long startNanos) {
      this.startNanos = startNanos;
    }
  }

  PermitWaits(
      SessionContext context,
      KeyspaceWriter keyspace,
      WriteScheduler scheduler,
      ValueStager stager,
      LongWriteRunner longWrites) {
    this.stager = stager;
    this.longWrites = longWrites;
    this.context = context;
    this.keyspace = keyspace;
    this.scheduler = scheduler;
    loop = context.writerLoop();
    directTimeoutNanos = context.options().maxQueueDelay().toNanos() * 9 / 10;
  }

  void setPermits(RowPermits sessionPermits) {
    permits = sessionPermits;
  }

  /**
   * Accepts or refuses the first request of {@code queue}, which has just been executed. Returns
   * false if it has been rolled back instead, and its queue is resumed later.
   */
  boolean tryFinishRequest(WriteQueue queue) {
    RemoteRowChanges changes = keyspace.getRemoteRows();
    if (changes.isEmpty()) {
      return true;
    }
    RowPermits.PendingPermit pending = getPermits().requestPermits(changes.getRequiredRows());
    if (pending == null) {
      getPermits().recordChanges(changes);
      return true;
    }

    long nowNanos = loop.getNanos();
    Wait wait = waits.computeIfAbsent(queue, _ -> new Wait(nowNanos));
    List<RowKey> rows = List.copyOf(changes.getRequiredRows());
    boolean canShortenBatch = changes.hasRowsOfLaterStep();
    keyspace.rollBackRequest();
    if (tryMoveToFork(queue, wait, rows)) {
      return false;
    }
    long pendingNanos = nowNanos - pending.getWaitStartNanos();
    long remainingNanos =
        queue.getFirstRequest().getPosition().isShared()
            ? SHARED_TIMEOUT_NANOS - Math.max(nowNanos - wait.startNanos, pendingNanos)
            : directTimeoutNanos - (nowNanos - wait.startNanos);
    if (remainingNanos <= 0 && canShortenBatch) {
      queue.shortensBatch = true;
      longWrites.removeRequest(queue);
      scheduler.resumeInTurn(queue);
      return false;
    }
    if (remainingNanos <= 0) {
      queue.getFirstRequest().refuseExecution(TIMEOUT_ERROR);
      return true;
    }
    remainingNanos = Math.min(remainingNanos, releaseResourcesIfDue(queue, pendingNanos));
    wait.rows = rows;
    wait.timer = loop.scheduleTask(remainingNanos, () -> resumeQueue(queue, wait));
    awaitPermit(queue, wait, pending);
    lookAhead(queue);
    return false;
  }

  /**
   * Moves a request whose {@code rows} differ from those of its last attempt, as with a tag from
   * the time, to a fork. That is executed once, and only its merge waits.
   */
  private boolean tryMoveToFork(WriteQueue queue, Wait wait, List<RowKey> rows) {
    boolean hasOtherRows = wait.rowsHash != null && wait.rowsHash != rows.hashCode();
    wait.rowsHash = rows.hashCode();
    if (!hasOtherRows
        || wait.wasMovedToFork
        || queue.shortensBatch
        || longWrites.isAdmitted(queue)
        || queue.getFirstRequest().isLoopTask()) {
      return false;
    }
    wait.wasMovedToFork = true;
    wait.startNanos = loop.getNanos();
    longWrites.addRequest(queue);
    return true;
  }

  /**
   * Takes the staged values and the fork from a request that has waited for too long; its next
   * attempt gets them again. Otherwise returns the time until that is due. It may miss the cache.
   */
  private long releaseResourcesIfDue(WriteQueue queue, long pendingNanos) {
    long maxNanos =
        stager.isOwner(queue)
            ? MAX_STAGED_WAIT_NANOS
            : longWrites.isAdmitted(queue) ? MAX_FORKED_WAIT_NANOS : 0;
    if (pendingNanos < maxNanos) {
      return maxNanos - pendingNanos;
    }
    if (maxNanos > 0) {
      stager.endStaging(queue);
      longWrites.removeRequest(queue);
      queue.hasWaitedForPermit = true;
    }
    return Long.MAX_VALUE;
  }

  /** Forgets the first request of {@code queue}. If that waits, the queue is not resumed. */
  void removeRequest(WriteQueue queue) {
    Wait wait = waits.isEmpty() ? null : waits.remove(queue);
    if (wait != null) {
      cancelTimer(wait);
    }
  }

  /**
   * Finds the rows of the requests behind a waiting one by dry runs, and requests their permits.
   * Without that, a pipeline would advance by one write for each commit of another group.
   */
  void lookAhead(WriteQueue queue) {
    if (waits.isEmpty() || !waits.containsKey(queue) || queue.isLookingAhead) {
      return;
    }
    List<Request> requests = queue.listFirstRequests(MAX_LOOKAHEAD_COUNT);
    int startIndex = Math.clamp(queue.lookaheadEndCount - queue.executedCount, 1, requests.size());
    if (startIndex == requests.size()) {
      return;
    }

    long firstCount = queue.executedCount + startIndex;
    List<Consumer<KeyspaceWriter>> dryRuns =
        requests.stream().skip(startIndex).map(Request::createDryRun).toList();
    KeyspaceFork fork = keyspace.getForks().createDryRun();
    queue.isLookingAhead = true;
    Runnable task =
        () -> {
          List<List<RowKey>> rowsByRequest = new ArrayList<>();
          if (context.tryReadSnapshot(rows -> runDryRuns(fork, rows, dryRuns, rowsByRequest))) {
            loop.execute(() -> {
              rowsByRequest.forEach(getPermits()::prefetchPermits);
              queue.isLookingAhead = false;
              queue.lookaheadEndCount = firstCount + rowsByRequest.size();
              lookAhead(queue);
            });
          }
        };
    context.workers().executeTask(Workers.Pool.SHORT_READS, task);
  }

  private static void runDryRuns(
      KeyspaceFork fork,
      RowReader snapshot,
      List<Consumer<KeyspaceWriter>> dryRuns,
      List<List<RowKey>> rowsByRequest) {
    try {
      KeyspaceWriter writer =
          fork.openWriter(new MeteredRows(snapshot).limitWork(MAX_LOOKAHEAD_WORK_BYTES));
      for (Consumer<KeyspaceWriter> dryRun : dryRuns) {
        dryRun.accept(writer);
        rowsByRequest.add(List.copyOf(writer.getRemoteRows().getRequiredRows()));
      }
    } catch (WorkLimitException _) {
      // This request finds its rows when it is executed.
      rowsByRequest.add(List.of());
    }
  }

  private void awaitPermit(WriteQueue queue, Wait wait, RowPermits.PendingPermit pending) {
    TaskLoop.ScheduledTask timer = requireNonNull(wait.timer);
    pending.addListener(() -> {
      if (timer.equals(wait.timer)) {
        RowPermits.PendingPermit next = getPermits().requestPermits(wait.rows);
        if (next == null) {
          resumeQueue(queue, wait);
        } else {
          awaitPermit(queue, wait, next);
        }
      }
    });
  }

  private void resumeQueue(WriteQueue queue, Wait wait) {
    cancelTimer(wait);
    scheduler.resumeInTurn(queue);
  }

  private static void cancelTimer(Wait wait) {
    if (wait.timer != null) {
      wait.timer.cancel();
      wait.timer = null;
      wait.rows = List.of();
    }
  }

  private RowPermits getPermits() {
    return requireNonNull(permits, "the session has no link to other groups");
  }
}

package io.rejoindb.records.execution.read;

import io.rejoindb.platform.concurrent.TaskLoop;
import io.rejoindb.records.execution.session.MeteredRows;
import io.rejoindb.records.execution.session.SessionContext;
import io.rejoindb.records.execution.session.WorkLimitException;
import io.rejoindb.records.execution.session.Workers;
import io.rejoindb.records.keyspace.KeyspaceReader;
import io.rejoindb.records.keyspace.ReadTime;
import io.rejoindb.records.keyspace.UnloggedExpiryException;
import io.rejoindb.records.request.Request;
import io.rejoindb.store.RowReader;
import io.rejoindb.store.state.RowView;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One turn of a connection's reads on workers. If the reads are slow, as they are when they scan or
 * wait for the disk, further workers join. All see one snapshot, so the order of execution cannot
 * be observed. No worker waits for another: the last one to finish reports the result.
 */
public final class SnapshotReads {
  private static final long TURN_WORK_BYTES = 2 << 20;

  /** A read that does more work starts again in {@link Workers.Pool#LONG_READS}. */
  private static final long MAX_SHORT_WORK_BYTES = 4 << 20;

  private static final int MAX_TASK_COUNT = 8;

  /** Waking a thread costs about as much as a read of this duration. */
  private static final long SLOW_READ_NANOS = TimeUnit.MICROSECONDS.toNanos(25);

  private final SessionContext context;
  private final TaskLoop loop;
  private final List<Request> requests;
  private final ReadTime time;
  private final Workers.Pool pool;
  private final Consumer<ReadTurn> onFinished;

  // The monitor guards the fields below.
  private long workBytes;
  private int startedCount;
  private int taskCount = 1;

  /** The end of the requests, or the index of the first one whose reply cannot be used. */
  private int endIndex;

  private ReadTurn.NextStep nextStep = ReadTurn.NextStep.LOOP;

  /** {@code requests} must not change until {@code onFinished} runs, on {@code loop}. */
  public SnapshotReads(
      SessionContext context,
      TaskLoop loop,
      List<Request> requests,
      ReadTime time,
      Workers.Pool pool,
      Consumer<ReadTurn> onFinished) {
    this.context = context;
    this.loop = loop;
    this.requests = requests;
    this.time = time;
    this.pool = pool;
    this.onFinished = onFinished;
    endIndex = pool == Workers.Pool.LONG_READS ? 1 : requests.size();
  }

  public void start() {
    context
        .workers()
        .executeTask(
            pool,
            () -> {
              RowView snapshot = context.store().tryOpenSnapshot();
              if (snapshot == null) {
                reportResult(new ReadTurn(0, ReadTurn.NextStep.REJECTION));
              } else {
                executeRequests(snapshot);
              }
            });
  }

  private void executeRequests(RowView snapshot) {
    long slowNanos = loop.getNanos() + SLOW_READ_NANOS;
    for (int index = claimIndex(0); index >= 0; ) {
      index = claimIndex(executeRequest(index, snapshot));
      slowNanos += SLOW_READ_NANOS;
      if (index >= 0 && loop.getNanos() - slowNanos > 0 && tryAddTask()) {
        context.workers().executeTask(pool, () -> executeRequests(snapshot));
        slowNanos = loop.getNanos();
      }
    }
    ReadTurn result = endTask();
    if (result != null) {
      snapshot.close();
      reportResult(result);
    }
  }

  /** Returns the work that it took. */
  private long executeRequest(int index, RowReader snapshot) {
    Request request = requests.get(index);
    boolean isLong = pool == Workers.Pool.LONG_READS;
    MeteredRows rows =
        isLong
            ? new MeteredRows(snapshot, _ -> context.store().isClosing() || request.isAbandoned())
            : new MeteredRows(snapshot).limitWork(MAX_SHORT_WORK_BYTES);
    try {
      request.execute(new KeyspaceReader(rows, time, context.ownershipCache()));
      if (request.isDeferred()) {
        // It will see a later state, so the replies after it must not be kept.
        stopAt(index + 1, ReadTurn.NextStep.LOOP);
      }
    } catch (WorkLimitException _) {
      stopAt(index, isLong ? ReadTurn.NextStep.REJECTION : ReadTurn.NextStep.LONG_WORKER);
    } catch (UnloggedExpiryException _) {
      stopAt(index, ReadTurn.NextStep.CLOCK_ENTRY);
    } catch (RuntimeException | Error failure) {
      stopAt(index, ReadTurn.NextStep.REJECTION);
      context.failureHandler().accept(failure);
    }
    return rows.getWorkBytes();
  }

  private void reportResult(ReadTurn result) {
    loop.execute(() -> onFinished.accept(result));
  }

  /** Returns the index of the next request to execute, or -1 at the end of the turn. */
  private synchronized int claimIndex(long finishedWorkBytes) {
    workBytes += finishedWorkBytes;
    return startedCount < endIndex && workBytes < TURN_WORK_BYTES ? startedCount++ : -1;
  }

  private synchronized boolean tryAddTask() {
    boolean isUseful = taskCount < Math.min(MAX_TASK_COUNT, endIndex - startedCount);
    taskCount += isUseful ? 1 : 0;
    return isUseful;
  }

  private synchronized void stopAt(int index, ReadTurn.NextStep step) {
    if (index < endIndex) {
      endIndex = index;
      nextStep = step;
    }
  }

  private synchronized @Nullable ReadTurn endTask() {
    return --taskCount > 0 ? null : new ReadTurn(Math.min(startedCount, endIndex), nextStep);
  }
}

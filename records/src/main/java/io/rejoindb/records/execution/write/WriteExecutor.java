package io.rejoindb.records.execution.write;

import io.rejoindb.config.SlotOwnership;
import io.rejoindb.consensus.model.AgreedTime;
import io.rejoindb.platform.concurrent.EarliestTimer;
import io.rejoindb.platform.concurrent.TaskLoop;
import io.rejoindb.records.execution.session.SessionContext;
import io.rejoindb.records.execution.session.Workers;
import io.rejoindb.records.request.Request;
import io.rejoindb.store.RowReader;
import io.rejoindb.store.state.GroupState;
import io.rejoindb.store.state.RowView;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Turns write requests into log entries during one serving session. Every event leads to a pass on
 * its loop, which builds at most one entry and never blocks.
 *
 * <p>Each request runs against the store and the effects of all earlier ones, committed or not.
 * That is safe because a reply is released only when its entry commits, and because no entry of a
 * session is applied unless all earlier ones are.
 */
public final class WriteExecutor {
  private static final long CLOCK_RETRY_NANOS = TimeUnit.MILLISECONDS.toNanos(1);
  private static final int OVERDUE_CHECKS_PER_DELAY = 20;

  private final SessionContext context;
  private final TaskLoop loop;
  private final WriteScheduler scheduler = new WriteScheduler(this::requestPass);
  private final Runnable passTask = this::runPass;
  private final EarliestTimer timer;
  private final Consumer<WriterHandle> writerListener;
  private volatile boolean isStopped;
  private volatile @Nullable WriterHandle handle;

  /** Null until the store has reached the start of the session and its state has been read. */
  private @Nullable EntryBuilder builder;

  private @Nullable GroupState requestedGroupState;
  private boolean isPassRequested;

  /** Whether the last pass left work that a commit or an apply may unblock. */
  private boolean isWaitingForEntries;

  private long overdueCheckNanos;

  public WriteExecutor(SessionContext context, Consumer<WriterHandle> writerListener) {
    this.writerListener = writerListener;
    this.context = context;
    loop = context.writerLoop();
    timer = new EarliestTimer(loop, this::requestPass);
    overdueCheckNanos = loop.getNanos();
  }

  // Any thread may call the next five methods.

  /** Returns the ownership after all executed requests, or null until the state has been read. */
  public @Nullable SlotOwnership findOwnership() {
    WriterHandle current = handle;
    return current == null ? null : current.findOwnership();
  }

  public void start() {
    context
        .applySignal()
        .subscribe(
            context.session().startIndex(),
            () -> context.workers().executeTask(Workers.Pool.SHORT_READS, this::loadState));
  }

  public void submitRequests(WriteQueue queue, List<Request> requests) {
    loop.execute(() -> {
      scheduler.addRequests(queue, requests, loop.getNanos());
      if (builder != null) {
        builder.turns.permitWaits.lookAhead(queue);
      }
    });
  }

  /** Makes the next entry change the group's format and settings. */
  public void requestGroupState(GroupState state) {
    loop.execute(() -> {
      requestedGroupState = state;
      requestPass();
    });
  }

  /** Refuses all requests that have not been proposed. Does not wait. */
  public void stop() {
    isStopped = true;
    loop.execute(this::requestPass);
  }

  private void loadState() {
    Consumer<RowReader> load =
        snapshot -> {
          WriterState state = WriterState.load(context, snapshot);
          loop.execute(() -> startBuilder(state));
        };
    if (!isStopped && !context.tryReadSnapshot(load)) {
      stop();
    }
  }

  private void startBuilder(WriterState state) {
    ProposalWindow window = new ProposalWindow(context, state, this::onEntryProgress, this::stop);
    builder = new EntryBuilder(context, state, scheduler, window);
    if (!isStopped) {
      WriterHandle started = new WriterHandle(context, state.keyspace(), scheduler, builder);
      writerListener.accept(started);
      started.publishOwnership();
      handle = started;
      context.committed().setInitialOwnership(state.keyspace().getOwnership());
    }
    requestPass();
  }

  private void onEntryProgress() {
    if (isWaitingForEntries) {
      requestPass();
    }
  }

  private void requestPass() {
    if (!isPassRequested) {
      isPassRequested = true;
      loop.execute(passTask);
    }
  }

  private void runPass() {
    isPassRequested = false;
    if (isStopped) {
      timer.cancel();
      scheduler.listNonEmptyQueues().forEach(this::refuseAtSessionEnd);
      WriterHandle current = handle;
      if (current != null) {
        current.close();
      }
      return;
    }
    try {
      long nowNanos = loop.getNanos();
      if (builder != null) {
        advanceLog(builder, nowNanos);
      }
      if (scheduler.hasRequests()) {
        refuseOverdueBatches(nowNanos);
      }
    } catch (RuntimeException | Error failure) {
      context.failureHandler().accept(failure);
      stop();
    }
  }

  private void advanceLog(EntryBuilder entries, long nowNanos) {
    entries.releaseAppliedEntries();
    isWaitingForEntries = !entries.window.hasCapacity();
    if (!isWaitingForEntries) {
      // Read after the requests of this pass have arrived, so that no time to live starts earlier.
      AgreedTime time = context.options().clock().findTime();
      if (time == null) {
        timer.expireBy(nowNanos + CLOCK_RETRY_NANOS);
        return;
      }
      buildEntry(entries, time, nowNanos);
      isWaitingForEntries = scheduler.hasRequests() || entries.sweeper.isSweeping();
      if (entries.migrator.isMigrating()) {
        timer.expireBy(nowNanos + FormatMigrator.STEP_INTERVAL_NANOS);
      }
      if (!entries.sweeper.isSweeping()) {
        timer.expireBy(
            nowNanos + TimeUnit.MILLISECONDS.toNanos(entries.sweeper.getDelayMillis(time)));
      }
    }
    if (isWaitingForEntries && !isPassRequested) {
      entries.window.subscribeToNextApply();
    }
  }

  private void buildEntry(EntryBuilder entries, AgreedTime time, long nowNanos) {
    try (RowView storedRows = context.store().tryOpenResidentRows()) {
      if (storedRows == null) {
        stop();
      } else if (entries.buildEntry(storedRows, time, nowNanos, requestedGroupState)) {
        requestPass();
      }
      requestedGroupState = null;
    }
  }

  private void refuseOverdueBatches(long nowNanos) {
    if (nowNanos - overdueCheckNanos >= 0) {
      long maxDelayNanos = context.options().maxQueueDelay().toNanos();
      scheduler
          .listNonEmptyQueues()
          .forEach(queue -> refuseBatches(queue, nowNanos - maxDelayNanos));
      overdueCheckNanos = nowNanos + maxDelayNanos / OVERDUE_CHECKS_PER_DELAY;
    }
    timer.expireBy(overdueCheckNanos);
  }

  private void refuseBatches(WriteQueue queue, long cutoffNanos) {
    if (queue.listener == null) {
      return;
    }
    queue.refuseLaterBatches(cutoffNanos);
    boolean hasStarted = builder != null && builder.turns.hasStarted(queue);
    if (queue.waitStartNanos - cutoffNanos <= 0 && !hasStarted && tryAbandonRequest(queue)) {
      scheduler.refuseFirstBatch(queue, WriteResult.OVERLOADED);
    }
  }

  private void refuseAtSessionEnd(WriteQueue queue) {
    while (!queue.isEmpty() && tryAbandonRequest(queue)) {
      scheduler.refuseFirstBatch(queue, WriteResult.NOT_LEADER);
    }
  }

  private boolean tryAbandonRequest(WriteQueue queue) {
    return builder == null || builder.turns.tryAbandonRequest(queue);
  }
}

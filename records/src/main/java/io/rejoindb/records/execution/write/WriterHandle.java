package io.rejoindb.records.execution.write;

import io.rejoindb.config.SlotOwnership;
import io.rejoindb.consensus.model.LogIndex;
import io.rejoindb.consensus.port.EntryQuery;
import io.rejoindb.consensus.port.EntryQueryResult;
import io.rejoindb.consensus.port.ReadCallback;
import io.rejoindb.consensus.port.ServingSession;
import io.rejoindb.records.execution.session.SessionContext;
import io.rejoindb.records.execution.session.Workers;
import io.rejoindb.records.keyspace.KeyspaceWriter;
import io.rejoindb.records.request.InternalRequests;
import io.rejoindb.records.request.Request;
import io.rejoindb.store.RowReader;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Lets a protocol run tasks in the log order of one serving session. Its callbacks run on the write
 * executor's loop, and not after the session has ended. Only that loop may call it, except for
 * {@link #execute} and {@link #isClosed}.
 */
public final class WriterHandle {
  private final SessionContext context;
  private final KeyspaceWriter keyspace;
  private final WriteScheduler scheduler;
  private final EntryBuilder builder;
  private Runnable closeListener = () -> {};
  private volatile boolean isClosed;
  private volatile boolean areRequestsHeld;

  /** Omits the intermediate states of a task, in one of which a slot may have no owner. */
  private volatile @Nullable SlotOwnership publishedOwnership;

  WriterHandle(
      SessionContext context,
      KeyspaceWriter keyspace,
      WriteScheduler scheduler,
      EntryBuilder builder) {
    this.context = context;
    this.keyspace = keyspace;
    this.scheduler = scheduler;
    this.builder = builder;
  }

  /**
   * Tasks that take turns with the connections, ahead of their backlogs, and are never refused.
   * Each is atomic.
   */
  public final class TaskQueue {
    private final WriteQueue queue = new WriteQueue(null);

    private TaskQueue() {
      queue.hasPriority = true;
    }

    /** Adds a task that is rolled back and repeated if it misses the cache. */
    public void addTask(Consumer<KeyspaceWriter> task) {
      addRequests(List.of(InternalRequests.createLoopTask(() -> task.accept(keyspace))));
    }

    /** Adds tasks that change nothing but their argument, so that dry runs can find their rows. */
    public void addPrefetchedTasks(List<Consumer<KeyspaceWriter>> tasks) {
      addRequests(tasks.stream().map(InternalRequests::createPrefetchedTask).toList());
    }

    /** Adds a lookup, which deletes {@code key} if it has expired. */
    public void addLookup(byte[] key) {
      addRequests(List.of(InternalRequests.createLookup(key)));
    }

    private void addRequests(List<Request> requests) {
      if (!requests.isEmpty()) {
        scheduler.addRequests(queue, requests, getNanos());
      }
    }
  }

  public ServingSession getSession() {
    return context.session();
  }

  /** Returns the state after all executed requests. Only a task may read its rows. */
  public KeyspaceWriter getKeyspace() {
    return keyspace;
  }

  public long getNanos() {
    return context.writerLoop().getNanos();
  }

  public boolean isClosed() {
    return isClosed;
  }

  public void setCloseListener(Runnable listener) {
    closeListener = listener;
  }

  /** Must precede the first request that changes a partitioned index. */
  public void setRowPermits(RowPermits permits) {
    builder.turns.permitWaits.setPermits(permits);
  }

  /**
   * While that is set, the connections' requests are held, as they are before the writer starts.
   */
  public void setRequestsHeld(boolean areHeld) {
    areRequestsHeld = areHeld;
  }

  public boolean isShortOfSpace() {
    return context.port().findSpaceShortage() != null;
  }

  public TaskQueue openQueue() {
    return new TaskQueue();
  }

  public WriteThrottle.Credit createWriteCredit() {
    return builder.window.throttle.createCredit();
  }

  public void execute(Runnable task) {
    context.writerLoop().execute(() -> runCallback(task));
  }

  public void scheduleTask(long delayNanos, Runnable task) {
    context.writerLoop().scheduleTask(delayNanos, () -> runCallback(task));
  }

  /**
   * Proposes the entry of the calling task even if it is empty, and runs {@code action} after its
   * commit.
   */
  public void addCommitAction(Consumer<LogIndex> action) {
    publishOwnership();
    builder.getOpenProposal().addCommitAction(index -> runCallback(() -> action.accept(index)));
  }

  /** Runs {@code action} once no recovery can lose the entries that have committed so far. */
  public void syncCommitPosition(Runnable action) {
    context
        .port()
        .syncCommitPosition(
            context.session(),
            new ReadCallback() {
              @Override
              public void onConfirmed(LogIndex index) {
                execute(action);
              }

              @Override
              public void onRejected() {
                // The session has ended, and the next leader syncs again.
              }
            });
  }

  public void runAfterApply(LogIndex index, Runnable action) {
    context.applySignal().subscribe(index, () -> execute(action));
  }

  /**
   * Runs {@code reader} on a worker, with a snapshot that includes the entry at {@code minIndex}.
   */
  public <T> void readSnapshot(
      LogIndex minIndex, Function<RowReader, T> reader, Consumer<T> callback) {
    Runnable read =
        () -> {
          if (!context.applySignal().isClosed()) {
            var _ =
                context.tryReadSnapshot(snapshot -> {
                  T result = reader.apply(snapshot);
                  execute(() -> callback.accept(result));
                });
          }
        };
    context
        .applySignal()
        .subscribe(minIndex, () -> context.workers().executeTask(Workers.Pool.SHORT_READS, read));
  }

  public void queryEntries(EntryQuery query, Consumer<EntryQueryResult> callback) {
    context
        .port()
        .queryEntries(context.session(), query, result -> execute(() -> callback.accept(result)));
  }

  void publishOwnership() {
    publishedOwnership = keyspace.getOwnership();
  }

  /** Any thread may call it. */
  @Nullable SlotOwnership findOwnership() {
    return areRequestsHeld ? null : publishedOwnership;
  }

  void close() {
    isClosed = true;
    closeListener.run();
  }

  private void runCallback(Runnable callback) {
    try {
      if (!isClosed && !context.applySignal().isClosed()) {
        callback.run();
      }
    } catch (RuntimeException | Error failure) {
      context.failureHandler().accept(failure);
    }
  }

  /** Tells the core that the session's history needs no ballot, or has had one. */
  public void confirmHistory() {
    context.port().confirmHistory(context.session().history());
  }
}

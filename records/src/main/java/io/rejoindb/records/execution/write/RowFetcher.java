package io.rejoindb.records.execution.write;

import static java.util.Objects.requireNonNull;

import io.rejoindb.records.execution.session.MeteredRows;
import io.rejoindb.records.execution.session.SessionContext;
import io.rejoindb.records.execution.session.WorkLimitException;
import io.rejoindb.records.execution.session.Workers;
import io.rejoindb.records.keyspace.KeyspaceFork;
import io.rejoindb.records.keyspace.KeyspaceForks;
import io.rejoindb.records.keyspace.KeyspaceWriter;
import io.rejoindb.records.request.Request;
import io.rejoindb.store.RowKey;
import io.rejoindb.store.RowReader;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import java.util.concurrent.Semaphore;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Reads rows from the disk for queues whose first request has missed the cache.
 *
 * <p>Workers look up the first keys of the queue's next requests or, if another row missed, find
 * all their rows by a dry run. One fetch thus serves many requests. A fetched row stays correct for
 * as long as the overlay has every change since the fetch began.
 */
final class RowFetcher {
  /** With the limits below, this bounds the memory of fetched rows. */
  private static final int MAX_FETCH_COUNT = 16;

  private static final int MAX_LOOKAHEAD_COUNT = 512;
  private static final int MAX_TASKS_PER_FETCH = 8;
  private static final int REQUESTS_PER_TASK = 16;
  private static final long FIRST_TASK_WORK_BYTES = 1 << 20;
  private static final long LATER_TASK_WORK_BYTES = 256 << 10;
  private static final int MAX_TOKEN_READ_COUNT = 4;

  private final SessionContext context;
  private final KeyspaceForks forks;
  private final ProposalWindow window;
  private final WriteScheduler scheduler;
  private final Semaphore tokenReadPermits = new Semaphore(MAX_TOKEN_READ_COUNT);
  private final LargeTokenRows largeTokenRows = new LargeTokenRows();
  private final SequencedMap<WriteQueue, MissedRead> waitingReads = new LinkedHashMap<>();

  /** Oldest first. */
  private final SequencedMap<WriteQueue, Fetch> fetches = new LinkedHashMap<>();

  /** Includes the fetches that have been ended but whose tasks still run. */
  private int fetchCount;

  private static final class Fetch {
    final FetchedRows rows = new FetchedRows();
    final long appliedEntryCount;
    int runningTaskCount;
    boolean hasDryRuns;

    /** Whether the row that missed is too large for a fetch. */
    volatile boolean needsFork;

    /** The queue's {@link WriteQueue#executedCount} after the last request that it covers. */
    long endExecutedCount;

    Fetch(long appliedEntryCount) {
      this.appliedEntryCount = appliedEntryCount;
    }
  }

  RowFetcher(
      SessionContext context,
      KeyspaceForks forks,
      ProposalWindow window,
      WriteScheduler scheduler) {
    this.context = context;
    this.forks = forks;
    this.window = window;
    this.scheduler = scheduler;
  }

  /** Returns the number of entries whose changes no fetch needs in the overlay. */
  long getReleasableEntryCount() {
    return fetches.isEmpty()
        ? Long.MAX_VALUE
        : fetches.sequencedValues().getFirst().appliedEntryCount;
  }

  @Nullable FetchedRows findRows(WriteQueue queue) {
    Fetch fetch = fetches.get(queue);
    return fetch != null && window.hasChangesAfter(fetch.appliedEntryCount) ? fetch.rows : null;
  }

  /**
   * Fetches the rows of the next requests of {@code queue}, and then resumes it. The dry run does
   * not see unapplied changes and may take another path, so {@code missedRead} is made in any case.
   */
  void fetchRows(WriteQueue queue, MissedRead missedRead) {
    if (queue.missCount > 1
        && findRows(queue) != null
        && requireNonNull(fetches.get(queue)).hasDryRuns) {
      startFirstTask(queue, requireNonNull(fetches.get(queue)), missedRead, _ -> {});
    } else {
      endFetch(queue);
      // Connections keep their fetches while a throttle stops them. The task queues are few.
      if (queue.hasPriority) {
        startFetch(queue, missedRead);
      } else {
        waitingReads.put(queue, missedRead);
        startWaitingFetches();
      }
    }
  }

  /** Drops the rows of {@code queue} once the requests that they were fetched for have run. */
  void endFetchIfUsed(WriteQueue queue) {
    Fetch fetch = fetches.get(queue);
    if (fetch != null && queue.executedCount >= fetch.endExecutedCount) {
      endFetch(queue);
    }
  }

  /** Drops the rows of {@code queue}. If it waits for them, it is not resumed. */
  void endFetch(WriteQueue queue) {
    waitingReads.remove(queue);
    Fetch fetch = fetches.remove(queue);
    if (fetch != null && fetch.runningTaskCount == 0) {
      fetchCount--;
      startWaitingFetches();
    }
  }

  private void startWaitingFetches() {
    while (fetchCount < MAX_FETCH_COUNT && !waitingReads.isEmpty()) {
      var next = requireNonNull(waitingReads.pollFirstEntry());
      startFetch(next.getKey(), next.getValue());
    }
  }

  private void startFetch(WriteQueue queue, MissedRead missedRead) {
    // While requests miss at their first key, looking those keys up is enough, and much cheaper.
    boolean isFirstKeyMiss =
        missedRead instanceof MissedRead.Lookup(RowKey key)
            && key.equals(queue.getFirstRequest().findFirstRecordKey());
    List<Request> requests =
        queue.listFirstRequests(
            isFirstKeyMiss ? MAX_LOOKAHEAD_COUNT : MAX_TASKS_PER_FETCH * REQUESTS_PER_TASK);
    Fetch fetch = new Fetch(window.getAppliedCount());
    fetch.endExecutedCount = queue.executedCount + requests.size();
    fetch.hasDryRuns = !isFirstKeyMiss;
    fetches.put(queue, fetch);
    fetchCount++;
    List<Consumer<RowReader>> tasks =
        isFirstKeyMiss ? createLookupTasks(requests) : createDryRunTasks(requests);
    startFirstTask(queue, fetch, missedRead, tasks.isEmpty() ? _ -> {} : tasks.getFirst());
    tasks.stream()
        .skip(1)
        .forEach(reads ->
            startTask(
                queue,
                fetch,
                (rows, snapshot) -> recordReads(rows, snapshot, LATER_TASK_WORK_BYTES, reads)));
  }

  /**
   * Repeats {@code missedRead}, and then runs {@code laterReads}. A request that cannot move to a
   * fork gets the row that it missed whatever its size, or it would miss for ever.
   */
  private void startFirstTask(
      WriteQueue queue, Fetch fetch, MissedRead missedRead, Consumer<RowReader> laterReads) {
    long maxMissedBytes = queue.canMoveToWorker ? FIRST_TASK_WORK_BYTES : MeteredRows.NO_LIMIT;
    Consumer<RowReader> readAhead = missedRead::readAhead;
    startTask(
        queue,
        fetch,
        (rows, snapshot) -> {
          if (!recordReads(rows, snapshot, maxMissedBytes, missedRead::repeatRead)) {
            fetch.needsFork = true;
          } else {
            recordReads(rows, snapshot, FIRST_TASK_WORK_BYTES, readAhead.andThen(laterReads));
          }
        });
  }

  private List<Consumer<RowReader>> createLookupTasks(List<Request> requests) {
    RowReader cachedRows = context.store().getCachedRows();
    List<RowKey> keys = new ArrayList<>();
    for (Request request : requests.subList(1, requests.size())) {
      RowKey key = request.findFirstRecordKey();
      if (key != null) {
        keys.add(key);
      }
    }
    cachedRows.prefetchRows(keys);
    keys.removeIf(cachedRows::isInMemory);
    int keysPerTask = Math.max(REQUESTS_PER_TASK, Math.ceilDiv(keys.size(), MAX_TASKS_PER_FETCH));
    return keys.stream()
        .gather(Gatherers.windowFixed(keysPerTask))
        .<Consumer<RowReader>>map(part -> rows -> part.forEach(rows::getValue))
        .toList();
  }

  private List<Consumer<RowReader>> createDryRunTasks(List<Request> requests) {
    List<Consumer<KeyspaceWriter>> dryRuns = requests.stream().map(Request::createDryRun).toList();
    return IntStream.iterate(0, start -> start < dryRuns.size(), start -> start + REQUESTS_PER_TASK)
        .mapToObj(start -> createReads(dryRuns, start))
        .toList();
  }

  private Consumer<RowReader> createReads(List<Consumer<KeyspaceWriter>> dryRuns, int startIndex) {
    KeyspaceFork fork = forks.createDryRun();
    return rows -> {
      KeyspaceWriter keyspace = fork.openWriter(rows);
      int endIndex = Math.min(dryRuns.size(), startIndex + REQUESTS_PER_TASK);
      dryRuns.subList(startIndex, endIndex).forEach(dryRun -> dryRun.accept(keyspace));
    };
  }

  /** Returns false if {@code reads} stopped at {@code maxBytes} of work or of retained rows. */
  private boolean recordReads(
      FetchedRows rows, RowReader snapshot, long maxBytes, Consumer<RowReader> reads) {
    try {
      RowReader recorder =
          new FetchRecorder(rows, snapshot, maxBytes, tokenReadPermits, largeTokenRows);
      reads.accept(new MeteredRows(recorder).limitWork(maxBytes));
      return true;
    } catch (WorkLimitException _) {
      // The remaining requests get a fetch of their own, or a fork.
      return false;
    }
  }

  private void startTask(WriteQueue queue, Fetch fetch, BiConsumer<FetchedRows, RowReader> reads) {
    fetch.runningTaskCount++;
    Runnable task =
        () -> {
          FetchedRows rows = new FetchedRows();
          // After a failure the session ends, and with it the queue's wait.
          var _ = context.tryReadSnapshot(snapshot -> reads.accept(rows, snapshot));
          context.writerLoop().execute(() -> finishTask(queue, fetch, rows));
        };
    context.workers().executeTask(Workers.Pool.SHORT_READS, task);
  }

  private void finishTask(WriteQueue queue, Fetch fetch, FetchedRows rows) {
    fetch.rows.addAll(rows);
    if (--fetch.runningTaskCount > 0) {
      return;
    }
    if (fetch.equals(fetches.get(queue))) {
      queue.needsFork = fetch.needsFork;
      scheduler.resumeQueue(queue);
    } else {
      fetchCount--;
      startWaitingFetches();
    }
  }
}

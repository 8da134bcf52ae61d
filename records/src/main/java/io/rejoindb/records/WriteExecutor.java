package io.rejoindb.records;

import io.rejoindb.consensus.clock.AgreedTime;
import io.rejoindb.consensus.model.LogIndex;
import io.rejoindb.consensus.port.ServingSession;
import io.rejoindb.records.keyspace.ChunkWriter;
import io.rejoindb.records.keyspace.KeyspaceWriter;
import io.rejoindb.records.store.GroupState;
import io.rejoindb.records.store.RocksStateStore;
import io.rejoindb.records.store.RowOverlay;
import io.rejoindb.records.store.StoreLease;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The thread that turns write requests into log entries during one serving session.
 *
 * <p>It runs each request against the store and the effects of all earlier ones, committed or not.
 * That is safe because a reply is released only when its entry commits, and because no entry of a
 * session is applied unless all earlier ones are.
 *
 * <p>A request with a large value is deferred, together with the later ones of its connection. Its
 * value is staged at one chunk per entry, and it is executed in the entry of the last chunk.
 */
final class WriteExecutor {
  /** Keeps most payloads below 256 KiB, well short of what G1 treats as a humongous object. */
  private static final long MAX_WORK_BYTES_PER_ENTRY = 512 << 10;

  /** While this many entries await their commit, requests accumulate into a larger one. */
  private static final int MAX_UNCOMMITTED_COUNT = 16;

  private static final long MAX_UNAPPLIED_BYTES = 8 << 20;

  /** With less than this queued, the executor would get to a request before a worker does. */
  private static final long PREFETCH_BACKLOG_BYTES = 16 << 10;

  /** Expired keys are deleted this long after the first one is due, to share a log entry. */
  private static final long EXPIRY_DELAY_MILLIS = 50;

  /**
   * The resolution of an entry's time. A job that arrives any later, as during a pause of the
   * executor, waits for the next entry; otherwise a time to live would start before its request.
   */
  private static final long MAX_ARRIVAL_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(1);

  private static final long CLOCK_RETRY_NANOS = TimeUnit.MILLISECONDS.toNanos(1);

  private final ServingSession session;
  private final ServingPort port;
  private final RocksStateStore store;
  private final RecordOptions options;
  private final Consumer<Throwable> failureHandler;

  private final Prefetcher prefetcher;
  private final WriteQueue queue;
  private final Thread thread;
  private final AtomicInteger uncommittedCount = new AtomicInteger();
  private final AtomicReference<@Nullable GroupState> requestedGroupState = new AtomicReference<>();
  private volatile boolean isStopped;
  private volatile boolean isWaitingForCapacity = true;

  // Only the executor's thread uses the fields below.
  private final RowOverlay overlay;
  private final ArrayDeque<Proposal> unappliedProposals = new ArrayDeque<>();
  private final DeferredWrites deferredWrites;

  /** Jobs that have left {@link #queue}, and run before it. The first may be running. */
  private final Deque<WriteJob> startedJobs = new ArrayDeque<>();

  private @Nullable Proposal openProposal;
  private int unappliedChunkCount;
  private long lastEntryMillis = TimeUnit.NANOSECONDS.toMillis(System.nanoTime());

  WriteExecutor(
      ServingSession session,
      ServingPort port,
      RocksStateStore store,
      ReadWorkers workers,
      RecordOptions options,
      Consumer<Throwable> failureHandler) {
    this.session = session;
    this.port = port;
    this.store = store;
    this.options = options;
    this.failureHandler = failureHandler;
    prefetcher = Prefetcher.createForWrites(store, workers);
    queue = new WriteQueue(options);
    deferredWrites = new DeferredWrites(options);
    overlay = new RowOverlay(store.getLatestRows());
    thread = Thread.ofPlatform().name("write-executor").daemon().unstarted(this::run);
  }

  void start() {
    thread.start();
  }

  void submitJob(WriteJob job) {
    if (queue.getQueuedBytes() >= PREFETCH_BACKLOG_BYTES) {
      prefetcher.prefetchRecords(job.requests());
    }
    queue.addJob(job);
    LockSupport.unpark(thread);
  }

  /** Makes the next entry change the group's format and settings. */
  void requestGroupState(GroupState state) {
    requestedGroupState.set(state);
    submitJob(WriteJob.create(List.of(), (_, _) -> {}));
  }

  /** Refuses all requests that have not been proposed. Does not wait. */
  void stop() {
    isStopped = true;
    LockSupport.unpark(thread);
  }

  /** Called when an entry has been committed or applied. */
  void onProgress() {
    if (isWaitingForCapacity) {
      LockSupport.unpark(thread);
    }
  }

  private void run() {
    try (StoreLease lease = store.tryLease()) {
      while (!isStopped && !store.getAppliedIndex().isAtLeast(session.startIndex())) {
        LockSupport.parkNanos(queue.refuseOverdueJobs());
      }
      if (lease != null && !isStopped) {
        serve(new KeyspaceWriter(overlay, session.history(), options.tokenPolicy()));
      }
    } catch (RuntimeException | Error failure) {
      failureHandler.accept(failure);
    } finally {
      refuseRemainingRequests();
    }
  }

  private void serve(KeyspaceWriter keyspace) {
    keyspace.getChunks().endStaging();
    while (!isStopped) {
      long overdueNanos = Math.min(queue.refuseOverdueJobs(), deferredWrites.refuseOverdueJobs());
      long nowNanos = System.nanoTime();
      AgreedTime time = options.clock().findTime();
      if (time == null) {
        LockSupport.parkNanos(CLOCK_RETRY_NANOS);
        continue;
      }
      long expiryMillis = keyspace.getMillisUntilNextExpiry(time) + EXPIRY_DELAY_MILLIS;
      boolean hasWork =
          !startedJobs.isEmpty()
              || !queue.isEmpty()
              || expiryMillis <= 0
              || overlay.getOpenBytes() > 0;
      // Set before capacity is checked, so that a commit in between still ends the wait.
      isWaitingForCapacity = hasWork || !deferredWrites.isEmpty();
      releaseAppliedEntries();
      if (!hasWork && !canStageChunk()) {
        LockSupport.parkNanos(Math.min(overdueNanos, TimeUnit.MILLISECONDS.toNanos(expiryMillis)));
      } else if (uncommittedCount.get() >= MAX_UNCOMMITTED_COUNT
          || overlay.getSealedBytes() >= MAX_UNAPPLIED_BYTES) {
        LockSupport.parkNanos(overdueNanos);
      } else {
        isWaitingForCapacity = false;
        proposeEntry(keyspace, time, nowNanos, expiryMillis <= 0);
      }
    }
  }

  private void releaseAppliedEntries() {
    LogIndex appliedIndex = store.getAppliedIndex();
    while (!unappliedProposals.isEmpty()) {
      LogIndex index = unappliedProposals.element().getCommittedIndex();
      if (index == null || index.isAfter(appliedIndex)) {
        return;
      }
      unappliedChunkCount -= unappliedProposals.remove().hasChunk ? 1 : 0;
      overlay.releaseOldestEntry();
    }
  }

  private void proposeEntry(
      KeyspaceWriter keyspace, AgreedTime time, long nowNanos, boolean isExpiryDue) {
    Proposal proposal = new Proposal(this::onCommit, this::stop);
    openProposal = proposal;
    GroupState groupState = requestedGroupState.getAndSet(null);
    if (groupState != null) {
      keyspace.updateGroupState(groupState);
    }
    long nowMillis = TimeUnit.NANOSECONDS.toMillis(nowNanos);
    if (keyspace.beginEntry(time, nowMillis - lastEntryMillis)) {
      boolean isFull = executeJobs(keyspace, proposal, nowNanos);
      // With a backlog of small requests, entries are slow to commit and the limit would starve it.
      if (canStageChunk() || (isFull && !deferredWrites.isEmpty())) {
        stageChunk(keyspace, proposal);
      }
    }
    lastEntryMillis = nowMillis;
    if (isExpiryDue) {
      keyspace.deleteExpiredRecords();
    }
    if (proposal.hasRequests() || overlay.getOpenBytes() > 0) {
      byte[] payload = keyspace.sealEntry();
      unappliedProposals.add(proposal);
      uncommittedCount.incrementAndGet();
      openProposal = null;
      port.propose(session, payload, proposal);
    }
  }

  /** Runs the jobs that arrived by {@code entryNanos}, and returns whether the entry filled up. */
  private boolean executeJobs(KeyspaceWriter keyspace, Proposal proposal, long entryNanos) {
    // A request's own size and what it reads count too, so that every entry is bounded in time.
    long workBytes = 0;
    while (workBytes < MAX_WORK_BYTES_PER_ENTRY) {
      WriteJob job = peekNextJob();
      if (job == null || job.submitNanos() - entryNanos > MAX_ARRIVAL_DELAY_NANOS) {
        return false;
      }
      List<Request> requests = job.requests();
      if (deferredWrites.hasPredecessor(job)
          || (!requests.isEmpty() && needsStaging(keyspace, requests.getFirst()))) {
        deferredWrites.addJob(startedJobs.remove());
        continue;
      }
      int count = 0;
      while (count < requests.size()
          && workBytes < MAX_WORK_BYTES_PER_ENTRY
          && !needsStaging(keyspace, requests.get(count))) {
        Request request = requests.get(count++);
        long startBytes = overlay.getOpenBytes();
        request.execute(keyspace);
        workBytes +=
            request.getSizeBytes() + keyspace.getReadBytes() + overlay.getOpenBytes() - startBytes;
      }
      moveToProposal(count, proposal);
    }
    return true;
  }

  private @Nullable WriteJob peekNextJob() {
    WriteJob job = startedJobs.isEmpty() ? queue.pollJob() : null;
    if (job != null) {
      startedJobs.add(job);
    }
    return startedJobs.peek();
  }

  private static boolean needsStaging(KeyspaceWriter keyspace, Request request) {
    return !request.getLargeValues().isEmpty() && keyspace.canWriteChunks();
  }

  /** Lets the first {@code count} requests of the first started job wait for {@code proposal}. */
  private void moveToProposal(int count, Proposal proposal) {
    WriteJob job = startedJobs.remove();
    proposal.addRequests(job.listener(), job.requests().subList(0, count));
    if (count < job.requests().size()) {
      startedJobs.addFirst(job.skipRequests(count));
    }
  }

  private boolean canStageChunk() {
    return !deferredWrites.isEmpty() && unappliedChunkCount < deferredWrites.getChunkWindow();
  }

  /** Stages one chunk. After the last one of a request, executes it and resumes its connection. */
  private void stageChunk(KeyspaceWriter keyspace, Proposal proposal) {
    ChunkWriter chunks = keyspace.getChunks();
    if (!deferredWrites.isStaging()) {
      chunks.beginStaging(deferredWrites.beginStaging().getLargeValues());
    }
    proposal.hasChunk = true;
    unappliedChunkCount++;
    if (chunks.stageNextChunk()) {
      deferredWrites.endStaging().reversed().forEach(startedJobs::addFirst);
      startedJobs.element().requests().getFirst().execute(keyspace);
      moveToProposal(1, proposal);
      chunks.endStaging();
    }
  }

  private void onCommit() {
    uncommittedCount.decrementAndGet();
    onProgress();
  }

  private void refuseRemainingRequests() {
    if (openProposal != null) {
      openProposal.onNotApplied();
    }
    deferredWrites.refuseAllJobs();
    startedJobs.forEach(job -> job.refuse(WriteResult.NOT_LEADER));
    queue.close();
  }
}

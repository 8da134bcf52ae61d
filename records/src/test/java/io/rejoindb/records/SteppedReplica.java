package io.rejoindb.records;

import static java.util.Objects.requireNonNullElse;
import static org.assertj.core.api.Assertions.assertThat;

import io.rejoindb.consensus.clock.AgreedClock;
import io.rejoindb.consensus.model.AgreedTime;
import io.rejoindb.consensus.model.DataEntry;
import io.rejoindb.consensus.model.GroupFormat;
import io.rejoindb.consensus.model.History;
import io.rejoindb.consensus.model.HistoryId;
import io.rejoindb.consensus.model.LogIndex;
import io.rejoindb.consensus.model.LogPosition;
import io.rejoindb.consensus.model.Term;
import io.rejoindb.consensus.port.EntryQuery;
import io.rejoindb.consensus.port.EntryQueryResult;
import io.rejoindb.consensus.port.ProposalCallback;
import io.rejoindb.consensus.port.ReadCallback;
import io.rejoindb.consensus.port.ServingSession;
import io.rejoindb.records.execution.RequestService;
import io.rejoindb.records.execution.session.ServingOptions;
import io.rejoindb.records.execution.session.ServingPort;
import io.rejoindb.records.execution.session.Workers;
import io.rejoindb.records.keyspace.TokenPolicy;
import io.rejoindb.store.RowFamily;
import io.rejoindb.store.memory.MemoryRowStore;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The request path on one thread and a store in memory. A seed decides the order of its loop's
 * tasks, its workers, its commits and its applies, and a test can hold any of the last three.
 */
final class SteppedReplica implements ServingPort, Workers {
  static final Duration MAX_QUEUE_DELAY = Duration.ofSeconds(1);

  private static final long START_MILLIS = 1_800_000_000_000L;

  final SteppedLoop loop = new SteppedLoop();
  final List<DataEntry> log = new ArrayList<>();
  final Set<Pool> heldPools = EnumSet.noneOf(Pool.class);

  /** The pool of each task that has been given to a worker. */
  final List<Pool> submittedPools = new ArrayList<>();

  final MemoryRowStore store;
  final CopyCountingStore countingStore;
  final RequestService service;
  History history = History.createInitial(new HistoryId(new UUID(0, 0)));

  /** The entries up to this index cannot be queried. */
  int compactedIndex;

  /** Whether a query ends at its byte limit, and not after a random number of entries. */
  boolean usesQueryByteLimit;

  double missRate;
  long clockSkewMillis;

  /** How far the time that a majority has not passed is ahead of the one that it has reached. */
  long uncertaintyMillis;

  boolean isCommitHeld;
  boolean isApplyHeld;
  boolean isCpuSaturated;
  @Nullable String spaceShortage;

  /** While it is not null, it collects the syncs that the observers have not answered. */
  @Nullable List<Runnable> heldSyncs;

  /** Whether the session lasts although no quorum confirms it. */
  boolean isDeposed;

  private final Random random;
  private final List<Map.Entry<Pool, Runnable>> workerTasks = new ArrayList<>();
  private final ArrayDeque<Map.Entry<byte[], ProposalCallback>> proposals = new ArrayDeque<>();
  private long sessionCount;

  SteppedReplica() {
    this(1, ServingOptions.DEFAULT_MAX_LOOP_WORK_BYTES);
  }

  SteppedReplica(long seed, long maxLoopWorkBytes) {
    this(seed, maxLoopWorkBytes, GroupFormat.LATEST);
  }

  SteppedReplica(long seed, long maxLoopWorkBytes, GroupFormat format) {
    random = new Random(seed);
    store =
        new MemoryRowStore(
            MemoryRowStore.createEmptyRows(format),
            LogIndex.ZERO,
            () -> random.nextDouble() < missRate);
    countingStore = new CopyCountingStore(store);
    AgreedClock clock =
        () -> {
          long reachedMillis =
              START_MILLIS + clockSkewMillis + TimeUnit.NANOSECONDS.toMillis(loop.getNanos());
          return new AgreedTime(reachedMillis, reachedMillis + uncertaintyMillis);
        };
    ServingOptions options =
        new ServingOptions(
            MAX_QUEUE_DELAY, maxLoopWorkBytes, TokenPolicy.DEFAULT, clock, MemoryGroup.SETTINGS);
    service =
        new RequestService(
            options,
            this,
            loop,
            this,
            failure -> {
              throw new AssertionError(failure);
            });
    restartSession();
  }

  /** Ends the session, in which the uncommitted entries are not applied, and starts another. */
  void restartSession() {
    service.stopServing();
    while (!proposals.isEmpty()) {
      proposals.remove().getValue().onNotApplied();
    }
    service.startServing(
        new ServingSession(++sessionCount, history, new Term(1), new LogIndex(log.size())),
        countingStore);
    runUntilIdle();
  }

  @Override
  public boolean isCpuSaturated() {
    return isCpuSaturated;
  }

  @Override
  public @Nullable String findSpaceShortage() {
    return spaceShortage;
  }

  SteppedConnection connect() {
    return new SteppedConnection(this);
  }

  /** Sends {@code commands} on a new connection, and runs until nothing more can happen. */
  SteppedConnection start(String... commands) {
    SteppedConnection connection = connect().send(commands);
    runUntilIdle();
    return connection;
  }

  /** Returns the reply to {@code command} on a new connection, which must not have to wait. */
  String call(String command) {
    List<String> replies = start(command).getReplies();
    assertThat(replies).as("replies to %.80s", command).hasSize(1);
    return replies.getFirst();
  }

  void advanceTime(Duration duration) {
    loop.advanceTime(duration);
    runUntilIdle();
  }

  void runUntilIdle() {
    for (int stepCount = 0; runStep(); stepCount++) {
      if (stepCount > 10_000_000) {
        throw new AssertionError("the replica does not become idle");
      }
    }
  }

  /** Takes one of the possible steps, and returns false if there is none. */
  boolean runStep() {
    List<Runnable> steps = new ArrayList<>();
    if (!loop.tasks.isEmpty()) {
      steps.add(() -> loop.tasks.remove().run());
    }
    if (!isCommitHeld && !proposals.isEmpty()) {
      steps.add(this::commitEntry);
    }
    if (!isApplyHeld && store.getAppliedIndex().value() < log.size()) {
      steps.add(this::applyEntry);
    }
    IntStream.range(0, workerTasks.size())
        .filter(index -> !heldPools.contains(workerTasks.get(index).getKey()))
        .forEach(index -> steps.add(() -> workerTasks.remove(index).getValue().run()));
    if (!steps.isEmpty()) {
      steps.get(random.nextInt(steps.size())).run();
    }
    return !steps.isEmpty();
  }

  /**
   * Runs the held workers, and returns the tasks with which they report back, without running
   * those.
   */
  List<Runnable> runWorkersAndWithholdResults() {
    while (!workerTasks.isEmpty()) {
      workerTasks.removeFirst().getValue().run();
    }
    List<Runnable> results = List.copyOf(loop.tasks);
    loop.tasks.clear();
    assertThat(results).isNotEmpty();
    return results;
  }

  boolean hasWorkerTasks() {
    return !workerTasks.isEmpty();
  }

  /** Runs the oldest held task, but none that follows from it. */
  void runHeldTask() {
    workerTasks.removeFirst().getValue().run();
    runUntilIdle();
  }

  void deliverResults(List<Runnable> results) {
    results.forEach(loop::execute);
    runUntilIdle();
  }

  void releaseAll() {
    heldPools.clear();
    isCommitHeld = false;
    isApplyHeld = false;
    runUntilIdle();
  }

  int countRows(RowFamily family) {
    return store.getRows().subMap(family.getRange().start(), family.getRange().end()).size();
  }

  @Override
  public void executeTask(Pool pool, Runnable task) {
    submittedPools.add(pool);
    workerTasks.add(Map.entry(pool, task));
  }

  @Override
  public void propose(ServingSession session, byte[] payload, ProposalCallback callback) {
    if (session.equals(service.findSession())) {
      proposals.add(Map.entry(payload, callback));
    } else {
      callback.onNotApplied();
    }
  }

  @Override
  public void confirmRead(ServingSession session, ReadCallback callback) {
    if (isDeposed) {
      return;
    }
    if (session.equals(service.findSession())) {
      callback.onConfirmed(new LogIndex(log.size()));
    } else {
      callback.onRejected();
    }
  }

  @Override
  public void syncCommitPosition(ServingSession session, ReadCallback callback) {
    if (heldSyncs == null) {
      confirmRead(session, callback);
    } else {
      heldSyncs.add(() -> confirmRead(session, callback));
    }
  }

  /** Applies the committed entries, and takes no other step. */
  void applyLog() {
    while (store.getAppliedIndex().value() < log.size()) {
      applyEntry();
    }
  }

  void releaseSyncs() {
    List<Runnable> syncs = heldSyncs;
    heldSyncs = null;
    syncs.forEach(Runnable::run);
  }

  @Override
  public void queryEntries(
      ServingSession session, EntryQuery query, Consumer<EntryQueryResult> callback) {
    LogPosition after = requireNonNullElse(query.after(), log.getLast().position());
    int index = (int) after.index().value();
    if (!query.historyId().equals(history.id())) {
      callback.accept(EntryQueryResult.Failure.OTHER_HISTORY);
    } else if (index < compactedIndex) {
      callback.accept(EntryQueryResult.Failure.COMPACTED);
    } else {
      int endIndex =
          usesQueryByteLimit
              ? findEndIndex(index, query.maxByteCount())
              : Math.min(log.size(), index + 1 + random.nextInt(40));
      callback.accept(
          new EntryQueryResult.Entries(
              after, List.copyOf(log.subList(index, endIndex)), new LogIndex(log.size())));
    }
  }

  private int findEndIndex(int startIndex, int maxByteCount) {
    int index = startIndex;
    for (long byteCount = 0; index < log.size() && byteCount < maxByteCount; index++) {
      byteCount += log.get(index).payload().length;
    }
    return index;
  }

  private void commitEntry() {
    var proposal = proposals.remove();
    LogPosition position = new LogPosition(new Term(1), new LogIndex(log.size() + 1L));
    log.add(new DataEntry(position, proposal.getKey()));
    proposal.getValue().onCommitted(position);
  }

  private void applyEntry() {
    try {
      store.applyEntry(log.get((int) store.getAppliedIndex().value()));
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
    service.onApplied();
  }
}

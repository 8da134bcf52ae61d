package io.rejoindb.records;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.rejoindb.config.GroupSettings;
import io.rejoindb.consensus.clock.AgreedClock;
import io.rejoindb.consensus.model.AgreedTime;
import io.rejoindb.consensus.model.DataEntry;
import io.rejoindb.consensus.model.History;
import io.rejoindb.consensus.model.HistoryId;
import io.rejoindb.consensus.model.LogIndex;
import io.rejoindb.consensus.model.LogPosition;
import io.rejoindb.consensus.model.Term;
import io.rejoindb.consensus.port.ProposalCallback;
import io.rejoindb.consensus.port.ReadCallback;
import io.rejoindb.consensus.port.ServingSession;
import io.rejoindb.platform.disk.LocalDisk;
import io.rejoindb.records.execution.session.ServingPort;
import io.rejoindb.records.keyspace.TokenPolicy;
import io.rejoindb.storage.state.StateStore;
import io.rejoindb.store.RowCursor;
import io.rejoindb.store.RowFamily;
import io.rejoindb.store.RowReader;
import io.rejoindb.store.ScanOrder;
import io.rejoindb.store.rocks.MemoryPlan;
import io.rejoindb.store.rocks.RocksStateStore;
import io.rejoindb.store.rocks.RowSnapshot;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** A record service on a real store, with a stand-in for the core that a test can hold up. */
final class TestReplica implements ServingPort, AutoCloseable {
  static final String STORE_DIRECTORY = "store";

  /** The agreed time. It stands still unless a test sets it. */
  final AtomicLong timeMillis = new AtomicLong(1_800_000_000_000L);

  /** How far the time that a majority has reached is behind {@link #timeMillis}. */
  volatile long uncertaintyMillis;

  volatile boolean isTimeKnown = true;

  /** Runs on the thread that has read the clock, before that thread uses the result. */
  volatile Runnable afterClockRead = () -> {};

  final BlockingQueue<Throwable> failures = new LinkedBlockingQueue<>();
  final RecordService service;
  final LocalDisk disk;
  StateStore store;

  private final ThreadLoop coreLoop = new ThreadLoop();
  private final List<DataEntry> log = new ArrayList<>();
  private final ArrayDeque<PendingProposal> proposals = new ArrayDeque<>();
  private final List<TestConnection> connections = new ArrayList<>();
  private @Nullable ServingSession session;
  private History history = History.createInitial(new HistoryId(new UUID(0, 0)));
  private long sessionCount;
  private boolean isCommitHeld;
  private boolean isApplyHeld;

  private record PendingProposal(byte[] payload, ProposalCallback callback) {}

  TestReplica(Path directory) throws IOException {
    this(directory, TokenPolicy.DEFAULT);
  }

  TestReplica(Path directory, TokenPolicy tokenPolicy) throws IOException {
    this(directory, tokenPolicy, Duration.ofMinutes(1));
  }

  TestReplica(Path directory, TokenPolicy tokenPolicy, Duration maxQueueDelay) throws IOException {
    this(directory, tokenPolicy, maxQueueDelay, null);
  }

  /** Creates a member of a group, whose empty store has the initial format. */
  TestReplica(Path directory, TokenPolicy tokenPolicy, GroupSettings settings) throws IOException {
    this(directory, tokenPolicy, Duration.ofMinutes(1), settings);
  }

  private TestReplica(
      Path directory,
      TokenPolicy tokenPolicy,
      Duration maxQueueDelay,
      @Nullable GroupSettings settings)
      throws IOException {
    Files.createDirectories(directory.resolve(STORE_DIRECTORY));
    disk = LocalDisk.lock(directory);
    AgreedClock clock =
        () -> {
          boolean isKnown = isTimeKnown;
          long currentMillis = timeMillis.get();
          AgreedTime time =
              isKnown ? new AgreedTime(currentMillis - uncertaintyMillis, currentMillis) : null;
          afterClockRead.run();
          return time;
        };
    service =
        new RecordService(
            new RecordOptions(
                new MemoryPlan(256 << 20, 8 << 20, 1 << 20), maxQueueDelay, tokenPolicy, clock),
            settings,
            this,
            coreLoop,
            failures::add);
    store = service.getStoreFactory().open(disk, STORE_DIRECTORY);
  }

  synchronized TestReplica startServing() {
    session = new ServingSession(++sessionCount, history, new Term(1), new LogIndex(log.size()));
    service.startServing(session);
    return this;
  }

  /** Ends the session, and gives its uncommitted proposals {@code outcome}. */
  synchronized void stopServing(Consumer<ProposalCallback> outcome) {
    session = null;
    service.stopServing();
    while (!proposals.isEmpty()) {
      outcome.accept(proposals.remove().callback);
    }
  }

  /** Copies the committed entries of {@code leader} that this replica lacks, and applies them. */
  synchronized TestReplica catchUpWith(TestReplica leader) {
    List<DataEntry> leaderLog = leader.getLog();
    appendEntries(leaderLog.subList(log.size(), leaderLog.size()));
    return this;
  }

  synchronized void appendEntries(List<DataEntry> entries) {
    log.addAll(entries);
    makeProgress();
  }

  /** Continues on a copy of the store, as after a snapshot or the restore of a backup. */
  synchronized void reopenFromCheckpoint() throws IOException {
    store.checkpoint("copy");
    store.close();
    store = service.getStoreFactory().open(disk, "copy");
  }

  synchronized <T> T readSnapshot(Function<RowReader, T> reader) {
    try (RowSnapshot snapshot = requireNonNull(((RocksStateStore) store).tryOpenSnapshot())) {
      return reader.apply(snapshot);
    }
  }

  synchronized int countRows(RowFamily family) {
    int count = 0;
    try (RowSnapshot snapshot = requireNonNull(((RocksStateStore) store).tryOpenSnapshot());
        RowCursor rows = snapshot.openCursor(family.getRange(), ScanOrder.ASCENDING)) {
      while (rows.advance()) {
        count++;
      }
    }
    return count;
  }

  /** Takes over from {@code leader}, whose uncommitted entries are lost. */
  TestReplica takeOverFrom(TestReplica leader) {
    leader.stopServing(ProposalCallback::onOutcomeUnknown);
    return catchUpWith(leader).startServing();
  }

  synchronized void startNewHistory() {
    history = history.createSuccessor(new HistoryId(UUID.randomUUID()));
  }

  LogIndex getFlushedIndex() {
    try {
      return store.getFlushedIndex();
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }

  synchronized List<DataEntry> getLog() {
    return List.copyOf(log);
  }

  synchronized int getUncommittedCount() {
    return proposals.size();
  }

  synchronized void setCommitHeld(boolean isHeld) {
    isCommitHeld = isHeld;
    makeProgress();
  }

  /** Commits the present proposals, and holds later ones. */
  synchronized void commitHeldProposals() {
    setCommitHeld(false);
    setCommitHeld(true);
  }

  synchronized void setApplyHeld(boolean isHeld) {
    isApplyHeld = isHeld;
    makeProgress();
  }

  synchronized TestConnection connect() {
    connections.add(new TestConnection(service));
    return connections.getLast();
  }

  @Override
  public synchronized void propose(
      ServingSession proposalSession, byte[] payload, ProposalCallback callback) {
    if (proposalSession.equals(session)) {
      proposals.add(new PendingProposal(payload, callback));
      makeProgress();
    } else {
      callback.onNotApplied();
    }
  }

  @Override
  public synchronized void confirmRead(ServingSession readSession, ReadCallback callback) {
    if (readSession.equals(session)) {
      callback.onConfirmed(new LogIndex(log.size()));
    } else {
      callback.onRejected();
    }
  }

  private void makeProgress() {
    while (!isCommitHeld && !proposals.isEmpty()) {
      PendingProposal proposal = proposals.remove();
      LogPosition position = new LogPosition(new Term(1), new LogIndex(log.size() + 1L));
      log.add(new DataEntry(position, proposal.payload));
      proposal.callback.onCommitted(position);
    }
    int appliedCount = (int) store.getAppliedState().position().index().value();
    if (!isApplyHeld && appliedCount < log.size()) {
      try {
        store.apply(List.copyOf(log.subList(appliedCount, log.size())));
      } catch (IOException failure) {
        failures.add(failure);
      }
    }
  }

  /** Closes the store, and fails if the service reported a failure that no test has taken. */
  @Override
  public void close() throws IOException {
    stopServing(ProposalCallback::onOutcomeUnknown);
    store.close();
    disk.close();
    connections.forEach(TestConnection::close);
    coreLoop.close();
    assertThat(failures).isEmpty();
  }

  static void waitUntil(BooleanSupplier condition) {
    long deadlineNanos = System.nanoTime() + TimeUnit.SECONDS.toNanos(30);
    while (!condition.getAsBoolean()) {
      assertThat(deadlineNanos - System.nanoTime()).as("time left to wait").isPositive();
      LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(1));
    }
  }
}

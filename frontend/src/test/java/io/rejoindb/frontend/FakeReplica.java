package io.rejoindb.frontend;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.EventLoop;
import io.rejoindb.consensus.model.DataEntry;
import io.rejoindb.consensus.model.GroupId;
import io.rejoindb.consensus.model.History;
import io.rejoindb.consensus.model.HistoryId;
import io.rejoindb.consensus.model.LogIndex;
import io.rejoindb.consensus.model.LogPosition;
import io.rejoindb.consensus.model.Term;
import io.rejoindb.consensus.model.Watermark;
import io.rejoindb.consensus.port.ProposalCallback;
import io.rejoindb.consensus.port.ReadCallback;
import io.rejoindb.consensus.port.ServingSession;
import io.rejoindb.consensus.port.StandbyHint;
import io.rejoindb.frontend.state.LocalReplica;
import io.rejoindb.platform.disk.LocalDisk;
import io.rejoindb.records.RecordOptions;
import io.rejoindb.records.RecordService;
import io.rejoindb.records.execution.session.ServingPort;
import io.rejoindb.records.keyspace.KeyspaceUsage;
import io.rejoindb.storage.state.StateStore;
import io.rejoindb.transport.NettyTaskLoop;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/** A real record service under a core that commits at once, or not at all. */
final class FakeReplica implements LocalReplica, ServingPort, AutoCloseable {
  static final History HISTORY = History.createInitial(new HistoryId(new UUID(7, 7)));

  private final List<Throwable> failures = new CopyOnWriteArrayList<>();
  final RecordService records;
  volatile StandbyHint standby;

  /** Returns whether the leaders of other groups supply their views. */
  volatile BooleanSupplier viewFetcher = () -> true;

  private final LocalDisk disk;
  private final StateStore store;
  private final List<ProposalCallback> uncommittedProposals = new ArrayList<>();

  private volatile ServingSession session;
  private Runnable sessionListener;
  private LogPosition commitPosition = LogPosition.ZERO;
  private long sessionCount;
  private int confirmationCount;
  private boolean hasQuorum = true;

  FakeReplica(Path directory, EventLoop coreLoop) throws IOException {
    records = new RecordService(createOptions(), this, new NettyTaskLoop(coreLoop), failures::add);
    disk = LocalDisk.lock(Files.createDirectories(directory));
    disk.createDirectory("store");
    store = records.getStoreFactory().open(disk, "store");
  }

  /** With the default {@code maxQueueDelay}, a stall of the JVM would refuse the queued writes. */
  private static RecordOptions createOptions() {
    RecordOptions defaults = RecordOptions.createDefault();
    return new RecordOptions(
        defaults.memory(), Duration.ofMinutes(1), defaults.tokenPolicy(), defaults.clock());
  }

  synchronized void startServing() {
    startServing(commitPosition.index());
  }

  /** Starts a session that cannot read its state, because its first entry is never applied. */
  synchronized void startServingWithoutState() {
    startServing(commitPosition.index().next());
  }

  private void startServing(LogIndex startIndex) {
    hasQuorum = true;
    ServingSession started = new ServingSession(++sessionCount, HISTORY, new Term(1), startIndex);
    records.startServing(started);
    session = started;
    sessionListener.run();
  }

  /** Ends the session, and gives its uncommitted proposals {@code outcome}. */
  synchronized void stopServing(Consumer<ProposalCallback> outcome) {
    records.stopServing();
    session = null;
    uncommittedProposals.forEach(outcome);
    uncommittedProposals.clear();
    sessionListener.run();
  }

  @Override
  public CompletableFuture<Boolean> confirmSlotMap(Set<GroupId> viewGroups) {
    return CompletableFuture.supplyAsync(() -> viewGroups.isEmpty() || viewFetcher.getAsBoolean());
  }

  void closeStore() throws IOException {
    store.close();
  }

  synchronized void stopCommitting() {
    hasQuorum = false;
  }

  synchronized int getConfirmationCount() {
    return confirmationCount;
  }

  synchronized boolean hasUncommittedProposal() {
    return !uncommittedProposals.isEmpty();
  }

  @Override
  public synchronized void propose(
      ServingSession proposalSession, byte[] payload, ProposalCallback callback) {
    if (!proposalSession.equals(session)) {
      callback.onNotApplied();
    } else if (!hasQuorum) {
      uncommittedProposals.add(callback);
    } else {
      commitPosition = new LogPosition(new Term(1), commitPosition.index().next());
      callback.onCommitted(commitPosition);
      try {
        store.apply(List.of(new DataEntry(commitPosition, payload)));
      } catch (IOException e) {
        failures.add(e);
      }
    }
  }

  @Override
  public synchronized void confirmRead(ServingSession readSession, ReadCallback callback) {
    confirmationCount++;
    if (readSession.equals(session)) {
      callback.onConfirmed(commitPosition.index());
    } else {
      callback.onRejected();
    }
  }

  @Override
  public ServingSession findSession() {
    return session;
  }

  @Override
  public synchronized void addSessionListener(Runnable listener) {
    sessionListener = listener;
  }

  @Override
  public synchronized CompletableFuture<Optional<Watermark>> fetchWatermark() {
    return CompletableFuture.completedFuture(
        commitPosition.index().equals(LogIndex.ZERO)
            ? Optional.empty()
            : Optional.of(new Watermark(HISTORY.id(), 0, commitPosition)));
  }

  @Override
  public StandbyHint findStandby() {
    return standby;
  }

  @Override
  public Duration getTokenWindow() {
    return Duration.ofSeconds(6);
  }

  @Override
  public String describeState() {
    return "waits for a test";
  }

  @Override
  public void close() throws IOException {
    stopServing(ProposalCallback::onOutcomeUnknown);
    store.close();
    disk.close();
    assertThat(failures).isEmpty();
  }

  @Override
  public CompletableFuture<Optional<KeyspaceUsage>> fetchUsage() {
    return records.fetchUsage();
  }
}

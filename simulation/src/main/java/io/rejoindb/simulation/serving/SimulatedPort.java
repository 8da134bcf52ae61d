package io.rejoindb.simulation.serving;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.util.Objects.requireNonNull;

import io.rejoindb.config.SlotOwnership;
import io.rejoindb.consensus.clock.AgreedClock;
import io.rejoindb.consensus.model.AgreedTime;
import io.rejoindb.consensus.model.History;
import io.rejoindb.consensus.model.Timing;
import io.rejoindb.consensus.port.EntryQuery;
import io.rejoindb.consensus.port.EntryQueryResult;
import io.rejoindb.consensus.port.ProposalCallback;
import io.rejoindb.consensus.port.ReadCallback;
import io.rejoindb.consensus.port.ServingSession;
import io.rejoindb.records.execution.session.ServingPort;
import io.rejoindb.resp.Reply;
import io.rejoindb.simulation.host.ClientRequest;
import io.rejoindb.simulation.host.Cluster;
import io.rejoindb.simulation.host.CoreHost;
import io.rejoindb.simulation.host.WritePayloads;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Connects a process's request path to its latest core, through the core's event loop. */
final class SimulatedPort implements ServingPort, AgreedClock {
  private final Cluster cluster;
  private final Executor coreLoop;
  private final ServingHosts.Listener listener;
  private final Consumer<SlotOwnership> onStepProposed;
  private final List<ClientRequest> pendingRequests = new ArrayList<>();
  private final List<PendingQuery> pendingQueries = new ArrayList<>();
  private final List<ProposedEntry.Write> executedWrites = new ArrayList<>();

  /** The last entry of each session's write executor. */
  private final Map<ServingSession, Long> lastWriteIds = new HashMap<>();

  private @Nullable CoreHost core;
  private long clockMillis;
  private SlotOwnership initialOwnership = SlotOwnership.createInitial(List.of());
  private Supplier<SlotOwnership> currentOwnership = () -> initialOwnership;

  private record PendingQuery(CoreHost core, Consumer<EntryQueryResult> callback) {}

  SimulatedPort(
      Cluster cluster,
      Executor coreLoop,
      ServingHosts.Listener listener,
      Consumer<SlotOwnership> onStepProposed) {
    this.onStepProposed = onStepProposed;
    this.cluster = cluster;
    this.coreLoop = coreLoop;
    this.listener = listener;
  }

  void setCore(CoreHost servingCore) {
    core = servingCore;
  }

  /** Ends the requests that a closed core has left without an outcome. */
  void abandonRequests() {
    coreLoop.execute(() -> {
      List.copyOf(pendingRequests).forEach(ClientRequest::abandonIfCoreClosed);
      abandonQueries();
    });
  }

  private void abandonQueries() {
    for (PendingQuery query : List.copyOf(pendingQueries)) {
      if (query.core.isClosed()) {
        completeQuery(query, EntryQueryResult.Failure.UNAVAILABLE);
      }
    }
  }

  private void completeQuery(PendingQuery query, EntryQueryResult result) {
    if (pendingQueries.remove(query)) {
      query.callback.accept(result);
    }
  }

  @Override
  public @Nullable AgreedTime findTime() {
    AgreedTime time = core == null || core.isClosed() ? null : core.findAgreedTime();
    if (time != null) {
      listener.onTimeRead(requireNonNull(core), time);
    }
    return time;
  }

  @Override
  public void onEntryStarted(long loggedClockMillis, Supplier<SlotOwnership> ownership) {
    currentOwnership = ownership;
    initialOwnership = ownership.get();
    clockMillis = loggedClockMillis;
    executedWrites.clear();
  }

  @Override
  public void onWriteExecuted(byte[][] firstCommand, Reply reply, boolean isSnapshotRead) {
    List<String> words = Stream.of(firstCommand).map(word -> new String(word, ISO_8859_1)).toList();
    executedWrites.add(
        new ProposedEntry.Write(words, reply, isSnapshotRead, currentOwnership.get()));
    if (isSnapshotRead) {
      cluster.getEnvironment().counters().increment(ServingPath.FORK_ONLY_READ);
    }
  }

  @Override
  public void propose(ServingSession session, byte[] payload, ProposalCallback callback) {
    CoreHost target = requireNonNull(core);
    ClientRequest write = cluster.createRequest(target, session);
    cluster.notifyObservers(observer -> observer.onEntryBuilt(target, write));
    Long previousId = lastWriteIds.put(session, write.getId());
    listener.onEntryProposed(
        new ProposedEntry(
            session.history().id(),
            write.getId(),
            previousId != null
                ? previousId
                : WritePayloads.readLastExecutorWriteId(target.getStorage().getRows()),
            clockMillis,
            initialOwnership,
            List.copyOf(executedWrites),
            currentOwnership.get()));
    if (currentOwnership.get().revision() != initialOwnership.revision()) {
      onStepProposed.accept(currentOwnership.get());
    }
    submitRequest(write, () -> write.proposeExecutorEntry(payload, callback));
  }

  @Override
  public boolean isCpuSaturated() {
    return requireNonNull(core).getProcess().getCpuWaitRatio() > Timing.SATURATED_CPU_WAIT_RATIO;
  }

  @Override
  public void confirmRead(ServingSession session, ReadCallback callback) {
    ClientRequest read = cluster.createRequest(requireNonNull(core), session);
    submitRequest(read, () -> read.confirmRead(callback));
  }

  @Override
  public void syncCommitPosition(ServingSession session, ReadCallback callback) {
    ClientRequest sync = cluster.createRequest(requireNonNull(core), session);
    submitRequest(sync, () -> sync.syncCommitPosition(callback));
  }

  @Override
  public void confirmHistory(History history) {
    CoreHost current = requireNonNull(core);
    coreLoop.execute(() -> current.deliver(replica -> replica.confirmHistory(history)));
  }

  @Override
  public void queryEntries(
      ServingSession session, EntryQuery query, Consumer<EntryQueryResult> callback) {
    PendingQuery pending = new PendingQuery(requireNonNull(core), callback);
    coreLoop.execute(() -> {
      pendingQueries.add(pending);
      pending.core.deliver(replica ->
          replica.queryEntries(session, query, result -> completeQuery(pending, result)));
      abandonQueries();
    });
  }

  private void submitRequest(ClientRequest request, Runnable submission) {
    coreLoop.execute(() -> {
      pendingRequests.removeIf(other -> other.getOutcome() != ClientRequest.Outcome.PENDING);
      pendingRequests.add(request);
      submission.run();
      request.abandonIfCoreClosed();
    });
  }
}

package io.rejoindb.server.core;

import io.netty.channel.EventLoop;
import io.rejoindb.consensus.Replica;
import io.rejoindb.consensus.model.DurableState;
import io.rejoindb.consensus.model.GroupId;
import io.rejoindb.consensus.model.LogEntry;
import io.rejoindb.consensus.model.LogIndex;
import io.rejoindb.consensus.model.LogSummary;
import io.rejoindb.consensus.model.MemberKind;
import io.rejoindb.consensus.model.MemberName;
import io.rejoindb.consensus.model.Peer;
import io.rejoindb.consensus.model.ProcessId;
import io.rejoindb.consensus.model.ReplicaIdentity;
import io.rejoindb.consensus.model.Timing;
import io.rejoindb.consensus.model.VolumeUse;
import io.rejoindb.server.network.ConsensusNetwork;
import io.rejoindb.server.node.CoreUnavailableException;
import io.rejoindb.server.node.CoreView;
import io.rejoindb.server.node.EventLog;
import io.rejoindb.storage.OfferedLog;
import io.rejoindb.transport.ProcessInfo;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** Creates the cores of a process, and gives other threads access to them. Thread-safe. */
public final class CoreHost {
  /** Reads a donor's log, and calls back on any thread, or never if the offer is withdrawn. */
  public interface EntryReader {
    void readEntries(
        LogIndex firstIndex, LogIndex lastIndex, int maxByteCount, Consumer<List<LogEntry>> onRead);
  }

  private final ProcessInfo self;
  private final EventLoop eventLoop;
  private final ConsensusNetwork network;
  private final Function<GroupId, List<MemberName>> addedMembers;
  private final Timing timing;
  private final RandomGenerator random;
  private final EventLog eventLog;
  private final Consumer<Throwable> onFailure;
  private final CpuWaitMeter cpuWait =
      new CpuWaitMeter(CpuWaitMeter.CALLING_THREAD, System.nanoTime());
  private final Set<Core> runningCores = new HashSet<>();

  /** The running cores under this process's own name, that is, all but a donor. */
  private final Map<GroupId, Core> memberCores = new HashMap<>();

  private final Map<GroupId, CoreView> views = new ConcurrentHashMap<>();
  private final List<Consumer<CoreView>> viewListeners = new CopyOnWriteArrayList<>();

  /**
   * Creates a host without cores.
   *
   * @param addedMembers returns the data members that the address file lists beyond the layout
   * @param random thread-safe and unpredictable
   * @param onFailure receives an exception from a core, after which the process must exit
   */
  public CoreHost(
      ProcessInfo self,
      EventLoop eventLoop,
      ConsensusNetwork network,
      Function<GroupId, List<MemberName>> addedMembers,
      Timing timing,
      RandomGenerator random,
      EventLog eventLog,
      Consumer<Throwable> onFailure) {
    this.self = self;
    this.eventLoop = eventLoop;
    this.network = network;
    this.addedMembers = addedMembers;
    this.timing = timing;
    this.random = random;
    this.eventLog = eventLog;
    this.onFailure = onFailure;
  }

  /** Returns a core, not yet started, for this member's own volume. */
  public Core createCore(GroupId group, MemberKind kind, CoreObserver observer) {
    return createCore(group, self.name(), kind, VolumeUse.OWN, null, observer);
  }

  /**
   * Starts a core that reports a refused volume, which is offered if {@code offeredOwner} is set.
   */
  public void startRefusedCore(
      GroupId group, MemberKind kind, @Nullable MemberName offeredOwner, CoreObserver observer) {
    createCore(group, self.name(), kind, VolumeUse.REFUSED, offeredOwner, observer)
        .start(DurableState.EMPTY, LogSummary.EMPTY, new ReadOnlyStorage());
  }

  /**
   * Starts a core that offers {@code log} to the group of its owner.
   *
   * @param confirmer implements {@code ReplicaStorage.confirmOffer}, and may call back on any
   *     thread
   */
  public Core startDonorCore(OfferedLog log, Consumer<Runnable> confirmer, EntryReader reader) {
    MemberName owner = log.owner().member();
    Core core =
        createCore(
            Objects.requireNonNull(log.owner().group()),
            owner,
            MemberKind.DATA,
            VolumeUse.DONOR,
            owner,
            (_, _) -> {});
    core.start(
        log.state(),
        log.toSummary(),
        new ReadOnlyStorage() {
          @Override
          public void confirmOffer(Runnable onConfirmed) {
            confirmer.accept(() -> core.execute(onConfirmed));
          }

          @Override
          public void readEntries(
              LogIndex firstIndex,
              LogIndex lastIndex,
              int maxByteCount,
              Consumer<List<LogEntry>> onRead) {
            reader.readEntries(
                firstIndex,
                lastIndex,
                maxByteCount,
                entries -> core.execute(() -> onRead.accept(entries)));
          }
        });
    return core;
  }

  /** Runs {@code event} on every core that was started before this call. */
  public void submitToAllCores(Consumer<Replica> event) {
    runTask(() -> List.copyOf(runningCores).forEach(core -> core.getDriver().runEvent(event)));
  }

  /** Stops every core that was started before this call, and waits for it. */
  public void stopCores() {
    supplyOnEventLoop(() -> List.copyOf(runningCores)).join().forEach(Core::stop);
    supplyOnEventLoop(runningCores::isEmpty).join();
  }

  /** Runs {@code action} as an event of the core of {@code group}. */
  public <T> CompletableFuture<T> callCore(GroupId group, Function<Replica, T> action) {
    CompletableFuture<T> result = new CompletableFuture<>();
    eventLoop.execute(() -> {
      Core core = memberCores.get(group);
      if (core == null
          || !core.getDriver().runEvent(replica -> result.complete(action.apply(replica)))) {
        result.completeExceptionally(
            new CoreUnavailableException(self.name() + " runs no core for group " + group));
      }
    });
    return result;
  }

  public CoreView getView(GroupId group) {
    return views.computeIfAbsent(group, CoreView::createEmpty);
  }

  public void addViewListener(Consumer<CoreView> listener) {
    viewListeners.add(listener);
  }

  /** Returns whether the cores mostly wait for a CPU. Any thread may call it. */
  public boolean isCpuSaturated() {
    return cpuWait.getRatio() > Timing.SATURATED_CPU_WAIT_RATIO;
  }

  CpuWaitMeter getCpuWait() {
    return cpuWait;
  }

  EventLoop getEventLoop() {
    return eventLoop;
  }

  ConsensusNetwork getNetwork() {
    return network;
  }

  Timing getTiming() {
    return timing;
  }

  RandomGenerator getRandom() {
    return random;
  }

  EventLog getEventLog() {
    return eventLog;
  }

  /** Runs {@code task} on the event loop, which would otherwise only log what it throws. */
  void runTask(Runnable task) {
    CompletableFuture.runAsync(task, eventLoop)
        .exceptionally(failure -> {
          reportFailure(failure);
          return null;
        });
  }

  void reportFailure(Throwable failure) {
    onFailure.accept(failure);
  }

  void registerCore(Core core) {
    runningCores.add(core);
    if (core.getIdentity().volumeUse() != VolumeUse.DONOR) {
      memberCores.put(core.getIdentity().group(), core);
    }
  }

  void unregisterCore(Core core) {
    runningCores.remove(core);
    memberCores.remove(core.getIdentity().group(), core);
  }

  void publishView(Core core, CoreView view) {
    if (core.getIdentity().volumeUse() != VolumeUse.DONOR) {
      views.put(view.group(), view);
      viewListeners.forEach(listener -> listener.accept(view));
    }
  }

  List<MemberName> listAddedMembers(GroupId group) {
    return addedMembers.apply(group);
  }

  private Core createCore(
      GroupId group,
      MemberName name,
      MemberKind kind,
      VolumeUse use,
      @Nullable MemberName offeredOwner,
      CoreObserver observer) {
    Peer peer = new Peer(name, ProcessId.draw(random));
    return new Core(
        this, new ReplicaIdentity(group, peer, kind, use, self.address(), offeredOwner), observer);
  }

  private <T> CompletableFuture<T> supplyOnEventLoop(Supplier<T> supplier) {
    return CompletableFuture.supplyAsync(supplier, eventLoop);
  }
}

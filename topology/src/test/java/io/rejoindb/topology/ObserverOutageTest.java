package io.rejoindb.topology;

import static org.assertj.core.api.Assertions.assertThat;

import io.rejoindb.config.BallotState;
import io.rejoindb.config.ClusterLayout;
import io.rejoindb.config.GroupList;
import io.rejoindb.config.SlotOwnership;
import io.rejoindb.consensus.codec.PeerProtocol;
import io.rejoindb.consensus.model.GroupId;
import io.rejoindb.consensus.model.LogIndex;
import io.rejoindb.consensus.model.LogPosition;
import io.rejoindb.consensus.model.Term;
import io.rejoindb.consensus.model.Watermark;
import io.rejoindb.consensus.port.OutsideWatermarks.Answers;
import io.rejoindb.platform.disk.LocalDisk;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Fetches and syncs of group 0, whose observers have changed or are partly down. */
class ObserverOutageTest {
  private static final GroupId GROUP = new GroupId(0);
  private static final Duration TIMEOUT = Duration.ofMillis(900);
  private static final Watermark WATERMARK =
      new Watermark(GossipCluster.HISTORY_ID, 1, new LogPosition(new Term(2), new LogIndex(10)));

  private final List<LocalDisk> disks = new ArrayList<>();
  @TempDir Path directory;
  private ManualNetwork network;
  private List<ManualNetwork.Replica> replicas;

  @AfterEach
  void closeDisks() {
    disks.forEach(LocalDisk::close);
  }

  @Test
  @ExpectedToFail(
      value = "An observer that was chosen later never becomes senior",
      withExceptions = AssertionError.class)
  void recoveryGoesOnWithoutTheLastInitialObserver() throws IOException {
    ClusterLayout initial = createLayout(6);
    List<GroupId> observers = Observers.choose(initial, GROUP).groups();
    startCluster(initial.withoutGroup(observers.get(0)).withoutGroup(observers.get(1)));
    stopGroup(observers.get(2));

    assertThat(fetchWatermarks().awaitedObservers()).isEmpty();
  }

  @Test
  @ExpectedToFail(
      value = "An added observer counts only once the store has applied its ballot",
      withExceptions = AssertionError.class)
  void recoveryCountsAddedObserversAfterAPowerCut() throws IOException {
    startCluster(createLayout(3).withAddedGroups(3));
    applyBallot(GroupList.EMPTY); // The ballot is in the log, but the store was not flushed.
    stopGroup(new GroupId(1));

    assertThat(fetchWatermarks().awaitedObservers()).isEmpty();
  }

  @Test
  @ExpectedToFail(
      value = "The observers come from the local file, not from the log",
      withExceptions = AssertionError.class)
  void syncOmitsAGroupThatOnlyTheLogHasRemoved() throws IOException {
    startCluster(createLayout(4));
    applyBallot(new GroupList(4, List.of(new GroupId(3))));
    stopGroup(new GroupId(3));

    assertThat(syncWatermark().awaitedObservers()).isEmpty();
  }

  /** Between a release and this sync, the slots of a move have no owner. */
  @Test
  @ExpectedToFail(
      value = "A sync needs a majority of every observer group",
      withExceptions = AssertionError.class)
  void syncGoesOnWithoutOneOfThreeObserverGroups() throws IOException {
    startCluster(createLayout(4));
    stopGroup(new GroupId(3));

    assertThat(syncWatermark().awaitedObservers()).isEmpty();
  }

  @Test
  @ExpectedToFail(
      value = "An observer of peer protocol 3 is never counted",
      withExceptions = AssertionError.class)
  void syncGoesOnBesideObserversOfRelease020() throws IOException {
    startCluster(createLayout(2));
    network.protocol = PeerProtocol.V3;

    assertThat(syncWatermark().awaitedObservers()).isEmpty();
  }

  /** Starts all replicas, and completes a ballot with its sync. */
  private void startCluster(ClusterLayout layout) throws IOException {
    network = new ManualNetwork(layout);
    replicas = network.startAllReplicas();
    for (ManualNetwork.Replica replica : replicas) {
      Path volume = directory.resolve(replica.topology.getSelf().name().value());
      disks.add(LocalDisk.lock(Files.createDirectory(volume)));
      WatermarkFile file = new WatermarkFile(disks.getLast(), layout.getGroupIdLimit());
      replica.agent.getWatermarkStore().attachFile(file, List.of(), Runnable::run, Runnable::run);
    }
    applyBallot(GroupList.ofLayout(layout));
    if (!syncWatermark().hasQuorum()) {
      throw new IllegalStateException("a sync of the healthy cluster has no quorum");
    }
  }

  private void applyBallot(GroupList groups) {
    Topology topology = replicas.getFirst().topology;
    topology.setOwnership(
        SlotOwnership.createInitial(topology.getLayout().getInitialSlots(GROUP))
            .withBallotState(BallotState.NONE.withAssignment(groups)));
  }

  private void stopGroup(GroupId group) {
    replicas.stream()
        .filter(replica -> replica.topology.getOwnGroup().equals(group))
        .forEach(replica -> replica.partitionId = 1);
  }

  private Answers fetchWatermarks() {
    return runRound(onFinished -> replicas.getFirst().agent.fetchFromQuorum(TIMEOUT, onFinished));
  }

  private Answers syncWatermark() {
    return runRound(
        onFinished -> replicas.getFirst().agent.syncWatermark(WATERMARK, TIMEOUT, onFinished));
  }

  private Answers runRound(Consumer<Consumer<Answers>> round) {
    CompletableFuture<Answers> result = new CompletableFuture<>();
    round.accept(result::complete);
    network.advanceTime(Duration.ofMinutes(1));
    return result.resultNow();
  }

  private static ClusterLayout createLayout(int groupCount) {
    return new ClusterLayout("orders", groupCount, 3, 0);
  }
}

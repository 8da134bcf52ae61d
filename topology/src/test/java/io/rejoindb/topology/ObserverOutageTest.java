package io.rejoindb.topology;

import static org.assertj.core.api.Assertions.assertThat;

import io.rejoindb.config.BallotState;
import io.rejoindb.config.ClusterLayout;
import io.rejoindb.config.GroupList;
import io.rejoindb.config.SlotBallot;
import io.rejoindb.config.SlotOwnership;
import io.rejoindb.consensus.codec.PeerProtocol;
import io.rejoindb.consensus.model.GroupFormat;
import io.rejoindb.consensus.model.GroupId;
import io.rejoindb.consensus.model.LogIndex;
import io.rejoindb.consensus.model.LogPosition;
import io.rejoindb.consensus.model.MemberKind;
import io.rejoindb.consensus.model.Seat;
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
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Fetches and syncs of group 0, whose observers have changed or are partly down. */
class ObserverOutageTest {
  private static final GroupId GROUP = new GroupId(0);
  private static final Duration TIMEOUT = Duration.ofMillis(900);
  private static final Watermark WATERMARK =
      new Watermark(GossipCluster.HISTORY_ID, 1, new LogPosition(new Term(2), new LogIndex(10)));
  private static final Watermark LATER_WATERMARK =
      new Watermark(GossipCluster.HISTORY_ID, 1, new LogPosition(new Term(2), new LogIndex(11)));

  private final List<LocalDisk> disks = new ArrayList<>();
  @TempDir Path directory;
  private ManualNetwork network;
  private List<ManualNetwork.Replica> replicas;

  @AfterEach
  void closeDisks() {
    disks.forEach(LocalDisk::close);
  }

  @Test
  void recoveryGoesOnWithoutTheLastInitialObserver() throws IOException {
    ClusterLayout initial = createLayout(6);
    List<GroupId> observers = Observers.choose(initial, GROUP).groups();
    startCluster(initial.withoutGroup(observers.get(0)).withoutGroup(observers.get(1)));
    stopGroup(observers.get(2));

    assertThat(fetchWatermarks().awaitedObservers()).isEmpty();
  }

  @Test
  @ExpectedToFail(
      value = "A leader whose layout lacks the added observers syncs at the initial one alone",
      withExceptions = AssertionError.class)
  void recoveryGoesOnWithoutTheLastInitialObserverBesideAddedOnes() throws IOException {
    startCluster(createLayout(3).withAddedGroups(2).withoutGroup(new GroupId(1)));
    stopGroup(new GroupId(2));

    assertThat(fetchWatermarks().awaitedObservers()).isEmpty();
  }

  @Test
  @ExpectedToFail(
      value = "A coordinator whose store and layout lack a removal counts the removed group",
      withExceptions = AssertionError.class)
  void recoveryFromBeforeARemovalHearsOfALaterSync() throws IOException {
    ClusterLayout layout = createLayout(2).withAddedGroups(1);
    startCluster(layout);
    applyBallot(GroupList.ofLayout(layout.withoutGroup(new GroupId(1))));
    ManualNetwork.Replica coordinator = replicas.get(1); // It has applied no ballot.
    coordinator.partitionId = 2;
    GossipAgent leader = replicas.getFirst().agent;
    runRound(onFinished -> leader.syncWatermark(LATER_WATERMARK, TIMEOUT, onFinished));
    stopGroup(new GroupId(2));
    coordinator.partitionId = 0;

    Answers answers =
        runRound(onFinished -> coordinator.agent.fetchFromQuorum(TIMEOUT, onFinished));

    assertThat(answers)
        .matches(result -> !result.hasQuorum() || result.watermarks().contains(LATER_WATERMARK));
  }

  @Test
  void recoveryCountsAddedObserversAfterAPowerCut() throws IOException {
    startCluster(createLayout(3).withAddedGroups(3));
    applyBallot(GroupList.EMPTY); // The ballot is in the log, but the store was not flushed.
    stopGroup(new GroupId(1));

    assertThat(fetchWatermarks().awaitedObservers()).isEmpty();
  }

  @Test
  void syncOmitsAGroupThatOnlyTheLogHasRemoved() throws IOException {
    startCluster(createLayout(4));
    applyBallot(new GroupList(4, List.of(new GroupId(3))));
    stopGroup(new GroupId(3));

    assertThat(syncWatermark().awaitedObservers()).isEmpty();
  }

  /** Between a release and this sync, the slots of a move have no owner. */
  @Test
  void syncGoesOnWithoutOneOfThreeObserverGroups() throws IOException {
    startCluster(createLayout(4));
    stopGroup(new GroupId(3));

    assertThat(syncWatermark().awaitedObservers()).isEmpty();
  }

  @Test
  void syncGoesOnBesideObserversOfRelease020() throws IOException {
    startCluster(createLayout(2));
    network.protocol = PeerProtocol.V3;
    assertThat(syncWatermark().hasQuorum()).isFalse();

    setFormat(new GroupFormat(5));

    assertThat(syncWatermark().awaitedObservers()).isEmpty();
  }

  @Test
  void syncNeedsEveryObserverGroupBeforeFormat7AndDuringABallot() throws IOException {
    startCluster(createLayout(4));
    stopGroup(new GroupId(3));
    setFormat(GroupFormat.V6);
    assertThat(syncWatermark().hasQuorum()).isFalse();

    setFormat(GroupFormat.V7);
    applyBallotState(
        BallotState.NONE.withLock(new SlotBallot(1, new UUID(0, 1)), GroupList.EMPTY, 0));

    assertThat(syncWatermark().hasQuorum()).isFalse();
  }

  @Test
  void reportsTheAwaitedObserversUntilASyncIsNotRepeated() throws IOException {
    startCluster(createLayout(2));
    stopGroup(new GroupId(1));
    GossipAgent leader = replicas.getFirst().agent;

    leader.syncWatermark(WATERMARK, TIMEOUT, _ -> {});
    network.advanceTime(TIMEOUT);
    assertThat(leader.listObserversAwaitedBySync())
        .isEqualTo(createLayout(2).getMembers(new GroupId(1)));

    network.advanceTime(Duration.ofSeconds(1));
    assertThat(leader.listObserversAwaitedBySync()).isEmpty();
  }

  @Test
  @ExpectedToFail(
      value = "A coordinator with the earlier layout may read from any one of its observer groups",
      withExceptions = AssertionError.class)
  void syncGoesOnWithoutOneOfThreeObserverGroupsAfterAGrowth() throws IOException {
    startCluster(createLayout(3).withAddedGroups(1));
    stopGroup(new GroupId(1));

    assertThat(syncWatermark().awaitedObservers()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void recoveryWaitsWhileTheObserversHearALeader(boolean isLeaderCutOff) throws IOException {
    startCluster(createLayout(4));
    ManualNetwork.Replica leader = replicas.get(1);
    leader.status = createLeaderStatus(leader);
    network.advanceTime(Duration.ofSeconds(1));
    assertThat(fetchWatermarks())
        .matches(answers -> !answers.hasQuorum())
        .extracting(Answers::servingLeader)
        .isEqualTo(leader.topology.getSelf().name());

    if (isLeaderCutOff) {
      leader.partitionId = 1;
      network.advanceTime(Duration.ofMillis(2_500));
    } else {
      leader.status = OwnStatus.NONE;
      leader.agent.onLeaderChanged(null);
    }

    assertThat(fetchWatermarks().hasQuorum()).isTrue();
  }

  /** All processes have started at the same moment, as after a power cut. */
  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2, 3, 4})
  void someObserverSavesAPositionWithinTwoSeconds(int delaySeconds) throws IOException {
    startCluster(new ClusterLayout("orders", 2, 5, 0));
    network.advanceTime(Duration.ofSeconds(delaySeconds));
    replicas
        .subList(0, 5)
        .forEach(member -> member.status = new OwnStatus(LATER_WATERMARK, new Term(2), List.of()));

    network.advanceTime(Duration.ofSeconds(2));

    assertThat(disks)
        .anyMatch(disk ->
            new WatermarkFile(disk, 2).read().contains(new GroupWatermark(GROUP, LATER_WATERMARK)));
  }

  private static OwnStatus createLeaderStatus(ManualNetwork.Replica leader) {
    return new OwnStatus(
        null,
        new Term(2),
        List.of(Seat.createAbsent(leader.topology.getSelf().name(), MemberKind.DATA)));
  }

  private void setFormat(GroupFormat format) {
    replicas.getFirst().status = new OwnStatus(null, Term.ZERO, List.of(), Set.of(), format);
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
    replicas.getFirst().status = new OwnStatus(null, Term.ZERO, List.of());
    applyBallot(GroupList.ofLayout(layout));
    if (!syncWatermark().hasQuorum()) {
      throw new IllegalStateException("a sync of the healthy cluster has no quorum");
    }
  }

  private void applyBallot(GroupList groups) {
    applyBallotState(BallotState.NONE.withAssignment(groups));
  }

  private void applyBallotState(BallotState state) {
    Topology topology = replicas.getFirst().topology;
    topology.setOwnership(
        SlotOwnership.createInitial(topology.getLayout().getInitialSlots(GROUP))
            .withBallotState(state));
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

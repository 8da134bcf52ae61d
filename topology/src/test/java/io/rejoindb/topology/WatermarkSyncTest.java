package io.rejoindb.topology;

import static org.assertj.core.api.Assertions.assertThat;

import io.rejoindb.config.BallotState;
import io.rejoindb.config.ClusterLayout;
import io.rejoindb.config.GroupList;
import io.rejoindb.config.SlotOwnership;
import io.rejoindb.consensus.model.GroupId;
import io.rejoindb.consensus.model.HistoryId;
import io.rejoindb.consensus.model.Lineage;
import io.rejoindb.consensus.model.LogIndex;
import io.rejoindb.consensus.model.LogPosition;
import io.rejoindb.consensus.model.MemberName;
import io.rejoindb.consensus.model.RecoveryMark;
import io.rejoindb.consensus.model.Term;
import io.rejoindb.consensus.model.Watermark;
import io.rejoindb.consensus.port.OutsideWatermarks.Answers;
import io.rejoindb.platform.disk.LocalDisk;
import io.rejoindb.topology.ManualNetwork.Replica;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class WatermarkSyncTest {
  private static final ClusterLayout LAYOUT = new ClusterLayout("orders", 2, 3, 0);
  private static final GroupId GROUP = new GroupId(0);
  private static final Duration TIMEOUT = Duration.ofMillis(900);
  private static final Watermark WATERMARK = createWatermark(1, 1);

  private final ManualNetwork network = new ManualNetwork(LAYOUT);
  private final List<Replica> replicas = network.startAllReplicas();
  private final List<LocalDisk> disks = new ArrayList<>();
  @TempDir Path directory;

  @AfterEach
  void closeDisks() throws IOException {
    for (LocalDisk disk : disks) {
      disk.close();
    }
  }

  @Test
  void completesOnlyOnceAMajorityHasWrittenTheFile() throws IOException {
    List<Runnable> pendingWrites = new ArrayList<>();
    attachFile(3, Runnable::run);
    WatermarkFile slowFile = attachFile(4, pendingWrites::add);

    var result = startSync(WATERMARK);
    network.advanceTime(TIMEOUT.dividedBy(2));
    assertThat(result).isNotDone();
    pendingWrites.forEach(Runnable::run);
    network.advanceTime(Duration.ZERO);

    assertThat(result).isCompletedWithValueMatching(Answers::hasQuorum);
    assertThat(slowFile.read()).containsExactly(new GroupWatermark(GROUP, WATERMARK));
  }

  @Test
  void anObserverWithoutAVolumeDoesNotCount() throws IOException {
    attachFile(3, Runnable::run);

    assertThat(syncWatermark(WATERMARK).awaitedObservers())
        .extracting(MemberName::value)
        .containsExactly("orders-1-1", "orders-1-2");
  }

  @Test
  void onlyTheFirstHistoryOfAnEpochAndLaterEpochsAreSynced() throws IOException {
    attachFile(3, Runnable::run);
    attachFile(4, Runnable::run);

    assertThat(syncWatermark(WATERMARK).hasQuorum()).isTrue();
    assertThat(syncWatermark(createWatermark(2, 1)).hasQuorum()).isFalse();
    assertThat(syncWatermark(createWatermark(3, 0)).hasQuorum()).isFalse();
    assertThat(syncWatermark(createWatermark(4, 2)).hasQuorum()).isTrue();
  }

  @Test
  void aMemberLearnsOfAWatermarkThatItsOwnLaterOneDoesNotReplace() {
    RecoveryMark recovery = new RecoveryMark(new LogPosition(new Term(4), new LogIndex(100)), 7);
    Watermark recovered =
        new Watermark(
            WATERMARK.historyId(), 1, recovery.position(), Lineage.EMPTY.append(recovery));
    replicas.getFirst().status = new OwnStatus(recovered, new Term(4), List.of());
    network.advanceTime(Duration.ofSeconds(20));

    replicas
        .getLast()
        .agent
        .getWatermarkStore()
        .addStored(List.of(new GroupWatermark(GROUP, WATERMARK)));
    network.advanceTime(Duration.ofSeconds(5));

    assertThat(replicas.getFirst().agent.listKnownWatermarks())
        .containsExactlyInAnyOrder(recovered, WATERMARK);
  }

  @Test
  void addedGroupsCountOnlyOnceABallotListsThem() throws IOException {
    attachFile(3, Runnable::run);
    attachFile(4, Runnable::run);
    Topology topology = replicas.getFirst().topology;
    ClusterLayout grown = LAYOUT.withAddedGroups(2);
    topology.refreshConfiguration(grown);

    assertThat(syncWatermark(WATERMARK).hasQuorum()).isTrue();
    assertThat(fetchWatermarks().hasQuorum()).isTrue();

    topology.setOwnership(
        SlotOwnership.createInitial(LAYOUT.getInitialSlots(GROUP))
            .withBallotState(BallotState.NONE.withAssignment(GroupList.ofLayout(grown))));

    assertThat(syncWatermark(WATERMARK).hasQuorum()).isFalse();
    assertThat(fetchWatermarks().awaitedObservers()).hasSize(6);
  }

  @Test
  void observersDoNotAnswerAGroupThatWasRemoved() {
    assertThat(fetchWatermarks().hasQuorum()).isTrue();

    replicas.stream()
        .filter(replica -> !replica.topology.getOwnGroup().equals(GROUP))
        .forEach(replica -> replica.topology.refreshConfiguration(LAYOUT.withoutGroup(GROUP)));

    assertThat(fetchWatermarks().hasQuorum()).isFalse();
  }

  @Test
  void aLayoutWithoutTheOnlyObserversIsNoQuorum() throws IOException {
    attachFile(3, Runnable::run);
    attachFile(4, Runnable::run);
    network.advanceTime(Duration.ofSeconds(1));
    Topology topology = replicas.getFirst().topology;
    topology.refreshConfiguration(new ClusterLayout("orders", 1, 3, 0));

    assertThat(syncWatermark(WATERMARK).hasQuorum()).isFalse();
    assertThat(fetchWatermarks().awaitedObservers()).isEqualTo(LAYOUT.getMembers(new GroupId(1)));

    topology.refreshConfiguration(LAYOUT);

    assertThat(syncWatermark(WATERMARK).hasQuorum()).isTrue();
  }

  @Test
  void observersTellTheirWatermarksToAMemberThatDoesNotAsk() {
    List<Replica> members = replicas.subList(0, 3);
    members.forEach(
        member -> member.topology.refreshConfiguration(new ClusterLayout("orders", 1, 3, 0)));
    network.advanceTime(Duration.ofSeconds(2));
    Watermark laterWatermark = createWatermark(2, 2);
    replicas
        .subList(3, 6)
        .forEach(observer ->
            observer
                .agent
                .getWatermarkStore()
                .addStored(List.of(new GroupWatermark(GROUP, laterWatermark))));

    network.advanceTime(Duration.ofSeconds(6));

    assertThat(members)
        .anyMatch(member -> member.agent.listKnownWatermarks().contains(laterWatermark));
  }

  private Answers fetchWatermarks() {
    CompletableFuture<Answers> result = new CompletableFuture<>();
    replicas.getFirst().agent.fetchWatermarks(TIMEOUT, result::complete);
    network.advanceTime(TIMEOUT);
    assertThat(result).isDone();
    return result.join();
  }

  private WatermarkFile attachFile(int replicaIndex, Executor blockingExecutor) throws IOException {
    disks.add(LocalDisk.lock(Files.createDirectory(directory.resolve("volume-" + replicaIndex))));
    WatermarkFile file = new WatermarkFile(disks.getLast(), 2);
    replicas
        .get(replicaIndex)
        .agent
        .getWatermarkStore()
        .attachFile(file, List.of(), blockingExecutor, Runnable::run);
    return file;
  }

  private CompletableFuture<Answers> startSync(Watermark watermark) {
    CompletableFuture<Answers> result = new CompletableFuture<>();
    replicas.getFirst().agent.syncWatermark(watermark, TIMEOUT, result::complete);
    return result;
  }

  private Answers syncWatermark(Watermark watermark) {
    var result = startSync(watermark);
    network.advanceTime(TIMEOUT);
    assertThat(result).isDone();
    return result.join();
  }

  private static Watermark createWatermark(int historyNumber, int epoch) {
    return new Watermark(
        new HistoryId(new UUID(0, historyNumber)),
        epoch,
        new LogPosition(new Term(3), new LogIndex(700)));
  }
}

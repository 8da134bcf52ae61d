package io.rejoindb.topology;

import static org.assertj.core.api.Assertions.assertThat;

import io.rejoindb.config.ClusterLayout;
import io.rejoindb.config.MemberDirectory;
import io.rejoindb.consensus.model.Address;
import io.rejoindb.consensus.model.GroupId;
import io.rejoindb.consensus.model.LogIndex;
import io.rejoindb.consensus.model.LogPosition;
import io.rejoindb.consensus.model.MemberAddress;
import io.rejoindb.consensus.model.MemberKind;
import io.rejoindb.consensus.model.MemberName;
import io.rejoindb.consensus.model.Seat;
import io.rejoindb.consensus.model.Term;
import io.rejoindb.consensus.model.Watermark;
import io.rejoindb.consensus.port.OutsideWatermarks.Answers;
import io.rejoindb.platform.disk.LocalDisk;
import io.rejoindb.topology.ManualNetwork.Replica;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * A process that has just started has no views, and its neighbors are not where the layout says.
 */
class NeighborDiscoveryTest {
  private static final ClusterLayout LAYOUT = new ClusterLayout("orders", 2, 3, 0);
  private static final GroupId OWN_GROUP = new GroupId(0);
  private static final GroupId OTHER_GROUP = new GroupId(1);
  private static final List<MemberAddress> INITIAL_NEIGHBORS =
      createMembers("orders-1-0", "orders-1-1", "orders-1-2");
  private static final List<MemberAddress> RENAMED_NEIGHBORS =
      createMembers("orders-1-3", "orders-1-4", "orders-1-5");
  private static final MemberAddress COORDINATOR = createMember("orders-0-0");
  private static final MemberDirectory TEMPLATE =
      name -> Optional.of(GossipCluster.getAddress(name));
  private static final MemberDirectory EMPTY_DIRECTORY = _ -> Optional.empty();
  private static final Duration FETCH_TIMEOUT = Duration.ofMillis(1500);
  private static final Term TERM = new Term(3);
  private static final Watermark WATERMARK =
      new Watermark(GossipCluster.HISTORY_ID, 0, new LogPosition(TERM, new LogIndex(700)));

  private final ManualNetwork network = new ManualNetwork(LAYOUT);

  @Test
  void fetchesAtOnceFromRenamedNeighborsThatTheAddressBookLists() {
    RENAMED_NEIGHBORS.forEach(member -> startWithWatermark(member, EMPTY_DIRECTORY));

    var result = startFetch(createDirectory(RENAMED_NEIGHBORS));
    network.advanceTime(Duration.ZERO);

    assertThat(result).isCompletedWithValue(List.of(WATERMARK));
  }

  @Test
  void waitsForMovedNeighborsWithoutALeaderToRedial() {
    INITIAL_NEIGHBORS.forEach(member ->
        startWithWatermark(new MemberAddress(member.name(), new Address("moved", 7000)), TEMPLATE));
    network.advanceTime(Duration.ofSeconds(20));

    var result = startFetch(TEMPLATE);
    network.advanceTime(Duration.ofSeconds(3));

    assertThat(result).isCompletedWithValue(List.of(WATERMARK));
  }

  @Test
  void waitsForNeighborsThatStartLaterThanOneWithAnEmptyVolume() {
    network.startReplica(INITIAL_NEIGHBORS.getFirst(), TEMPLATE);

    var result = startFetch(TEMPLATE);
    network.advanceTime(Duration.ofSeconds(30));
    assertThat(result).isNotDone();
    INITIAL_NEIGHBORS.subList(1, 3).forEach(member -> startWithWatermark(member, TEMPLATE));
    network.advanceTime(Duration.ofMillis(500));

    assertThat(result).isCompletedWithValue(List.of(WATERMARK));
  }

  @Test
  void namesSilentNeighborsUntilAMajorityHasAnswered() {
    Replica coordinator = network.startReplica(COORDINATOR, TEMPLATE);
    network.startReplica(INITIAL_NEIGHBORS.get(0), TEMPLATE);
    assertThat(fetchAwaitedNeighbors(coordinator))
        .extracting(MemberName::value)
        .containsExactly("orders-1-1", "orders-1-2");

    network.startReplica(INITIAL_NEIGHBORS.get(1), TEMPLATE);
    assertThat(fetchAwaitedNeighbors(coordinator)).isEmpty();
  }

  @Test
  void namesSilentNeighborsEvenIfOneHasAWatermark() {
    startWithWatermark(INITIAL_NEIGHBORS.getFirst(), TEMPLATE);

    assertThat(fetchAwaitedNeighbors(network.startReplica(COORDINATOR, TEMPLATE))).hasSize(2);
  }

  @Test
  void endsFetchAtOnceIfAllNeighborsAnswerWithoutAWatermark() {
    INITIAL_NEIGHBORS.forEach(member -> network.startReplica(member, TEMPLATE));

    var result = startFetch(TEMPLATE);
    network.advanceTime(Duration.ZERO);

    assertThat(result).isCompletedWithValue(List.of());
  }

  @Test
  void linksGroupsWhoseMembersWereAllRenamedAndReportsToEachSeat() {
    List<Replica> neighbors = startRenamedNeighbors();
    Replica replica =
        network.startReplica(createMember("orders-0-3"), createDirectory(RENAMED_NEIGHBORS));
    replica.status = new OwnStatus(WATERMARK, TERM, List.of());

    network.advanceTime(Duration.ofSeconds(5));

    assertThat(replica.topology.getTerm(OTHER_GROUP)).isEqualTo(TERM);
    assertThat(neighbors)
        .allSatisfy(neighbor ->
            assertThat(neighbor.agent.getWatermarkStore().getForGroup(OWN_GROUP))
                .containsExactly(new GroupWatermark(OWN_GROUP, WATERMARK)));
  }

  @Test
  void listsTheAddedMembersOfAViewOrElseTheStoredOnes() {
    Topology topology =
        network.startReplica(COORDINATOR, createDirectory(RENAMED_NEIGHBORS)).topology;

    topology.mergeView(
        new GroupView(
            OWN_GROUP,
            1,
            1,
            TERM,
            COORDINATOR,
            createMembers("orders-0-0", "orders-0-3", "orders-0-1")));

    assertThat(topology.listAddedMembers())
        .extracting(MemberName::value)
        .containsExactly("orders-0-3", "orders-0-1", "orders-1-3", "orders-1-4", "orders-1-5");
  }

  @Test
  void savesReplacementNamesAndKeepsThemUntilTheirGroupHasAView(@TempDir Path directory)
      throws IOException {
    try (LocalDisk disk = LocalDisk.lock(directory)) {
      Replica replica = network.startReplica(COORDINATOR, createDirectory(RENAMED_NEIGHBORS));
      MemberName storedName = new MemberName("orders-1-9");
      replica.agent.getMemberNameStore().attachDisk(disk, List.of(storedName), Runnable::run);
      replica.topology.mergeView(
          new GroupView(
              OWN_GROUP,
              1,
              1,
              TERM,
              COORDINATOR,
              createMembers("orders-0-0", "orders-0-3", "orders-0-2")));
      network.advanceTime(Duration.ofSeconds(2));
      assertThat(MemberNameStore.readNames(disk))
          .extracting(MemberName::value)
          .containsExactly("orders-0-3", "orders-1-9");

      startRenamedNeighbors();
      network.advanceTime(Duration.ofSeconds(5));

      assertThat(MemberNameStore.readNames(disk))
          .extracting(MemberName::value)
          .containsExactly("orders-0-3", "orders-1-3", "orders-1-4", "orders-1-5");
    }
  }

  /** Starts a group with a leader, whose members cannot dial the other group. */
  private List<Replica> startRenamedNeighbors() {
    MemberDirectory directory =
        name ->
            LAYOUT
                .parseGroup(name)
                .filter(OTHER_GROUP::equals)
                .map(_ -> GossipCluster.getAddress(name));
    List<Replica> neighbors =
        RENAMED_NEIGHBORS.stream().map(member -> network.startReplica(member, directory)).toList();
    List<Seat> seats =
        RENAMED_NEIGHBORS.stream()
            .map(member -> Seat.createAbsent(member.name(), MemberKind.DATA))
            .toList();
    neighbors.getFirst().status = new OwnStatus(null, TERM, seats);
    return neighbors;
  }

  private void startWithWatermark(MemberAddress member, MemberDirectory directory) {
    network
        .startReplica(member, directory)
        .agent
        .getWatermarkStore()
        .addStored(List.of(new GroupWatermark(OWN_GROUP, WATERMARK)));
  }

  private CompletableFuture<List<Watermark>> startFetch(MemberDirectory directory) {
    return startFetch(network.startReplica(COORDINATOR, directory));
  }

  /** Repeats the fetch until a quorum has answered, as a coordinator does. */
  private static CompletableFuture<List<Watermark>> startFetch(Replica coordinator) {
    CompletableFuture<Answers> result = new CompletableFuture<>();
    coordinator.agent.fetchWatermarks(FETCH_TIMEOUT, result::complete);
    return result.thenCompose(answers ->
        answers.hasQuorum()
            ? CompletableFuture.completedFuture(answers.watermarks())
            : startFetch(coordinator));
  }

  private List<MemberName> fetchAwaitedNeighbors(Replica coordinator) {
    CompletableFuture<List<MemberName>> result = new CompletableFuture<>();
    coordinator.agent.fetchWatermarks(
        FETCH_TIMEOUT, answers -> result.complete(answers.awaitedObservers()));
    network.advanceTime(Duration.ofSeconds(6));
    assertThat(result).isCompleted();
    return result.join();
  }

  private static MemberDirectory createDirectory(List<MemberAddress> replacements) {
    return new MemberDirectory() {
      @Override
      public Optional<Address> findAddress(MemberName name) {
        return TEMPLATE.findAddress(name);
      }

      @Override
      public List<MemberName> listReplacementNames(GroupId group) {
        return replacements.stream()
            .map(MemberAddress::name)
            .filter(name -> LAYOUT.parseGroup(name).equals(Optional.of(group)))
            .toList();
      }
    };
  }

  private static List<MemberAddress> createMembers(String... names) {
    return Stream.of(names).map(NeighborDiscoveryTest::createMember).toList();
  }

  private static MemberAddress createMember(String name) {
    MemberName memberName = new MemberName(name);
    return new MemberAddress(memberName, GossipCluster.getAddress(memberName));
  }
}

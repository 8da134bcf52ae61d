package io.rejoindb.admin.status;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.gson.JsonObject;
import com.google.gson.JsonParser;
import io.rejoindb.admin.AdminException;
import io.rejoindb.admin.FakeCluster;
import io.rejoindb.admin.FakeProcess;
import io.rejoindb.admin.protocol.Json;
import io.rejoindb.admin.protocol.ProcessStatus;
import io.rejoindb.admin.protocol.SlotsReport;
import io.rejoindb.config.SlotOwnership;
import io.rejoindb.consensus.model.Address;
import io.rejoindb.consensus.model.GenerationId;
import io.rejoindb.consensus.model.GroupId;
import io.rejoindb.consensus.model.MemberName;
import io.rejoindb.consensus.model.Role;
import io.rejoindb.consensus.model.Term;
import io.rejoindb.consensus.status.RecoveryObstacle;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class GroupAnalysisTest {
  private static final GroupId GROUP = new GroupId(0);

  @TempDir Path directory;
  private FakeCluster cluster;

  @BeforeEach
  void createCluster() throws IOException {
    cluster = FakeCluster.createHealthy(directory, 1);
  }

  @Test
  void advisesToReturnTheVolumeOfAnAwaitedMemberThatRefusedAnother() {
    cluster.loseQuorum(GROUP, "orders-0-2");
    FakeProcess awaited = cluster.getProcess("orders-0-2");
    awaited.running = true;
    awaited.state = ProcessStatus.State.REFUSED;

    assertThat(cluster.client.getGroupStatus(GROUP).advice())
        .startsWith("The wrong volume is attached to orders-0-2")
        .doesNotContain("Start, resume");
  }

  @Test
  void advisesToReturnARefusedVolumeIfTooFewMembersAreUsable() {
    cluster.loseQuorum(GROUP, "orders-0-2");
    FakeProcess refusing = cluster.getProcess("orders-0-2");
    refusing.running = true;
    refusing.state = ProcessStatus.State.REFUSED;
    for (int index = 0; index < 5; index++) {
      cluster.getProcess("orders-0-" + index).obstacle =
          new RecoveryObstacle(
              RecoveryObstacle.Kind.TOO_FEW_USABLE_MEMBERS,
              List.of(new MemberName("orders-0-2")),
              "");
    }

    assertThat(cluster.client.getGroupStatus(GROUP).advice())
        .startsWith("The wrong volume is attached to orders-0-2: restart each on its own.")
        .endsWith("Only if a volume is gone for good, start its member on an empty one.");
  }

  @Test
  void listsTheAddressOfTheVoterBeforeThatOfItsWaitingReplacement() {
    FakeProcess voter = cluster.getProcess("orders-0-1");
    GroupView view = cluster.client.observeGroup(GROUP);
    Address replacementAddress = new Address("127.0.0.9", 7000);
    var waiting =
        new ProcessStatus(
            voter.name,
            ProcessStatus.State.WAITING_FOR_LOCK,
            "",
            List.of(),
            null,
            null,
            null,
            null,
            null,
            null,
            null,
            null);
    List<Observation> observations =
        Stream.concat(
                Stream.of(Observation.ofStatus(replacementAddress, waiting)),
                view.observations().stream())
            .toList();

    GroupStatus status = GroupAnalysis.analyze(new GroupView(GROUP, view.layout(), observations));

    assertThat(status.findMember(voter.name).orElseThrow().listAddresses())
        .containsExactly(voter.address, replacementAddress);
  }

  @Test
  void doesNotAdviseInitBecauseTheLeadersReplacementIsEmpty() {
    cluster.setLeader(GROUP, null);
    FakeProcess replacement = cluster.getProcess("orders-0-0");
    replacement.wipe();
    replacement.obstacle = new RecoveryObstacle(RecoveryObstacle.Kind.NO_MEMBERSHIP, List.of(), "");

    assertThat(cluster.client.getGroupStatus(GROUP).advice()).doesNotContain("init");
  }

  @Test
  void advisesARebuildIfEveryReplicaIsEmpty() {
    cluster.setLeader(GROUP, null);
    for (FakeProcess process : cluster.getProcesses(GROUP)) {
      process.wipe();
      process.obstacle = new RecoveryObstacle(RecoveryObstacle.Kind.NO_MEMBERSHIP, List.of(), "");
    }

    assertThat(cluster.client.getGroupStatus(GROUP).advice())
        .contains("rejoindb init", "--group 0 --accept-data-loss --from-backup DIRECTORY");
  }

  @Test
  void namesALeaderThatHasNotCommitted() {
    FakeProcess leader = cluster.getProcess("orders-0-0");
    leader.term = new Term(2);
    leader.servesAsLeader = false;

    GroupStatus status = cluster.client.getGroupStatus(GROUP);

    assertThat(status.reason()).contains("orders-0-0, has not committed");
    assertThat(status.advice()).contains("cannot replicate its log");
  }

  @Test
  void callsALeaderUnreachableOnlyIfItGaveNoStatus() {
    cluster.setLeader(GROUP, null);
    FakeProcess leader = cluster.getProcess("orders-0-0");
    cluster.getProcess("orders-0-1").heardLeader = leader.name;
    assertThat(cluster.client.getGroupStatus(GROUP).reason())
        .isEqualTo("It is changing its leader.");

    leader.running = false;
    assertThat(cluster.client.getGroupStatus(GROUP).reason())
        .contains("orders-0-0", "cannot be reached from here");
  }

  @Test
  void groupIsAvailableWhileItsLeaderServesBesideAnEmptyReplacement() {
    FakeProcess member = cluster.getProcess("orders-0-0");
    Observation leader = cluster.observe(member.name, member.address);
    cluster.setLeader(GROUP, null);
    member.wipe();
    member.address = new Address("127.0.0.9", 7000);
    cluster.readAddresses().put(member.name, member.address);

    GroupStatus status =
        GroupAnalysis.analyze(cluster.client.observeGroup(GROUP).withObservation(leader));

    assertThat(status.available()).isTrue();
    assertThat(status.healthy()).isFalse();
    assertThat(status.findMember(member.name).orElseThrow().listAddresses())
        .containsExactly(leader.address(), member.address);
  }

  @Test
  void advisesStartingTheOtherGroupsForWhichARecoveryWaits() {
    cluster.setLeader(GROUP, null);
    cluster.getProcess("orders-0-0").obstacle =
        new RecoveryObstacle(
            RecoveryObstacle.Kind.WAITING_FOR_OBSERVERS, List.of(new MemberName("orders-1-0")), "");

    assertThat(getStatus().reason()).startsWith("It waits for a majority of its observers");
    assertThat(getStatus().advice()).startsWith("Start or reconnect orders-1-0");
  }

  @Test
  void advisesADeclarationForAMemberOnAnEmptyVolume() {
    cluster.setLeader(GROUP, null);
    cluster.getProcess("orders-0-1").wipe();
    cluster.getProcess("orders-0-0").obstacle =
        new RecoveryObstacle(
            RecoveryObstacle.Kind.WAITING_FOR_VOLUMES, List.of(new MemberName("orders-0-1")), "");

    assertThat(getStatus().reason()).startsWith("It waits for the own volumes of orders-0-1");
    assertThat(StatusText.formatLossAdvice(getStatus(), "F"))
        .endsWith("rejoindb declare-lost --config F orders-0-1");
  }

  @Test
  void listsTheAddressOfALeaderThatItsReplacementHides() {
    FakeProcess member = cluster.getProcess("orders-0-0");
    Address leaderAddress = member.address;
    cluster.setLeader(GROUP, null);
    member.wipe();
    member.address = new Address("127.0.0.9", 7000);
    cluster.readAddresses().put(member.name, member.address);

    assertThat(getStatus().findMember(member.name).orElseThrow().listAddresses())
        .containsExactly(leaderAddress, member.address);
  }

  @Test
  void reportKeepsTheFieldNameOfTheFirstRelease() {
    Observation observation =
        cluster.observe(new MemberName("orders-0-0"), cluster.getProcess("orders-0-0").address);

    assertThat(Json.format(observation.findCore(GROUP).orElseThrow())).contains("\"tenure\":");
  }

  @Test
  void groupWithUnconfirmedSlotsIsUnavailable() {
    SlotOwnership ownership = SlotOwnership.createInitial(List.of()).withNeedsConfirmation(true);
    cluster.getProcess("orders-0-0").slots = new SlotsReport(GROUP, true, ownership, List.of());

    ClusterStatus status = cluster.client.getStatus();

    assertThat(status.healthyGroupCount()).isZero();
    assertThat(status.problems())
        .extracting(Problem::kind)
        .containsExactly(Problem.Kind.UNAVAILABLE);
    assertThat(status.groups().getFirst().advice())
        .contains("Then run: rejoindb assign-slots --config CONFIG");
  }

  @Test
  void advisesAnEmptyVolumeOnlyWhileTheGroupHasALeader() {
    FakeProcess refused = cluster.getProcess("orders-0-2");
    refused.state = ProcessStatus.State.REFUSED;
    assertMember("orders-0-2", MemberState.REFUSED, "or on an empty one");

    cluster.loseQuorum(GROUP, "orders-0-2");
    refused.running = true;

    assertMember("orders-0-2", MemberState.REFUSED, "not on an empty one");
  }

  @Test
  void reportsAHealthyGroupWithTheDocumentedJsonFields() {
    JsonObject group =
        JsonParser.parseString(Json.format(cluster.client.getStatus()))
            .getAsJsonObject()
            .getAsJsonArray("groups")
            .get(0)
            .getAsJsonObject();
    JsonObject member = group.getAsJsonArray("members").get(1).getAsJsonObject();

    assertThat(group.toString())
        .contains(
            "\"id\":0",
            "\"available\":true",
            "\"leader\":\"orders-0-0\"",
            "\"term\":1",
            "\"voter_count\":5",
            "\"waiting_for\":[]",
            "\"healthy\":true");
    assertThat(member.toString())
        .contains(
            "\"name\":\"orders-0-1\"",
            "\"address\":\"127.0.0.1:7003\"",
            "\"state\":\"follower\"",
            "\"generation\":1",
            "\"reason\":");
  }

  @ParameterizedTest
  @EnumSource(names = {"NO_ANSWER", "REJECTED"})
  void groupWithoutStatusIsUnknownEvenIfAnEmptyMemberAnswers(StatusFailure.Kind kind) {
    cluster.getProcesses(GROUP).forEach(process -> process.failureKind = kind);
    FakeProcess emptyMember = cluster.getProcess("orders-0-4");
    emptyMember.failureKind = null;
    emptyMember.restart();
    emptyMember.obstacle = new RecoveryObstacle(RecoveryObstacle.Kind.NO_MEMBERSHIP, List.of(), "");

    ClusterStatus status = cluster.client.getStatus();

    assertThat(status.groups().getFirst().unknown()).isTrue();
    assertThat(status.groups().getFirst().waitingFor()).isEmpty();
    assertThat(StatusText.formatCluster(status, "cluster.toml", true))
        .contains("UNKNOWN", "1 in an unknown state")
        .doesNotContainIgnoringCase("start it", "rejoindb init", "declare-lost", "not running");
  }

  @Test
  void reportsAClockThatIsWrongByOverASecond() {
    cluster.getProcess("orders-0-1").clockSkewMicros = 900_000L;
    assertThat(cluster.client.getGroupStatus(GROUP).healthy()).isTrue();

    cluster.getProcess("orders-0-2").clockSkewMicros = -2_500_000L;
    GroupStatus group = cluster.client.getGroupStatus(GROUP);

    assertThat(group.healthy()).isFalse();
    assertThat(group.reason())
        .contains("The clock of orders-0-2 is 2.5 s behind")
        .doesNotContain("orders-0-1");
    assertThat(Json.format(group))
        .contains("\"clock_skew_millis\":900", "\"clock_skew_millis\":-2500");
  }

  @Test
  void distinguishesMatchingStaleAndEmptyVolumes() {
    cluster.getProcess("orders-0-1").restart();
    cluster.getProcess("orders-0-2").restart();
    cluster.getProcess("orders-0-2").restart();
    cluster.getProcess("orders-0-3").wipe();

    assertMember("orders-0-1", MemberState.UNPROVEN, "a matching volume");
    assertMember("orders-0-2", MemberState.UNPROVEN, "a stale volume");
    assertMember("orders-0-3", MemberState.UNPROVEN, "an empty volume");
    assertThat(getStatus().voterCount()).isEqualTo(2);
  }

  @Test
  void passesOnWhoOwnsARefusedVolumeAndWhoHoldsALock() {
    cluster.getProcess("orders-0-1").state = ProcessStatus.State.REFUSED;
    cluster.getProcess("orders-0-1").detail = "it belongs to orders-7-1";
    cluster.getProcess("orders-0-2").state = ProcessStatus.State.WAITING_FOR_LOCK;
    cluster.getProcess("orders-0-2").detail = "held by process 42";

    assertMember("orders-0-1", MemberState.REFUSED, "it belongs to orders-7-1");
    assertMember("orders-0-2", MemberState.UNPROVEN, "held by process 42");
  }

  @Test
  void showsALearnersLag() {
    FakeProcess learner = cluster.getProcess("orders-0-1");
    learner.wipe();
    cluster.admit(GROUP, learner.name, Role.LEARNER);
    learner.lastIndex = 99_000;

    assertMember("orders-0-1", MemberState.LEARNER, "1000 entries behind");
  }

  @Test
  void doesNotCountAZombieThatBelievesItIsProven() {
    FakeProcess process = cluster.getProcess("orders-0-1");
    List<GenerationId> zombieGenerations = process.generations;
    process.restart();
    cluster.admit(GROUP, process.name, Role.VOTER);
    process.generations = zombieGenerations;

    assertMember("orders-0-1", MemberState.UNPROVEN, "admitted another process");
    assertThat(getStatus().voterCount()).isEqualTo(4);
  }

  @Test
  void findsAMovedMemberThroughTheMembershipWhenTheAddressFileIsLate() {
    FakeProcess process = cluster.getProcess("orders-0-1");
    process.address = new Address("127.0.0.1", 9000);
    cluster.admit(GROUP, process.name, Role.VOTER);

    assertThat(getStatus().healthy()).isTrue();
    assertThat(getStatus().findMember(process.name).orElseThrow().address())
        .isEqualTo(process.address);
  }

  @Test
  void namesTheAwaitedMemberEvenIfTheFirstResponderOnlyYields() {
    cluster.loseQuorum(GROUP, "orders-0-2");
    cluster.getProcess("orders-0-0").obstacle =
        new RecoveryObstacle(RecoveryObstacle.Kind.YIELDING, List.of(), "");

    assertThat(getStatus().available()).isFalse();
    assertThat(getStatus().waitingFor()).containsExactly(new MemberName("orders-0-2"));
  }

  @Test
  void allowsAStopOnlyIfASpareVoterRemains() {
    assertThat(checkStop("orders-0-0").safe()).isTrue();
    assertThat(checkStop("orders-0-0", "orders-witness-0").reason()).contains("last spare voter");
    assertThat(checkStop("orders-0-0", "orders-0-1", "orders-0-2").reason())
        .contains("lose its quorum");

    cluster.getProcess("orders-0-4").running = false;
    assertThat(checkStop("orders-0-1").safe()).isFalse();
    cluster.getProcess("orders-0-3").running = false;
    assertThat(checkStop("orders-0-4").safe()).as("stopping a non-voter costs nothing").isTrue();

    cluster.setLeader(GROUP, null);
    assertThat(checkStop("orders-0-4").safe()).isFalse();
  }

  @Test
  void aResponsiveVoterWithAFullDiskIsNoSpare() {
    assertThat(checkStop("orders-0-1").safe()).isTrue();
    int spareVoterCount = getStatus().spareVoterCount();

    cluster.getProcess("orders-0-2").state = ProcessStatus.State.DISK_FULL;

    assertThat(checkStop("orders-0-1").safe()).isFalse();
    assertThat(checkStop("orders-0-2").safe()).isTrue();
    assertThat(getStatus().spareVoterCount()).isEqualTo(spareVoterCount - 1);
  }

  @Test
  void refusesToJudgeStoppingAnUnknownName() {
    assertThatThrownBy(() -> checkStop("orders-0-9"))
        .isInstanceOf(AdminException.class)
        .hasMessageContaining("orders-0-9");
  }

  private StopSafety checkStop(String... names) {
    return cluster.client.checkSafeToStop(
        Stream.of(names).map(MemberName::new).collect(Collectors.toSet()));
  }

  private GroupStatus getStatus() {
    return cluster.client.getGroupStatus(GROUP);
  }

  private void assertMember(String name, MemberState expectedState, String expectedReason) {
    MemberStatus member = getStatus().findMember(new MemberName(name)).orElseThrow();
    assertThat(member.state()).isEqualTo(expectedState);
    assertThat(member.reason()).contains(expectedReason);
  }
}

package io.rejoindb.acceptance.faults;

import static io.rejoindb.acceptance.faults.GroupAssertions.GROUP;
import static io.rejoindb.acceptance.faults.GroupAssertions.KEY;
import static io.rejoindb.acceptance.faults.GroupAssertions.listLeaderFirst;
import static org.assertj.core.api.Assertions.assertThat;

import io.rejoindb.acceptance.fixture.Cli;
import io.rejoindb.acceptance.fixture.ClockFaults;
import io.rejoindb.acceptance.fixture.Clusters;
import io.rejoindb.acceptance.fixture.Conditions;
import io.rejoindb.acceptance.fixture.RespConnection;
import io.rejoindb.acceptance.fixture.SmallFileSystem;
import io.rejoindb.admin.protocol.AdminAction;
import io.rejoindb.client.Commands;
import io.rejoindb.client.RejoinClient;
import io.rejoindb.config.ClusterLayout;
import io.rejoindb.config.SlotSet;
import io.rejoindb.consensus.model.GroupId;
import io.rejoindb.consensus.model.MemberName;
import io.rejoindb.testbed.cluster.LocalCluster;
import io.rejoindb.testbed.cluster.ServerProcess;
import io.rejoindb.transport.TestCertificates;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junitpioneer.jupiter.ExpectedToFail;

/**
 * The stronger statements of {@code journal/promise-conflicts.md}. A failed setup throws another
 * exception than {@link AssertionError}, and so fails its test.
 */
@Execution(ExecutionMode.CONCURRENT)
class PromiseConflictsTest {
  private static final ClusterLayout LAYOUT = new ClusterLayout("orders", 1, 3, 0);

  @RegisterExtension final Clusters clusters = new Clusters();

  @Test
  @ExpectedToFail(
      value = "TLS checks a certificate against the local clock",
      withExceptions = AssertionError.class)
  void memberRejoinsWithAClockBeforeTheValidityOfItsCertificate() throws Exception {
    ClockFaults faults = new ClockFaults(clusters.createDirectory(), Cli.getLauncher());
    LocalCluster cluster =
        clusters.create(LAYOUT, 0, Map.of("tls.enabled", true), faults.getLauncher());
    TestCertificates.writeFiles(cluster.getOptions().directory().resolve("tls"));
    MemberName name = listLeaderFirst(clusters.start(cluster)).getLast();
    cluster.kill(List.of(name));

    faults.setSkew(name, Duration.ofHours(-1));
    ServerProcess process = cluster.start(name);
    Conditions.waitUntil(
        "a proof or a refused certificate",
        () -> process.hasLoggedEvent("PROVEN") || process.readLog().contains("not yet valid"));

    assertThat(process.readLog()).doesNotContain("not yet valid");
  }

  @Test
  void moveIsRefusedIfAStoppedReplicaOfItsTargetLacksSpace() throws Exception {
    SmallFileSystem fileSystem =
        clusters.closeLater(new SmallFileSystem(clusters.createDirectory(), 250));
    LocalCluster cluster =
        clusters.create(new ClusterLayout("orders", 2, 3, 0), 0, Clusters.STABLE_LEADER);
    MemberName name = cluster.getLayout().getMembers(GROUP).getLast();
    cluster.getVolumes().attachVolume(name, fileSystem.createVolume(name));
    clusters.start(cluster);
    assertThat(Cli.run("assign-slots", "--config", cluster.getConfig().getFile()).exitCode())
        .isZero();
    // The command would refuse by the statuses, before the target's leader has asked its members.
    Conditions.waitUntil("the leader's refusal", () -> isMoveRefusedByLeader(cluster));

    cluster.getProcess(name).stop();
    cluster.waitForLeader(GROUP);

    assertThat(isMoveRefusedForSpace(cluster)).as("the move is refused").isTrue();
  }

  @Test
  @ExpectedToFail(
      value = "A group of three may use its only spare voter",
      withExceptions = AssertionError.class)
  void probeRequiresASpareVoterInAGroupOfThree() throws Exception {
    LocalCluster cluster = clusters.start(clusters.create(LAYOUT, 0, Clusters.STABLE_LEADER));
    MemberName name = listLeaderFirst(cluster).getLast();

    // An election or a timeout is a transient refusal for another reason.
    String answer =
        GroupAssertions.waitForStopProbe(cluster, name, "safe to stop|.*last spare voter");

    assertThat(answer).contains("last spare voter");
  }

  @Test
  void groupAtUnlistedAddressesMeetsThroughAnotherGroup() throws Exception {
    ClusterLayout layout = new ClusterLayout("orders", 2, 3, 0);
    LocalCluster cluster = clusters.start(clusters.create(layout, 0, Map.of()));
    List<MemberName> members = layout.getMembers(GROUP);
    cluster.kill(members);
    members.forEach(cluster.getAddresses()::moveToSpareAddress);

    cluster.start(members);

    Conditions.waitUntil(
        "a recovery",
        () -> members.stream().allMatch(name -> cluster.getProcess(name).hasLoggedEvent("PROVEN")));
  }

  @Test
  @ExpectedToFail(
      value = "No process knows the address of another",
      withExceptions = AssertionError.class)
  void groupRecoversAtAddressesThatTheAddressFileLacks() throws Exception {
    LocalCluster cluster = clusters.start(clusters.create(LAYOUT, 0, Map.of()));
    cluster.killAll();
    cluster.getLocalNames().forEach(cluster.getAddresses()::moveToSpareAddress);

    cluster.startAll();
    cluster.waitUntilVolumesOpen();
    Thread.sleep(Duration.ofNanos(2 * cluster.getConfig().getTiming().witnessDelay()));
    List<MemberName> provenNames =
        cluster.getLocalNames().stream()
            .filter(name -> cluster.getProcess(name).hasLoggedEvent("PROVEN"))
            .toList();
    // The recovery after this update shows that only the addresses were missing.
    cluster.getAddresses().publishAddresses(cluster.getLocalNames());
    cluster.waitUntilHealthy();

    assertThat(provenNames).as("members proven before the update").isNotEmpty();
  }

  @Test
  @ExpectedToFail(
      value = "A stop waits for a client with unread replies of writes",
      withExceptions = AssertionError.class)
  void stopEndsWithin15SecondsWhileAClientHasUnreadReplies() throws Exception {
    LocalCluster cluster =
        clusters.start(clusters.create(LAYOUT, 0, Clusters.createSettings(Duration.ofSeconds(3))));
    RejoinClient client = clusters.connect(cluster);
    client.execute(Commands.set(KEY, new byte[8 << 20]));
    ServerProcess leader = cluster.getProcess(cluster.waitForLeader(GROUP));
    RespConnection connection = clusters.closeLater(new RespConnection(leader.getAddress()));
    // A transaction's write does not wait for the client to receive the reply of its read.
    for (String command : List.of("MULTI", "GET " + KEY, "DEL " + KEY, "EXEC")) {
      connection.send(command.split(" ", -1));
    }
    Conditions.waitUntil("the deletion", () -> client.execute(Commands.get(KEY)).isEmpty());

    leader.requestStop();
    Thread.sleep(Duration.ofSeconds(15));

    assertThat(leader.isAlive()).as("the process runs 15 s after SIGTERM").isFalse();
  }

  /** The peer links need 16 s for the writes, which is twice their timeout. */
  @Test
  void largeWritesAreRefusedInAnOverloadBeforeTheirTimeout() throws Exception {
    LocalCluster cluster =
        clusters.start(clusters.create(LAYOUT, 1, Clusters.createSettings(Duration.ofSeconds(3))));
    for (MemberName name : cluster.getLocalNames()) {
      cluster.getLinks().setBandwidth(cluster.getAddresses().getAddress(name), 16 << 20);
    }
    RejoinClient client = clusters.connect(cluster);
    var write = Commands.set(KEY, new BulkRecords(1, 8 << 20).createValue(0));
    client.execute(write);

    List<CompletableFuture<String>> outcomes =
        Stream.generate(() -> client.submit(write.withTimeout(Duration.ofSeconds(8))))
            .limit(32)
            .map(result ->
                result.handle((_, failure) -> failure == null ? "OK" : failure.toString()))
            .toList();

    assertThat(outcomes)
        .map(CompletableFuture::join)
        .noneMatch(outcome -> outcome.contains("timed out"));
  }

  private static boolean isMoveRefusedByLeader(LocalCluster cluster) {
    GroupId source = new GroupId(1);
    AdminAction move = new AdminAction.MoveSlots(SlotSet.ofRange(16_383, 16_383), GROUP);
    return cluster
        .getAdmin()
        .observeGroup(source)
        .findLeader()
        .filter(leader ->
            cluster
                .getAdmin()
                .send(leader.observation(), source, move)
                .detail()
                .contains(" MiB of free space"))
        .isPresent();
  }

  private static boolean isMoveRefusedForSpace(LocalCluster cluster) throws Exception {
    Cli.Result move =
        Cli.run("move-slots", "--config", cluster.getConfig().getFile(), "--slots=16383", "--to=0");
    if (move.exitCode() != 0 && !move.errorOutput().contains(" MiB of free space")) {
      throw new IllegalStateException("the move failed for another reason: " + move);
    }
    return move.exitCode() != 0;
  }
}

package io.rejoindb.acceptance.faults;

import static io.rejoindb.acceptance.faults.GroupAssertions.GROUP;
import static io.rejoindb.acceptance.faults.GroupAssertions.KEY;
import static io.rejoindb.acceptance.faults.GroupAssertions.listLeaderFirst;
import static io.rejoindb.testbed.cluster.LocalCluster.TIMEOUT;
import static org.assertj.core.api.Assertions.assertThat;

import io.rejoindb.acceptance.fixture.BackgroundLoad;
import io.rejoindb.acceptance.fixture.Clusters;
import io.rejoindb.acceptance.fixture.Conditions;
import io.rejoindb.admin.status.MemberState;
import io.rejoindb.client.Commands;
import io.rejoindb.consensus.model.MemberName;
import io.rejoindb.testbed.cluster.LocalCluster;
import io.rejoindb.testbed.cluster.ServerProcess;
import io.rejoindb.testbed.cluster.Treatment;
import io.rejoindb.testbed.cluster.Volumes;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** One member restarts on a bad volume while its group serves checked load. */
@Execution(ExecutionMode.CONCURRENT)
class RejoinTest {
  @RegisterExtension final Clusters clusters = new Clusters();

  @ParameterizedTest(name = "{0} witnesses")
  @ValueSource(ints = {0, 1})
  void emptyStaleAndClonedVolumesRejoinAsLearners(int witnessCount) throws Exception {
    LocalCluster cluster = clusters.start(1, witnessCount);
    BackgroundLoad load = clusters.startLoad(cluster);
    Volumes volumes = cluster.getVolumes();
    List<MemberName> members = listLeaderFirst(cluster);
    MemberName emptyMember = members.get(0);
    MemberName staleMember = members.get(1);
    MemberName clonedMember = members.get(2);

    cluster.kill(List.of(emptyMember));
    volumes.attachVolume(emptyMember, volumes.createEmptyVolume(emptyMember));
    assertRejoins(cluster, emptyMember, "JOINED_EMPTY", Treatment.REBUILT);

    Path staleCopy = volumes.copyVolume(cluster.getProcess(staleMember));
    cluster.kill(List.of(staleMember));
    assertRejoins(cluster, staleMember, "JOINED_MATCHING", Treatment.ADMITTED);
    cluster.kill(List.of(staleMember));
    volumes.attachVolume(staleMember, staleCopy);
    assertRejoins(cluster, staleMember, "JOINED_STALE", Treatment.ADMITTED);

    ServerProcess original = cluster.getProcess(clonedMember);
    volumes.attachVolume(clonedMember, volumes.copyVolume(original));
    cluster.getAddresses().moveToSpareAddress(clonedMember);
    cluster.getAddresses().publishAddresses(List.of(clonedMember));
    assertRejoins(cluster, clonedMember, "JOINED_MATCHING", Treatment.ADMITTED);
    assertThat(original.waitForExit(TIMEOUT)).isEqualTo(ServerProcess.EXIT_SUPERSEDED);

    load.verify();
  }

  @ParameterizedTest(name = "{0} witnesses")
  @ValueSource(ints = {0, 1})
  void foreignVolumesAreRefusedAndStayByteIdentical(int witnessCount) throws Exception {
    LocalCluster otherCluster = clusters.start(1, 0);
    clusters.connect(otherCluster).execute(Commands.set(KEY, "other cluster"));
    otherCluster.killAll();
    LocalCluster cluster = clusters.start(2, witnessCount);
    BackgroundLoad load = clusters.startLoad(cluster);
    MemberName member = cluster.getLayout().getMemberName(GROUP, 0);
    Volumes volumes = cluster.getVolumes();
    List<Path> foreignVolumes =
        List.of(
            otherCluster.getVolumes().getVolume(member),
            volumes.copyVolume(cluster.getProcess(new MemberName("orders-1-0"))),
            volumes.copyVolume(cluster.getProcess(new MemberName("orders-0-1"))));

    for (Path volume : foreignVolumes) {
      Map<Path, String> digests = FileDigests.computeDigests(volume);
      cluster.kill(List.of(member));
      volumes.attachVolume(member, volume);
      ServerProcess process = cluster.start(member);
      cluster.waitUntil(
          GROUP, status -> status.findMember(member).orElseThrow().state() == MemberState.REFUSED);
      clusters.connect(cluster).execute(Commands.set(KEY, "still serving"));

      assertThat(process.stop()).isZero();
      assertThat(process.findTreatment()).contains(Treatment.REFUSED);
      assertThat(FileDigests.computeDigests(volume)).isEqualTo(digests).hasSizeGreaterThan(3);
    }
    load.verify();
  }

  @ParameterizedTest(name = "the witness: {0}")
  @ValueSource(booleans = {false, true})
  void aReplacedVolumeRejoinsOnlyAfterItsReplacementHasEnded(boolean isWitness) throws Exception {
    LocalCluster cluster =
        clusters.start(
            clusters.create(
                Clusters.createLayout(1, 1), 0, Map.of("timing.absence_timeout", "5s")));
    BackgroundLoad load = clusters.startLoad(cluster);
    MemberName member =
        isWitness ? cluster.getLayout().getAllProcesses().getLast() : cluster.waitForLeader(GROUP);
    ServerProcess lost = cluster.getProcess(member);
    lost.kill();
    cluster.getVolumes().attachVolume(member, cluster.getVolumes().createEmptyVolume(member));
    cluster.getAddresses().moveToSpareAddress(member);
    cluster.getAddresses().publishAddresses(List.of(member));
    ServerProcess replacement = cluster.start(member);
    replacement.waitForEvent("PROVEN", TIMEOUT);
    cluster.waitUntilHealthy();

    ServerProcess returned = cluster.startAt(member, lost.getAddress(), lost.getVolume());
    returned.expectExit();
    Conditions.waitUntil(
        "one process to exit", () -> !returned.isAlive() || !replacement.isAlive());

    assertThat(replacement.isAlive()).isTrue();
    assertThat(returned.waitForExit(TIMEOUT)).isEqualTo(ServerProcess.EXIT_SUPERSEDED);
    assertThat(returned.hasLoggedEvent("ADMITTED")).isFalse();

    replacement.kill();
    cluster.startAt(member, lost.getAddress(), lost.getVolume()).waitForEvent("PROVEN", TIMEOUT);
    load.verify();
  }

  /** Starts {@code member}, and asserts that a leader registers it as a learner and promotes it. */
  private static void assertRejoins(
      LocalCluster cluster, MemberName member, String joinEvent, Treatment treatment)
      throws Exception {
    long joinCount = countEvents(cluster, joinEvent, member);
    long promotionCount = countEvents(cluster, "PROMOTED", member);
    ServerProcess process = cluster.start(member);
    process.waitForEvent("PROVEN", TIMEOUT);
    cluster.waitUntilHealthy();

    assertThat(countEvents(cluster, joinEvent, member)).isGreaterThan(joinCount);
    assertThat(countEvents(cluster, "PROMOTED", member)).isGreaterThan(promotionCount);
    assertThat(process.findTreatment()).contains(treatment);
  }

  private static long countEvents(LocalCluster cluster, String kind, MemberName member) {
    return cluster.getAllProcesses().stream()
        .flatMap(process -> process.readLog().lines())
        .filter(line -> line.contains(" event=" + kind + " group=0 member=" + member + " "))
        .count();
  }
}

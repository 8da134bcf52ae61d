package io.rejoindb.acceptance.faults;

import static io.rejoindb.acceptance.faults.GroupAssertions.KEY;
import static io.rejoindb.acceptance.faults.GroupAssertions.listLeaderFirst;
import static io.rejoindb.testbed.cluster.LocalCluster.TIMEOUT;
import static org.assertj.core.api.Assertions.assertThat;

import io.rejoindb.acceptance.fixture.BackgroundLoad;
import io.rejoindb.acceptance.fixture.Clusters;
import io.rejoindb.acceptance.fixture.Conditions;
import io.rejoindb.acceptance.fixture.RespConnection;
import io.rejoindb.consensus.model.Address;
import io.rejoindb.consensus.model.MemberName;
import io.rejoindb.resp.Reply;
import io.rejoindb.testbed.cluster.LocalCluster;
import io.rejoindb.testbed.cluster.ServerProcess;
import io.rejoindb.testbed.cluster.Treatment;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Two processes of one name run on clones of one volume, under checked load. */
@Execution(ExecutionMode.CONCURRENT)
class DuplicateProcessTest {

  private static final Duration ELECTION_TIMEOUT = Duration.ofSeconds(1);

  @RegisterExtension final Clusters clusters = new Clusters();

  private LocalCluster cluster;
  private BackgroundLoad load;
  private List<MemberName> members;

  @BeforeEach
  void startCluster() throws Exception {
    cluster = clusters.startProxiedGroup(0, ELECTION_TIMEOUT);
    load = clusters.startLoad(cluster);
    members = listLeaderFirst(cluster);
  }

  /** By name, each side of the partition has three of five members. */
  @ParameterizedTest(name = "the original runs on: {0}")
  @ValueSource(booleans = {true, false})
  void duplicatesOnBothSidesOfAPartitionEndWithOneSurvivor(boolean originalRunsOn)
      throws Exception {
    MemberName name = members.getFirst();
    ServerProcess original = cluster.getProcess(name);
    Path clone = cluster.getVolumes().copyVolume(original);
    Address cloneAddress = cluster.getAddresses().getSpareAddress(name);
    List<Address> firstSide = List.of(original.getAddress(), getAddress(1), getAddress(2));
    List<Address> secondSide = List.of(cloneAddress, getAddress(3), getAddress(4));

    setPartitioned(firstSide, secondSide, true);
    if (!originalRunsOn) {
      original.kill();
      original = cluster.start(name);
    }
    List<ServerProcess> duplicates = List.of(original, startDuplicate(name, clone, cloneAddress));
    duplicates.forEach(ServerProcess::expectExit);
    cluster.getAddresses().publishAddresses(List.of(name));
    assertServesNothing(duplicates.getLast());
    if (originalRunsOn) {
      load.waitForWrites();
    }
    setPartitioned(firstSide, secondSide, false);

    Conditions.waitUntil(
        "one duplicate to exit", () -> !duplicates.stream().allMatch(ServerProcess::isAlive));
    ServerProcess survivor =
        duplicates.stream().filter(ServerProcess::isAlive).findFirst().orElseThrow();
    survivor.waitForEvent("PROVEN", TIMEOUT);
    load.waitForWrites();
    load.verify();
    assertThat(duplicates)
        .extracting(duplicate -> duplicate.findTreatment().orElseThrow())
        .containsExactlyInAnyOrder(Treatment.ADMITTED, Treatment.FENCED);
  }

  @Test
  void duplicatesThatASchedulerAlwaysRestartsDisplaceEachOtherAtGrowingIntervals()
      throws Exception {
    MemberName name = members.getLast();
    ServerProcess holder = cluster.getProcess(name);
    Path volume = cluster.getVolumes().copyVolume(holder);
    Address address = cluster.getAddresses().getSpareAddress(name);

    for (int round = 0; round < 4; round++) {
      ServerProcess newcomer = startDuplicate(name, volume, address);
      assertThat(holder.waitForExit(TIMEOUT)).isEqualTo(ServerProcess.EXIT_SUPERSEDED);
      volume = holder.getVolume();
      address = holder.getAddress();
      holder = newcomer;
    }

    List<Instant> times =
        cluster.getAllProcesses().stream()
            .flatMap(process -> process.readLog().lines())
            .filter(line -> line.contains(" event=DISPLACED "))
            .map(line -> Instant.parse(line.substring(0, line.indexOf(' '))))
            .sorted()
            .toList();
    assertThat(times).hasSize(4);
    for (int index = 1; index < times.size(); index++) {
      // The delay starts at four election timeouts; three leave room for the log's own clock.
      assertThat(Duration.between(times.get(index - 1), times.get(index)))
          .isGreaterThan(ELECTION_TIMEOUT.multipliedBy(3L << (index - 1)));
    }
    load.verifyNoFailedRequest();
  }

  private ServerProcess startDuplicate(MemberName name, Path volume, Address address)
      throws Exception {
    cluster.getVolumes().attachVolume(name, volume);
    cluster.getAddresses().moveToSpareAddress(name);
    assertThat(cluster.getAddresses().getAddress(name)).isEqualTo(address);
    return cluster.start(name);
  }

  private static void assertServesNothing(ServerProcess duplicate) throws IOException {
    duplicate.waitForEvent("GENERATION_OPENED", TIMEOUT);
    try (RespConnection connection = new RespConnection(duplicate.getAddress())) {
      assertThat(connection.call("SET", KEY, "minority")).isInstanceOf(Reply.SimpleError.class);
      assertThat(connection.call("GET", KEY)).isInstanceOf(Reply.SimpleError.class);
    }
    assertThat(duplicate.hasLoggedEvent("PROVEN")).isFalse();
  }

  private Address getAddress(int memberIndex) {
    return cluster.getAddresses().getAddress(members.get(memberIndex));
  }

  private void setPartitioned(List<Address> firstSide, List<Address> secondSide, boolean isCut) {
    for (Address first : firstSide) {
      for (Address second : secondSide) {
        cluster.getLinks().setCut(first, second, isCut);
        cluster.getLinks().setCut(second, first, isCut);
      }
    }
  }
}

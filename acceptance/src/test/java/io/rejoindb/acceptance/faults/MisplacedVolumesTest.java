package io.rejoindb.acceptance.faults;

import static io.rejoindb.acceptance.faults.GroupAssertions.GROUP;
import static io.rejoindb.acceptance.faults.GroupAssertions.KEY;
import static io.rejoindb.acceptance.faults.GroupAssertions.assertGroupRefuses;
import static io.rejoindb.acceptance.faults.GroupAssertions.assertValue;
import static io.rejoindb.acceptance.faults.GroupAssertions.listLeaderFirst;

import io.rejoindb.acceptance.fixture.Clusters;
import io.rejoindb.client.Commands;
import io.rejoindb.client.RejoinClient;
import io.rejoindb.consensus.model.GroupId;
import io.rejoindb.consensus.model.MemberName;
import io.rejoindb.testbed.cluster.LocalCluster;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;

/** After a crash of every process, intact volumes are attached to the wrong members. */
@Execution(ExecutionMode.CONCURRENT)
class MisplacedVolumesTest {
  /** Enough that verifying a volume takes longer than a recovery. */
  private static final BulkRecords RECORDS = new BulkRecords(1_000, 128 << 10);

  @RegisterExtension final Clusters clusters = new Clusters();

  @Test
  void keepsWriteThatOnlyTwoSwappedVolumesHold() throws Exception {
    LocalCluster cluster = clusters.start(1, 1);
    RejoinClient client = clusters.connect(cluster);
    RECORDS.writeAll(client);
    List<MemberName> members = listLeaderFirst(cluster);
    List<MemberName> laggingMembers =
        List.of(members.getLast(), cluster.getLayout().getAllWitnesses().getFirst());
    writeAndRollBack(cluster, client, members.subList(2, 4), laggingMembers);
    cluster.waitUntil(
        GROUP, status -> Set.copyOf(status.waitingFor()).equals(Set.copyOf(members.subList(0, 2))));
    cluster
        .getProcess(laggingMembers.getLast())
        .waitForEvent("GENERATION_OPENED", LocalCluster.TIMEOUT);

    cluster.getVolumes().swapVolumes(members.get(0), members.get(1));
    cluster.start(members.subList(0, 2));

    assertValue(client, KEY, "acknowledged");
  }

  @Test
  void waitsForVolumeThatAnotherGroupHas() throws Exception {
    LocalCluster cluster = clusters.start(2, 0);
    RejoinClient client = clusters.connect(cluster);
    List<MemberName> members = listLeaderFirst(cluster);
    MemberName owner = members.getFirst();
    MemberName donor = new MemberName("orders-1-0");
    writeAndRollBack(cluster, client, members.subList(1, 3), members.subList(3, 5));
    cluster.getVolumes().swapVolumes(owner, donor);
    cluster.start(
        cluster.getLayout().getMembers(new GroupId(1)).stream()
            .filter(name -> !name.equals(donor))
            .toList());

    cluster.start(owner).waitForEvent("LOG_OFFERED", LocalCluster.TIMEOUT);

    assertGroupRefuses(cluster, members.subList(1, 5));
    cluster.waitUntil(GROUP, status -> status.waitingFor().equals(List.of(owner)));

    cluster.start(donor);

    assertValue(client, KEY, "acknowledged");
  }

  /**
   * Writes without {@code laggingMembers}, kills everything, and starts the members of both lists.
   */
  private static void writeAndRollBack(
      LocalCluster cluster,
      RejoinClient client,
      List<MemberName> rolledBackMembers,
      List<MemberName> laggingMembers)
      throws Exception {
    for (MemberName member : rolledBackMembers) {
      cluster
          .getVolumes()
          .attachVolume(member, cluster.getVolumes().copyVolume(cluster.getProcess(member)));
    }
    for (MemberName member : laggingMembers) {
      cluster.getProcess(member).pause();
    }
    client.execute(Commands.set(KEY, "acknowledged"));
    cluster.killAll();
    cluster.start(rolledBackMembers);
    cluster.start(laggingMembers);
  }
}

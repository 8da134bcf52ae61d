package io.rejoindb.acceptance.faults;

import static io.rejoindb.acceptance.faults.GroupAssertions.GROUP;
import static io.rejoindb.acceptance.faults.GroupAssertions.KEY;
import static io.rejoindb.acceptance.faults.GroupAssertions.assertValue;
import static io.rejoindb.acceptance.faults.GroupAssertions.listLeaderFirst;
import static io.rejoindb.acceptance.faults.WitnessTest.declareLostOnceAwaited;
import static io.rejoindb.acceptance.fixture.Conditions.assertWithin;

import io.rejoindb.acceptance.fixture.BackgroundLoad;
import io.rejoindb.acceptance.fixture.Clusters;
import io.rejoindb.client.Commands;
import io.rejoindb.client.RejoinClient;
import io.rejoindb.consensus.model.MemberName;
import io.rejoindb.consensus.status.RecoveryObstacle;
import io.rejoindb.testbed.cluster.LocalCluster;
import io.rejoindb.testbed.cluster.Volumes;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Every process is killed, and comes back at a new address. */
@Execution(ExecutionMode.CONCURRENT)
class ColdRestartTest {
  private static final int ROUND_COUNT = 3;
  private static final int MAX_START_GAP_MILLIS = 600;

  @RegisterExtension final Clusters clusters = new Clusters();

  @ParameterizedTest(name = "{0} witnesses, two bad volumes: {1}")
  @CsvSource({"0, false", "0, true", "1, false", "1, true"})
  void recoversInAnyOrderAtNewAddresses(int witnessCount, boolean hasBadVolumes) throws Exception {
    LocalCluster cluster = clusters.start(1, witnessCount);
    RejoinClient client = clusters.connect(cluster);
    BackgroundLoad load = clusters.startLoad(cluster);
    Random random = new Random(witnessCount);

    for (int round = 0; round < ROUND_COUNT; round++) {
      List<MemberName> members = listLeaderFirst(cluster);
      if (hasBadVolumes) {
        prepareBadVolumes(cluster, members);
      }
      client.execute(Commands.set(KEY, "round " + round));
      cluster.killAll();
      List<MemberName> names = new ArrayList<>(cluster.getLocalNames());
      names.forEach(cluster.getAddresses()::moveToSpareAddress);
      cluster.getAddresses().publishAddresses(names);
      Collections.shuffle(names, random);
      for (MemberName name : names) {
        cluster.start(name);
        Thread.sleep(random.nextInt(MAX_START_GAP_MILLIS));
      }

      if (hasBadVolumes) {
        cluster.waitUntil(
            GROUP, status -> status.obstacle() == RecoveryObstacle.Kind.WAITING_FOR_VOLUMES);
        declareLostOnceAwaited(cluster, members.get(1));
      }
      for (MemberName name : names) {
        cluster.getProcess(name).waitForEvent("GENERATION_OPENED", LocalCluster.TIMEOUT);
      }
      String expected = "round " + round;
      assertWithin(Duration.ofSeconds(3), () -> assertValue(client, KEY, expected));
      cluster.waitUntilHealthy();
    }
    load.verify();
  }

  /** Makes the leader's next start a rollback, and another member's a start on an empty volume. */
  private static void prepareBadVolumes(LocalCluster cluster, List<MemberName> members)
      throws Exception {
    Volumes volumes = cluster.getVolumes();
    volumes.attachVolume(members.get(0), volumes.copyVolume(cluster.getProcess(members.get(0))));
    volumes.attachVolume(members.get(1), volumes.createEmptyVolume(members.get(1)));
  }
}

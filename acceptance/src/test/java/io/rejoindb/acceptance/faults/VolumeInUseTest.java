package io.rejoindb.acceptance.faults;

import static io.rejoindb.acceptance.faults.GroupAssertions.GROUP;
import static io.rejoindb.acceptance.faults.GroupAssertions.moveLeaderTo;
import static io.rejoindb.acceptance.faults.GroupAssertions.waitForReason;
import static io.rejoindb.testbed.cluster.LocalCluster.TIMEOUT;
import static org.assertj.core.api.Assertions.assertThat;

import io.rejoindb.acceptance.fixture.BackgroundLoad;
import io.rejoindb.acceptance.fixture.Clusters;
import io.rejoindb.consensus.model.MemberName;
import io.rejoindb.testbed.cluster.LocalCluster;
import io.rejoindb.testbed.cluster.ServerProcess;
import io.rejoindb.testbed.cluster.Treatment;
import io.rejoindb.testbed.cluster.Volumes;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A scheduler interferes with the directory of a running leader, under checked load. */
@Execution(ExecutionMode.CONCURRENT)
class VolumeInUseTest {

  @RegisterExtension final Clusters clusters = new Clusters();

  @Test
  void replacementOnADirectoryInUseNamesTheHolderAndTakesOverWhenItEnds() throws Exception {
    LocalCluster cluster = clusters.startWithStableLeaders(1, 1);
    BackgroundLoad load = clusters.startLoad(cluster);
    MemberName leader = cluster.waitForLeader(GROUP);
    ServerProcess holder = cluster.getProcess(leader);
    cluster.getAddresses().moveToSpareAddress(leader);
    cluster.getAddresses().publishAddresses(List.of(leader));

    ServerProcess replacement = cluster.start(leader);
    replacement.waitForEvent("WAITING_FOR_LOCK", TIMEOUT, "GENERATION_OPENED");
    holder.pause();
    waitForReason(cluster, leader, String.valueOf(holder.getHandle().pid()));
    load.waitForWrites();
    assertThat(replacement.hasLoggedEvent("GENERATION_OPENED")).isFalse();

    holder.kill();
    replacement.waitForEvent("PROVEN", TIMEOUT);
    assertThat(replacement.findTreatment()).contains(Treatment.ADMITTED);
    load.verify();
  }

  @ParameterizedTest(name = "replaced by an old copy: {0}")
  @ValueSource(booleans = {false, true})
  void leaderExitsWhenItsDirectoryIsRenamed(boolean isReplaced) throws Exception {
    LocalCluster cluster = clusters.startWithStableLeaders(1, 1);
    BackgroundLoad load = clusters.startLoad(cluster);
    Volumes volumes = cluster.getVolumes();
    ServerProcess process = cluster.getProcess(cluster.waitForLeader(GROUP));
    Path volume = process.getVolume();
    Path oldCopy = volumes.copyVolume(process);
    Map<Path, String> digests = FileDigests.computeDigests(oldCopy);
    moveLeaderTo(cluster, process.getName());
    load.waitForWrites();

    process.expectExit();
    Path renamedVolume = Files.move(volume, volume.resolveSibling("renamed"));
    if (isReplaced) {
      Files.move(oldCopy, volume);
    }

    assertThat(process.waitForExit(TIMEOUT)).isEqualTo(ServerProcess.EXIT_VOLUME_FAILED);
    if (isReplaced) {
      assertThat(FileDigests.computeDigests(volume)).isEqualTo(digests);
    } else {
      assertThat(volume).doesNotExist();
      volumes.attachVolume(process.getName(), renamedVolume);
    }
    ServerProcess successor = cluster.start(process.getName());
    successor.waitForEvent("PROVEN", TIMEOUT);
    assertThat(successor.findTreatment()).contains(Treatment.ADMITTED);
    load.verify();
  }
}

package io.rejoindb.acceptance.faults;

import static io.rejoindb.acceptance.faults.GroupAssertions.GROUP;
import static io.rejoindb.acceptance.faults.GroupAssertions.KEY;
import static io.rejoindb.acceptance.faults.GroupAssertions.assertGroupRefuses;
import static io.rejoindb.acceptance.faults.GroupAssertions.assertValue;
import static io.rejoindb.acceptance.faults.GroupAssertions.listLeaderFirst;
import static org.assertj.core.api.Assertions.assertThat;

import io.rejoindb.acceptance.fixture.Cli;
import io.rejoindb.acceptance.fixture.Clusters;
import io.rejoindb.client.Commands;
import io.rejoindb.client.RejoinClient;
import io.rejoindb.consensus.model.MemberName;
import io.rejoindb.testbed.cluster.LocalCluster;
import io.rejoindb.testbed.cluster.Volumes;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Empty volumes never form a group. */
@Execution(ExecutionMode.CONCURRENT)
class WipedMajorityTest {
  @RegisterExtension final Clusters clusters = new Clusters();

  @ParameterizedTest(name = "{0} witnesses, {1} wiped")
  @CsvSource({"0, 3", "0, 5", "1, 3", "1, 5"})
  void wipedVolumesFormNoGroupEvenIfInitRunsAgain(int witnessCount, int wipedCount)
      throws Exception {
    LocalCluster cluster = clusters.start(1, witnessCount);
    RejoinClient client = clusters.connect(cluster);
    client.execute(Commands.set(KEY, "acknowledged"));
    List<MemberName> members = listLeaderFirst(cluster);
    List<MemberName> wiped = members.subList(0, wipedCount);

    List<Path> originalVolumes = wipeAndRestart(cluster, wiped);

    assertThat(runInit(cluster).errorOutput()).contains("already initialized");
    assertGroupRefuses(cluster, members);

    cluster.kill(wiped);
    for (int index = 0; index < wipedCount; index++) {
      cluster.getVolumes().attachVolume(wiped.get(index), originalVolumes.get(index));
    }
    cluster.start(wiped);
    assertValue(client, KEY, "acknowledged");
  }

  @Test
  void unspentCopyOfTheBootstrapFileCannotRecreateAWipedGroup() throws Exception {
    LocalCluster cluster = clusters.create(Clusters.createLayout(2, 0), 0, Map.of());
    Path bootstrapFile = cluster.getConfig().getBootstrapFile();
    byte[] unspentContent = Files.readAllBytes(bootstrapFile);
    clusters.start(cluster);
    List<MemberName> members = cluster.getLayout().getMembers(GROUP);
    wipeAndRestart(cluster, members);
    Files.write(bootstrapFile, unspentContent);

    runInit(cluster);

    assertGroupRefuses(cluster, members);
  }

  private static List<Path> wipeAndRestart(LocalCluster cluster, List<MemberName> members)
      throws Exception {
    Volumes volumes = cluster.getVolumes();
    List<Path> originalVolumes = new ArrayList<>();
    cluster.kill(members);
    for (MemberName member : members) {
      originalVolumes.add(volumes.attachVolume(member, volumes.createEmptyVolume(member)));
    }
    cluster.start(members);
    cluster.waitUntilVolumesOpen();
    return originalVolumes;
  }

  private static Cli.Result runInit(LocalCluster cluster) throws Exception {
    Cli.Result result = Cli.run("init", "--config", cluster.getConfig().getFile());
    assertThat(result.exitCode()).as(result.output()).isEqualTo(1);
    assertThat(result.errorOutput()).doesNotContain("timed out");
    return result;
  }
}

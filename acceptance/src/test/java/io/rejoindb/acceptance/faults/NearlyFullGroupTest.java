package io.rejoindb.acceptance.faults;

import static io.rejoindb.acceptance.faults.GroupAssertions.GROUP;
import static org.assertj.core.api.Assertions.assertThat;

import io.rejoindb.acceptance.fixture.Clusters;
import io.rejoindb.acceptance.fixture.RespConnection;
import io.rejoindb.acceptance.fixture.SmallFileSystem;
import io.rejoindb.client.Commands;
import io.rejoindb.client.RejoinClient;
import io.rejoindb.config.ClusterLayout;
import io.rejoindb.consensus.model.MemberName;
import io.rejoindb.resp.Reply;
import io.rejoindb.testbed.cluster.LocalCluster;
import io.rejoindb.testbed.cluster.ServerProcess;
import java.util.Base64;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** An application writes until the equal volumes of its group are nearly full. */
class NearlyFullGroupTest {
  private static final int VOLUME_MIB = 160;
  private static final int VALUE_BYTES = 8 << 10;

  @RegisterExtension final Clusters clusters = new Clusters();

  @Test
  void refusesGrowthButDeletesRestartsAndResumes() throws Exception {
    LocalCluster cluster =
        clusters.create(new ClusterLayout("orders", 1, 3, 0), 0, Clusters.STABLE_LEADER);
    for (MemberName name : cluster.getLayout().getMembers(GROUP)) {
      SmallFileSystem fileSystem =
          clusters.closeLater(new SmallFileSystem(clusters.createDirectory(), VOLUME_MIB));
      cluster.getVolumes().attachVolume(name, fileSystem.createVolume(name));
    }
    RejoinClient client = clusters.connect(clusters.start(cluster));

    int keyCount = writeUntilRefusal(cluster);
    assertThat((long) keyCount * VALUE_BYTES).isGreaterThan((VOLUME_MIB << 20) / 8L);
    client.execute(Commands.delete("key0"));
    assertThat(client.execute(Commands.get("key0"))).isEmpty();

    cluster.killAll();
    cluster.startAll();
    assertThat(client.execute(Commands.get("key" + (keyCount - 1)))).isPresent();
    CompletableFuture.allOf(
            IntStream.range(1, keyCount)
                .mapToObj(index -> client.submit(Commands.delete("key" + index)))
                .toArray(CompletableFuture<?>[]::new))
        .join();

    cluster.waitUntilHealthy();
    new BulkRecords(96, 128 << 10).writeAll(client);
  }

  /** Returns the number of keys that were written. */
  private static int writeUntilRefusal(LocalCluster cluster) throws Exception {
    SplittableRandom random = new SplittableRandom(1);
    byte[] bytes = new byte[VALUE_BYTES * 3 / 4];
    ServerProcess leader = cluster.getProcess(cluster.waitForLeader(GROUP));
    try (RespConnection connection = new RespConnection(leader.getAddress())) {
      for (int index = 0; ; index++) {
        random.nextBytes(bytes);
        String value = Base64.getEncoder().encodeToString(bytes);
        if (connection.call("SET", "key" + index, value) instanceof Reply.SimpleError error) {
          assertThat(error.message()).startsWith("NOTAPPLIED the group is short of disk space");
          return index;
        }
      }
    }
  }
}

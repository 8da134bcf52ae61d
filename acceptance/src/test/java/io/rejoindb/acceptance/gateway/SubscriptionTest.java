package io.rejoindb.acceptance.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import io.rejoindb.acceptance.fixture.Clusters;
import io.rejoindb.config.ClusterLayout;
import io.rejoindb.consensus.model.GroupId;
import io.rejoindb.testbed.cluster.LocalCluster;
import io.rejoindb.testbed.cluster.ServerProcess;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** When a subscription starts, and which messages reach it. The tag {@code b} is in group 0. */
class SubscriptionTest {
  @RegisterExtension final Clusters clusters = new Clusters();

  @Test
  void commandBehindASubscriptionWaitsForIt() throws Exception {
    LocalCluster cluster = startCluster();
    for (ServerProcess server :
        List.of(
            findLeader(cluster, 0),
            cluster.startGateway(),
            cluster.startGateway("--namespace=b"))) {
      TextConnection client = connect(server);
      client.sendPipeline("HELLO 3", "SET {b}key 1");

      client.send("SUBSCRIBE news");
      client.send("PUBLISH news first");
      assertThat(client.readReply()).isEqualTo("[subscribe, news, 1]");
      assertThat(List.of(client.readReply(), client.readReply()))
          .containsExactlyInAnyOrder("1", "[message, news, first]");
      assertThat(client.sendPipeline("UNSUBSCRIBE news", "PUBLISH news second"))
          .containsExactly("[unsubscribe, news, 0]", "0");
    }
  }

  private static ServerProcess findLeader(LocalCluster cluster, int groupId) {
    return cluster.getProcess(cluster.waitForLeader(new GroupId(groupId)));
  }

  private LocalCluster startCluster() throws Exception {
    return clusters.start(
        clusters.create(new ClusterLayout("orders", 2, 3, 0), 0, Clusters.STABLE_LEADER));
  }

  private TextConnection connect(ServerProcess server) throws IOException {
    return clusters.closeLater(new TextConnection(server));
  }
}

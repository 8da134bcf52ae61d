package io.rejoindb.acceptance.clients;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import io.rejoindb.acceptance.fixture.Clusters;
import io.rejoindb.config.ClusterLayout;
import io.rejoindb.consensus.model.GroupId;
import io.rejoindb.testbed.cluster.LocalCluster;
import java.io.BufferedReader;
import java.io.InputStreamReader;
import java.io.OutputStream;
import java.net.Socket;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

class SlowPipelineTest {
  /** Longer than the timeout of a stop that hangs. */
  private static final int UPLOAD_SECONDS = 13;

  @RegisterExtension final Clusters clusters = new Clusters();

  @Test
  void stopWaitsForAPipelineBeyondTheStopTimeout() throws Exception {
    LocalCluster cluster =
        clusters.start(
            clusters.create(new ClusterLayout("orders", 1, 3, 0), 0, Clusters.STABLE_LEADER));
    var leader = cluster.getProcess(cluster.waitForLeader(new GroupId(0)));
    try (Socket socket = new Socket(leader.getAddress().host(), leader.getAddress().port());
        var replies =
            new BufferedReader(new InputStreamReader(socket.getInputStream(), US_ASCII))) {
      socket.setSoTimeout((int) LocalCluster.TIMEOUT.toMillis());
      OutputStream requests = socket.getOutputStream();
      requests.write("CLIENT SETINFO LIB-NAME redis-py\r\nINCR b\r\nSET b ".getBytes(US_ASCII));
      assertThat(replies.readLine()).isEqualTo("+OK");
      assertThat(replies.readLine()).isEqualTo(":1");

      leader.requestStop();
      for (int second = 0; second < UPLOAD_SECONDS; second++) {
        Thread.sleep(1_000);
        requests.write('x');
      }
      requests.write("\r\n".getBytes(US_ASCII));

      assertThat(replies.readLine()).startsWith("-MOVED");
    }
    assertThat(leader.waitForExit(LocalCluster.TIMEOUT)).isZero();
  }
}

package io.rejoindb.acceptance.clients;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import io.rejoindb.acceptance.fixture.Clusters;
import io.rejoindb.config.ClusterLayout;
import io.rejoindb.consensus.model.GroupId;
import io.rejoindb.testbed.cluster.LocalCluster;
import io.rejoindb.testbed.cluster.ServerProcess;
import java.io.BufferedReader;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.io.OutputStream;
import java.net.InetSocketAddress;
import java.net.Socket;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

class SlowPipelineTest {
  /** Longer than the timeout of a stop that hangs. */
  private static final int UPLOAD_SECONDS = 13;

  private static final int DOWNLOAD_SECONDS = 70;
  private static final int READ_BYTES_PER_SECOND = 100_000;

  @RegisterExtension final Clusters clusters = new Clusters();

  @Test
  void stopWaitsForAPipelineBeyondTheStopTimeout() throws Exception {
    ServerProcess leader = startLeader();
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

  @Test
  void stopWaitsForAClientThatReadsForOverAMinute() throws Exception {
    ServerProcess leader = startLeader();
    try (Socket socket = new Socket()) {
      socket.setReceiveBufferSize(READ_BYTES_PER_SECOND / 2);
      socket.setSoTimeout((int) LocalCluster.TIMEOUT.toMillis());
      socket.connect(new InetSocketAddress(leader.getAddress().host(), leader.getAddress().port()));
      OutputStream requests = socket.getOutputStream();
      InputStream replies = socket.getInputStream();
      int valueBytes = DOWNLOAD_SECONDS * READ_BYTES_PER_SECOND;
      String transaction = "MULTI\r\nSETRANGE b " + valueBytes + " x\r\nGETDEL b\r\nEXEC\r\n";
      requests.write(transaction.getBytes(US_ASCII));
      replies.skipNBytes(READ_BYTES_PER_SECOND);

      leader.requestStop();
      for (int second = 1; second < DOWNLOAD_SECONDS; second++) {
        Thread.sleep(1_000);
        // A closed socket would answer this with a reset, and discard its output.
        if (second == DOWNLOAD_SECONDS - 4) {
          requests.write(' ');
        }
        replies.skipNBytes(READ_BYTES_PER_SECOND);
      }

      assertThat(new String(replies.readAllBytes(), US_ASCII)).endsWith("x\r\n");
    }
    assertThat(leader.waitForExit(LocalCluster.TIMEOUT)).isZero();
  }

  private ServerProcess startLeader() throws Exception {
    LocalCluster cluster =
        clusters.start(
            clusters.create(new ClusterLayout("orders", 1, 3, 0), 0, Clusters.STABLE_LEADER));
    return cluster.getProcess(cluster.waitForLeader(new GroupId(0)));
  }
}

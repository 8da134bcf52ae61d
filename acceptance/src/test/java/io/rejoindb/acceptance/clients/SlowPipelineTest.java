package io.rejoindb.acceptance.clients;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import io.rejoindb.acceptance.fixture.Clusters;
import io.rejoindb.config.ClusterLayout;
import io.rejoindb.consensus.model.GroupId;
import io.rejoindb.testbed.cluster.LocalCluster;
import io.rejoindb.testbed.cluster.ServerProcess;
import java.io.BufferedReader;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.io.OutputStream;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.SocketException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junitpioneer.jupiter.ExpectedToFail;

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
    try (Socket socket = connectWithSmallBuffer(leader)) {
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

  @Test
  @ExpectedToFail(
      value = "the unsent replies exist only in the memory of the killed process",
      withExceptions = {EOFException.class, SocketException.class})
  void clientThatIsReadingAtTheKillOfAStopGetsTheReplyOfItsWrite() throws Exception {
    ServerProcess leader = startLeader();
    try (Socket socket = connectWithSmallBuffer(leader)) {
      // The replies, 128 MiB, far exceed the buffers of both sockets.
      int valueBytes = 4 << 20;
      int readCount = 32;
      String transaction =
          "MULTI\r\nSETRANGE b "
              + valueBytes
              + " x\r\n"
              + "GET b\r\n".repeat(readCount)
              + "INCR {b}count\r\nEXEC\r\n";
      socket.getOutputStream().write(transaction.getBytes(US_ASCII));
      InputStream replies = socket.getInputStream();
      replies.skipNBytes(valueBytes);

      leader.requestStop();
      replies.skipNBytes(valueBytes);
      leader.kill();

      replies.skipNBytes((readCount - 2L) * valueBytes);
      assertThat(new String(replies.readAllBytes(), US_ASCII)).endsWith(":1\r\n");
    }
  }

  private static Socket connectWithSmallBuffer(ServerProcess server) throws IOException {
    Socket socket = new Socket();
    socket.setReceiveBufferSize(READ_BYTES_PER_SECOND / 2);
    socket.setSoTimeout((int) LocalCluster.TIMEOUT.toMillis());
    socket.connect(new InetSocketAddress(server.getAddress().host(), server.getAddress().port()));
    return socket;
  }

  private ServerProcess startLeader() throws Exception {
    LocalCluster cluster =
        clusters.start(
            clusters.create(new ClusterLayout("orders", 1, 3, 0), 0, Clusters.STABLE_LEADER));
    return cluster.getProcess(cluster.waitForLeader(new GroupId(0)));
  }
}

package io.rejoindb.acceptance.faults;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.rejoindb.acceptance.fixture.Cli;
import io.rejoindb.acceptance.fixture.Clusters;
import io.rejoindb.config.ClusterLayout;
import io.rejoindb.consensus.model.Address;
import io.rejoindb.consensus.model.GroupId;
import io.rejoindb.testbed.cluster.LocalCluster;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.net.Socket;
import java.net.SocketException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** One connection to a move's target writes to a moving slot and to a slot that stays there. */
class MoveTargetRoutingTest {
  private static final ClusterLayout LAYOUT = new ClusterLayout("orders", 2, 3, 0);

  /** The keys are in slot 3300 of group 0, and in slot 15495 of group 1. */
  private static final String PIPELINE = "SET b 1\r\nSET a 1\r\n";

  @RegisterExtension final Clusters clusters = new Clusters();

  @Test
  void writeToASlotThatStaysIsNotRedirectedToTheSource() throws Exception {
    LocalCluster cluster = clusters.start(clusters.create(LAYOUT, 0, Clusters.STABLE_LEADER));
    Address target = cluster.getAddresses().getAddress(cluster.waitForLeader(new GroupId(1)));
    String configOption = "--config=" + cluster.getConfig().getFile();
    FutureTask<String> move =
        new FutureTask<>(
            () -> Cli.assertSucceeds("move-slots", configOption, "--slots=3300-3399", "--to=1"));

    List<String> replies = sendPipelinesDuringMove(target, move);

    assertThat(move).succeedsWithin(LocalCluster.TIMEOUT);
    assertThat(replies)
        .contains("+OK")
        .doesNotContainAnyElementsOf(
            LAYOUT.getMembers(new GroupId(0)).stream()
                .map(name -> "-MOVED 15495 " + cluster.getAddresses().getAddress(name))
                .toList());
  }

  /** Runs {@code move}, and sends the last pipeline after its end, unless the connection closes. */
  private static List<String> sendPipelinesDuringMove(Address target, FutureTask<?> move)
      throws IOException, InterruptedException {
    List<String> replies = new ArrayList<>();
    try (Socket socket = new Socket(target.host(), target.port())) {
      socket.setSoTimeout((int) LocalCluster.TIMEOUT.toMillis());
      var input = new BufferedReader(new InputStreamReader(socket.getInputStream(), UTF_8));
      Thread moveThread = Thread.ofVirtual().unstarted(move);
      for (boolean isLast = false; !isLast; Thread.sleep(10)) {
        isLast = move.isDone();
        socket.getOutputStream().write(PIPELINE.getBytes(UTF_8));
        for (int index = 0; index < 2; index++) {
          String reply = input.readLine();
          if (reply == null) {
            return replies;
          }
          replies.add(reply);
        }
        if (replies.size() == 2) {
          moveThread.start();
        }
      }
    } catch (SocketException _) {
      // The server closes a connection that repeats a redirected write after the slot has arrived.
    }
    return replies;
  }
}

package io.rejoindb.server.lifecycle;

import static io.rejoindb.server.lifecycle.InProcessCluster.GROUP;
import static io.rejoindb.server.lifecycle.InProcessCluster.TIMEOUT;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.rejoindb.config.ClusterLayout;
import io.rejoindb.consensus.Replica;
import io.rejoindb.consensus.model.BootstrapPlan;
import io.rejoindb.consensus.model.HistoryId;
import io.rejoindb.consensus.model.MemberKind;
import io.rejoindb.consensus.model.MemberName;
import io.rejoindb.consensus.model.Membership;
import io.rejoindb.consensus.model.Report;
import io.rejoindb.consensus.model.Role;
import io.rejoindb.consensus.model.Seat;
import io.rejoindb.consensus.status.RequestResult;
import io.rejoindb.platform.disk.LocalDisk;
import io.rejoindb.server.ServerOptions;
import io.rejoindb.server.node.EventLog;
import java.io.BufferedReader;
import java.io.InputStreamReader;
import java.io.PrintStream;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DataMemberTest {
  private static final MemberName NAME = new MemberName("t-0-0");
  private static final HistoryId HISTORY_ID = new HistoryId(new UUID(1, 1));

  /** A group of one confirms a read in its next pass, which the long heartbeat interval delays. */
  private static final Map<String, Object> SETTINGS =
      Map.of(
          "timing.heartbeat_interval", "300ms",
          "timing.election_timeout", "600ms");

  @Test
  void repeatsAWatermarkCheckThatWasPendingWhenTheCoreStopped(@TempDir Path directory)
      throws Exception {
    Path volume = Files.createDirectory(directory.resolve("volume"));
    ServerOptions options =
        new InProcessCluster(directory, new ClusterLayout("t", 1, 3, 0), SETTINGS)
            .createOptions(NAME.value(), volume, null);
    Node node = new Node(options, new Signals(), new EventLog(NAME, _ -> {}));
    DataMember member = new DataMember(node);
    Listeners listeners = new Listeners(node, member);
    await().atMost(TIMEOUT).until(listeners::bindRequiredPorts);
    try (LocalDisk disk = LocalDisk.lock(volume);
        Socket socket = new Socket(node.getAddress().host(), node.getAddress().port())) {
      var output = new PrintStream(socket.getOutputStream(), true, UTF_8);
      var input = new BufferedReader(new InputStreamReader(socket.getInputStream(), UTF_8));
      try (var _ = member.openVolume(disk, true)) {
        node.callCore(GROUP, DataMemberTest::createGroupOfOne).join();
        await().atMost(TIMEOUT).until(() -> node.getView(GROUP).isServing());
        output.print(
            "RJ.SESSION %s 0 %s 0 1000\r\nGET key\r\n"
                .formatted(node.getConfig().getClusterId(), HISTORY_ID));
        assertThat(input.readLine()).isEqualTo("+OK");
        node.getCoreHost().stopCores();
      }

      try (var _ = member.openVolume(disk, true)) {
        await()
            .atMost(TIMEOUT)
            .untilAsserted(() -> {
              output.print("GET key\r\n");
              assertThat(input.readLine()).startsWith("-ROLLEDBACK");
            });
        node.getCoreHost().stopCores();
      }
    } finally {
      listeners.close();
      node.close();
    }
  }

  private static RequestResult createGroupOfOne(Replica replica) {
    Report report = replica.getStatus().report();
    Seat seat =
        Seat.createAbsent(NAME, MemberKind.DATA)
            .admit(Role.VOTER, report.generation(), report.address());
    replica.installPlan(new BootstrapPlan(HISTORY_ID, new Membership(List.of(seat))));
    return replica.activatePlan(HISTORY_ID);
  }
}

package io.rejoindb.server.lifecycle;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.rejoindb.admin.AdminClient;
import io.rejoindb.admin.protocol.AdminAction;
import io.rejoindb.admin.status.GroupStatus;
import io.rejoindb.config.ClusterConfig;
import io.rejoindb.config.ClusterLayout;
import io.rejoindb.consensus.model.Address;
import io.rejoindb.consensus.model.MemberName;
import io.rejoindb.consensus.status.ReplicaEvent;
import io.rejoindb.server.ExitCode;
import io.rejoindb.server.lifecycle.InProcessCluster.Run;
import io.rejoindb.transport.Purpose;
import io.rejoindb.transport.TestAddresses;
import io.rejoindb.transport.TestProcess;
import io.rejoindb.transport.TransportSecurity;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SharedNameTest {
  /**
   * The leader listens elsewhere than its advertised host name leads, so the name belongs to
   * whoever listens there, as after a change of its DNS record.
   */
  @Test
  void aLeaderHandsOverAndExitsWhenItsHostNameLeadsToItsReplacement(@TempDir Path directory)
      throws Exception {
    InProcessCluster cluster = createCluster(directory);
    try {
      cluster.initialize();
      cluster.getRun("t-0-0").stop();
      Address configured = cluster.getAddress("t-0-0");
      Address shared = new Address("localhost", configured.port());
      Path addressFile = cluster.getAdmin().getConfig().findAddressFile().orElseThrow();
      Files.writeString(
          addressFile,
          Files.readString(addressFile).replace(configured.toString(), shared.toString()));
      Address listening = new Address("127.0.0.2", shared.port());
      Run former = cluster.start("t-0-0", cluster.getVolume("t-0-0"), listening, shared);
      former.awaitEvent(ReplicaEvent.Kind.PROVEN);
      confirmAddress(cluster, listening);
      moveLeader(cluster, former);

      Run replacement = cluster.start("t-0-0", directory.resolve("empty"), configured, shared);

      assertThat(former.awaitEvent(ReplicaEvent.Kind.TRANSFER_STARTED)).isNotEmpty();
      assertThat(former.awaitExit()).isEqualTo(ExitCode.SUPERSEDED);
      replacement.awaitEvent(ReplicaEvent.Kind.PROVEN);
      cluster.awaitGroup(GroupStatus::healthy);
      assertThat(cluster.execute("SET order shipped")).isEqualTo("+OK");
    } finally {
      cluster.abortAll();
    }
  }

  /** Nothing listens at the member's advertised IP address, so it has only outbound connections. */
  @Test
  void aMemberThatNobodyCanDialDoesNotBecomeLeader(@TempDir Path directory) throws Exception {
    InProcessCluster cluster = createCluster(directory);
    try {
      cluster.initialize();
      cluster.getRun("t-0-0").stop();
      Address advertised = cluster.getAddress("t-0-0");
      Address listening = new Address("127.0.0.2", advertised.port());
      Run unreachable = cluster.start("t-0-0", cluster.getVolume("t-0-0"), listening, advertised);

      unreachable.awaitEvent(ReplicaEvent.Kind.PROVEN);
      await()
          .atMost(InProcessCluster.TIMEOUT)
          .until(() -> {
            requestTransfer(cluster);
            return unreachable.logLines().stream()
                .anyMatch(line -> line.contains("no peer can connect"));
          });

      assertThat(hasLed(unreachable)).isFalse();
      assertThat(cluster.execute("SET order shipped")).isEqualTo("+OK");
    } finally {
      cluster.abortAll();
    }
  }

  private static InProcessCluster createCluster(Path directory) throws IOException {
    return new InProcessCluster(
        directory, new ClusterLayout("t", 1, 3, 0), Map.of("leaders.balance", false));
  }

  /** Connects to t-0-0 as a peer would have while its host name led to {@code address}. */
  private static void confirmAddress(InProcessCluster cluster, Address address) throws Exception {
    ClusterConfig config = cluster.getAdmin().getConfig();
    var options =
        new TestProcess.Options(
            "t-0-1",
            config.getClusterId(),
            config.getSecrets().readClusterSecrets().getFirst(),
            TransportSecurity.PLAINTEXT,
            InProcessCluster.TIMEOUT);
    try (var peer =
        new TestProcess(
            options, TestAddresses.assignAddress(), config.getLayout().getDimensions())) {
      peer.getTransport()
          .connect(Purpose.ADDRESS_CHECK, new MemberName("t-0-0"), address)
          .get()
          .closeFuture()
          .await();
    }
  }

  private static void moveLeader(InProcessCluster cluster, Run target) {
    await()
        .atMost(InProcessCluster.TIMEOUT)
        .until(() -> {
          requestTransfer(cluster);
          return hasLed(target);
        });
  }

  /** The administration client cannot reach t-0-0, so this asks the others blindly. */
  private static void requestTransfer(InProcessCluster cluster) {
    AdminClient admin = cluster.getAdmin();
    var action = new AdminAction.TransferLeadership(new MemberName("t-0-0"));
    admin
        .observeGroup(InProcessCluster.GROUP)
        .findLeader()
        .ifPresent(leader -> admin.send(leader.observation(), InProcessCluster.GROUP, action));
  }

  private static boolean hasLed(Run run) {
    return run.logLines().stream().anyMatch(line -> line.contains(" event=BECAME_LEADER "));
  }
}

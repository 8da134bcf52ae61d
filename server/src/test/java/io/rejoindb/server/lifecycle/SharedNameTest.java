package io.rejoindb.server.lifecycle;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.rejoindb.admin.AdminClient;
import io.rejoindb.admin.protocol.AdminAction;
import io.rejoindb.admin.status.GroupStatus;
import io.rejoindb.config.ClusterLayout;
import io.rejoindb.consensus.model.Address;
import io.rejoindb.consensus.model.MemberName;
import io.rejoindb.consensus.status.ReplicaEvent;
import io.rejoindb.server.ExitCode;
import io.rejoindb.server.lifecycle.InProcessCluster.Run;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import org.awaitility.core.ConditionTimeoutException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;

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
      Run former =
          cluster.start(
              "t-0-0", cluster.getVolume("t-0-0"), new Address("127.0.0.2", shared.port()), shared);
      former.awaitEvent(ReplicaEvent.Kind.PROVEN);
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
  @ExpectedToFail(
      value = "Nothing checks that an address that was never reachable accepts connections",
      withExceptions = AssertionError.class)
  void aMemberThatNobodyCanDialDoesNotBecomeLeader(@TempDir Path directory) throws Exception {
    InProcessCluster cluster = createCluster(directory);
    try {
      cluster.initialize();
      cluster.getRun("t-0-0").stop();
      Address advertised = cluster.getAddress("t-0-0");
      Address listening = new Address("127.0.0.2", advertised.port());
      Run unreachable = cluster.start("t-0-0", cluster.getVolume("t-0-0"), listening, advertised);

      assertThatThrownBy(() -> moveLeader(cluster, unreachable))
          .isInstanceOf(ConditionTimeoutException.class);
    } finally {
      cluster.abortAll();
    }
  }

  private static InProcessCluster createCluster(Path directory) throws IOException {
    return new InProcessCluster(
        directory, new ClusterLayout("t", 1, 3, 0), Map.of("leaders.balance", false));
  }

  /** The administration client cannot reach {@code target}, so this asks the others blindly. */
  private static void moveLeader(InProcessCluster cluster, Run target) {
    AdminClient admin = cluster.getAdmin();
    var action = new AdminAction.TransferLeadership(new MemberName("t-0-0"));
    await()
        .atMost(InProcessCluster.TIMEOUT)
        .until(() -> {
          admin
              .observeGroup(InProcessCluster.GROUP)
              .findLeader()
              .ifPresent(
                  leader -> admin.send(leader.observation(), InProcessCluster.GROUP, action));
          return target.logLines().stream()
              .anyMatch(line -> line.contains(" event=BECAME_LEADER "));
        });
  }
}

package io.rejoindb.server.lifecycle;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.netty.channel.Channel;
import io.rejoindb.admin.status.GroupStatus;
import io.rejoindb.config.AccessRole;
import io.rejoindb.config.ClusterConfig;
import io.rejoindb.config.ClusterLayout;
import io.rejoindb.config.Ports;
import io.rejoindb.consensus.model.Address;
import io.rejoindb.consensus.model.MemberName;
import io.rejoindb.platform.disk.LocalDisk;
import io.rejoindb.server.node.LifecycleEvent;
import io.rejoindb.transport.Purpose;
import io.rejoindb.transport.TestAddresses;
import io.rejoindb.transport.TestProcess;
import io.rejoindb.transport.TransportSecurity;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.net.Socket;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What a running replica does when a password or a cluster secret is removed from its files. */
class RemovedCredentialsTest {
  private static final String MEMBER = "t-0-0";
  private static final Duration CLOSE_TIMEOUT = Duration.ofSeconds(20);

  @TempDir Path directory;
  private InProcessCluster cluster;
  private ClusterConfig config;

  @BeforeEach
  void createCluster() throws IOException {
    cluster = new InProcessCluster(directory, new ClusterLayout("t", 1, 3, 0), Map.of());
    config = cluster.getAdmin().getConfig();
  }

  @AfterEach
  void stopCluster() throws Exception {
    cluster.abortAll();
  }

  @Test
  void closesOnlyTheClientsOfTheRemovedPassword() throws Exception {
    cluster.initialize();
    try (Socket revoked = logIn(AccessRole.APPLICATION);
        Socket other = logIn(AccessRole.READ_ONLY)) {
      removeApplicationPassword();

      assertThat(revoked.getInputStream().read()).isEqualTo(-1);
      assertThat(sendCommand(other, "PING")).isEqualTo("+PONG");
    }
  }

  @Test
  void closesThePeersOfTheRemovedSecret() throws Exception {
    String keptSecret = config.getSecrets().readClusterSecrets().getFirst();
    String removedSecret = "r".repeat(32);
    Path file = config.getSecrets().getClusterSecretFile();
    Files.writeString(file, removedSecret + "\n" + keptSecret + "\n");
    cluster.initialize();
    try (TestProcess peer = startPeer(removedSecret)) {
      Channel channel =
          peer.getTransport()
              .connect(Purpose.LOG, new MemberName(MEMBER), cluster.getAddress(MEMBER))
              .get();

      Files.writeString(file, keptSecret + "\n");

      cluster.getRun(MEMBER).awaitEvent(LifecycleEvent.SECRETS_RELOADED);
      await().atMost(CLOSE_TIMEOUT).until(() -> !channel.isOpen());
    }
    cluster.awaitGroup(GroupStatus::healthy);
    assertThat(cluster.execute("SET order shipped")).isEqualTo("+OK");
  }

  @Test
  void reloadsAndReportsItselfUnprovenWhileItWaitsForTheLock() throws Exception {
    try (LocalDisk _ = LocalDisk.lock(Files.createDirectories(cluster.getVolume(MEMBER)))) {
      InProcessCluster.Run run = cluster.start(MEMBER);
      run.awaitEvent(LifecycleEvent.WAITING_FOR_LOCK);

      removeApplicationPassword();

      assertThat(run.awaitEvent(LifecycleEvent.SECRETS_RELOADED)).contains("password-hashes");
      Address address = cluster.getAddress(MEMBER);
      URI uri =
          URI.create("http://%s:%d/metrics".formatted(address.host(), Ports.getHttpPort(address)));
      await()
          .atMost(CLOSE_TIMEOUT)
          .ignoreExceptions()
          .untilAsserted(() -> {
            try (InputStream metrics = uri.toURL().openStream()) {
              assertThat(new String(metrics.readAllBytes(), UTF_8))
                  .containsPattern("rejoindb_proven\\{.*} 0");
            }
          });
    }
  }

  private void removeApplicationPassword() throws IOException {
    Path file = config.getSecrets().getPasswordHashesFile();
    Files.move(
        Files.writeString(
            directory.resolve("hashes"), Files.readString(file).replaceAll("application .*", "")),
        file,
        StandardCopyOption.ATOMIC_MOVE);
  }

  private TestProcess startPeer(String secret) {
    var options =
        new TestProcess.Options(
            "backup",
            config.getClusterId(),
            secret,
            TransportSecurity.PLAINTEXT,
            InProcessCluster.TIMEOUT);
    return new TestProcess(
        options, TestAddresses.assignAddress(), config.getLayout().getDimensions());
  }

  private Socket logIn(AccessRole role) throws IOException {
    Address address = cluster.getAddress(MEMBER);
    Socket socket = new Socket(address.host(), address.port());
    socket.setSoTimeout(Math.toIntExact(CLOSE_TIMEOUT.toMillis()));
    assertThat(sendCommand(socket, "AUTH " + config.getSecrets().readPassword(role)))
        .isEqualTo("+OK");
    return socket;
  }

  private static String sendCommand(Socket socket, String command) throws IOException {
    socket.getOutputStream().write((command + "\r\n").getBytes(UTF_8));
    return new BufferedReader(new InputStreamReader(socket.getInputStream(), UTF_8)).readLine();
  }
}

package io.rejoindb.server.lifecycle;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.rejoindb.admin.HttpTransport;
import io.rejoindb.config.AddressFile;
import io.rejoindb.config.ClusterConfig;
import io.rejoindb.config.ClusterLayout;
import io.rejoindb.config.Ports;
import io.rejoindb.config.TlsFiles;
import io.rejoindb.consensus.model.Address;
import io.rejoindb.consensus.model.MemberName;
import io.rejoindb.server.ExitCode;
import io.rejoindb.server.lifecycle.InProcessCluster.Run;
import io.rejoindb.server.node.LifecycleEvent;
import io.rejoindb.transport.TestAddresses;
import io.rejoindb.transport.TestCertificates;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Starts processes before their files, addresses and volumes are usable. */
class DelayedStartTest {
  private static final MemberName NAME = new MemberName("t-0-0");

  @TempDir Path directory;
  private InProcessCluster cluster;

  @AfterEach
  void stopCluster() throws Exception {
    cluster.abortAll();
  }

  @ParameterizedTest
  @CsvSource({
    "t-0-0, addresses",
    "t-witness-0, secrets/cluster.secret",
    "t-0-0, secrets/password-hashes"
  })
  void waitsForAMissingFile(String name, String fileName) throws Exception {
    createCluster(Map.of());
    Path movedFile = Files.move(getConfigFile(fileName), directory.resolve("moved"));

    Run run = cluster.start(name);

    assertThat(run.awaitEvent(LifecycleEvent.WAITING_TO_START))
        .endsWith(fileName + ": no such file");
    assertThat(cluster.getVolume(name)).doesNotExist();
    Files.move(movedFile, getConfigFile(fileName));
    run.awaitEvent(LifecycleEvent.GENERATION_OPENED);
  }

  /** The address reserved for documentation is only bound to: no packet is sent. */
  @ParameterizedTest
  @CsvSource({
    "'', no address is configured for t-0-0",
    "t-0-0 127.0, expected HOST:PORT",
    "t-0-0 192.0.2.1:7000, this machine has none of the IP addresses [192.0.2.1]"
  })
  void waitsForAUsableAddress(String addressFileText, String expectedReason) throws Exception {
    createCluster(Map.of());
    Files.writeString(getConfigFile("addresses"), addressFileText);

    Run run = cluster.start(NAME.value());

    assertThat(run.awaitEvent(LifecycleEvent.WAITING_TO_START)).contains(expectedReason);
    publishNewAddress();
    run.awaitEvent(LifecycleEvent.GENERATION_OPENED);
  }

  @Test
  void movesToANewAddressWhileThePortOfAnOutdatedOneIsInUse() throws Exception {
    createCluster(Map.of());
    int peerPort = Ports.getPeerPort(cluster.getAddress(NAME.value()));
    try (var _ = new ServerSocket(peerPort, 1, InetAddress.getLoopbackAddress())) {
      Run run = cluster.start(NAME.value());
      run.awaitEvent(LifecycleEvent.WAITING_FOR_PORT);

      Address newAddress = publishNewAddress();

      assertThat(run.awaitEvent(LifecycleEvent.LISTENING)).endsWith("on " + newAddress);
      run.awaitEvent(LifecycleEvent.GENERATION_OPENED);
    }
  }

  @Test
  void waitsForTheMountThatItsVolumeLinksTo() throws Exception {
    createCluster(Map.of());
    Path mountedVolume = directory.resolve("mount/volume");
    Files.createSymbolicLink(cluster.getVolume(NAME.value()), mountedVolume);

    Run run = cluster.start(NAME.value());

    assertThat(run.awaitEvent(LifecycleEvent.WAITING_TO_START)).contains("is not available");
    Files.createDirectories(mountedVolume);
    run.awaitEvent(LifecycleEvent.GENERATION_OPENED);
  }

  @Test
  void waitsForARenewedCertificateAndReportsItsExpiry() throws Exception {
    createTlsCluster();
    TestCertificates.writeChain(directory.resolve("tls"), "-keyalg EC -startdate -3d -validity 1");

    Run run = cluster.start(NAME.value());

    assertThat(run.awaitEvent(LifecycleEvent.WAITING_TO_START)).contains("expired");
    TestCertificates.writeFiles(directory.resolve("tls"));
    var transport = new HttpTransport(ClusterConfig.load(getConfigFile(ClusterConfig.FILE_NAME)));
    var request = new HttpTransport.Request("/metrics", null, null, InProcessCluster.TIMEOUT);
    await()
        .atMost(InProcessCluster.TIMEOUT)
        .ignoreExceptionsInstanceOf(IOException.class)
        .untilAsserted(() ->
            assertThat(transport.send(NAME, cluster.getAddress(NAME.value()), request).body())
                .contains("rejoindb_certificate_expiry_time_seconds{member=\"t-0-0\"}"));
  }

  @Test
  void exitsIfTheKeyIsWorldReadable() throws Exception {
    Path keyFile = createTlsCluster().privateKeyFile();
    Files.setPosixFilePermissions(keyFile, PosixFilePermissions.fromString("rw-r--r--"));

    assertThat(cluster.start(NAME.value()).awaitExit()).isEqualTo(ExitCode.INVALID_CONFIGURATION);
  }

  @Test
  void stopsWhileWaiting() throws Exception {
    Files.delete(createTlsCluster().privateKeyFile());
    Run run = cluster.start(NAME.value());
    run.awaitEvent(LifecycleEvent.WAITING_TO_START);

    assertThat(run.stop()).isEqualTo(ExitCode.STOPPED);
  }

  @Test
  void exitsWithARestartableCodeIfTheConfigurationFileIsMissing() throws Exception {
    createCluster(Map.of());
    Files.delete(getConfigFile(ClusterConfig.FILE_NAME));

    assertThat(cluster.start(NAME.value()).awaitExit())
        .isEqualTo(ExitCode.CONFIGURATION_UNAVAILABLE);
  }

  private void createCluster(Map<String, Object> settings) throws IOException {
    cluster = new InProcessCluster(directory, new ClusterLayout("t", 1, 3, 1), settings);
  }

  private TlsFiles createTlsCluster() throws Exception {
    TlsFiles files = TestCertificates.writeFiles(directory.resolve("tls"));
    createCluster(InProcessCluster.createTlsSettings(files));
    return files;
  }

  private Path getConfigFile(String name) {
    return directory.resolve("config").resolve(name);
  }

  private Address publishNewAddress() throws IOException {
    Address address = TestAddresses.assignAddress();
    AddressFile.writeAddresses(getConfigFile("addresses"), Map.of(NAME, address));
    return address;
  }
}

package io.rejoindb.transport;

import static java.nio.file.StandardCopyOption.REPLACE_EXISTING;
import static java.nio.file.StandardOpenOption.APPEND;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.within;
import static org.awaitility.Awaitility.await;

import io.netty.channel.Channel;
import io.rejoindb.config.ConfigException;
import io.rejoindb.config.TlsFiles;
import io.rejoindb.transport.TestProcess.Options;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.time.Instant;
import java.util.concurrent.CompletableFuture;
import javax.net.ssl.SSLHandshakeException;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;

@Timeout(60)
class TlsSecurityTest {
  @TempDir Path directory;
  private final CompletableFuture<Channel> firstAccepted = new CompletableFuture<>();
  private TlsFiles files;
  private TlsSecurity security;
  private TestProcess acceptor;

  @BeforeEach
  void startAcceptor() throws Exception {
    files = TestCertificates.writeFiles(directory);
    security = new TlsSecurity(files);
    acceptor = TestProcess.start(Options.createDefault("a").withSecurity(security));
    acceptor.getTransport().accept(Purpose.GOSSIP, firstAccepted::complete);
  }

  @AfterEach
  void stopAcceptor() {
    acceptor.close();
  }

  @Test
  void givesEachConnectionItsOwnBindingAndRejectsPlainText() throws Exception {
    try (TestProcess initiator = startInitiator(security);
        TestProcess plainInitiator = startInitiator(TransportSecurity.PLAINTEXT)) {
      byte[] binding = security.getChannelBinding(connect(initiator));

      assertThat(security.getChannelBinding(firstAccepted.get())).isEqualTo(binding);
      assertThat(security.getChannelBinding(connect(initiator))).isNotEqualTo(binding);
      assertThatThrownBy(() -> connect(plainInitiator)).hasMessageContaining("handshake");
    }
  }

  @Test
  void usesReplacedFilesForNewConnectionsOnly() throws Exception {
    TlsSecurity initiatorSecurity = new TlsSecurity(files);
    try (TestProcess initiator = startInitiator(initiatorSecurity)) {
      Channel established = connect(initiator);
      assertThat(security.reload()).isFalse();

      TestCertificates.writeFiles(directory);
      assertThat(security.reload()).isTrue();

      assertThatThrownBy(() -> connect(initiator))
          .hasStackTraceContaining(SSLHandshakeException.class.getName());
      initiatorSecurity.reload();
      assertThat(connect(initiator).isActive()).isTrue();
      assertThat(established.isActive()).isTrue();
    }
  }

  @Test
  void keepsTheLastFilesWhenNewOnesAreInvalid() throws Exception {
    Files.writeString(files.privateKeyFile(), "truncated");

    assertReloadFails("tls.key is invalid");
  }

  @Test
  void usesANewSetOnlyOnceAllItsFilesHaveBeenReplaced() throws Exception {
    TlsFiles renewed = TestCertificates.writeFiles(directory.resolve("renewed"));

    Files.copy(renewed.certificateFile(), files.certificateFile(), REPLACE_EXISTING);
    assertReloadFails("a chain to a valid authority");
    Files.write(files.caFile(), Files.readAllBytes(renewed.caFile()), APPEND);
    assertReloadFails("does not match the key");
    Files.copy(renewed.privateKeyFile(), files.privateKeyFile(), REPLACE_EXISTING);

    assertThat(security.reload()).isTrue();
    try (TestProcess initiator = startInitiator(TlsSecurity.createOutboundOnly(renewed))) {
      assertThat(connectAsTool(initiator).isActive()).isTrue();
    }
  }

  @Test
  void refusesADialingPeerUntilItsAuthorityIsTrusted() throws Exception {
    TlsFiles other = TestCertificates.writeFiles(directory.resolve("other"));
    Files.write(other.caFile(), Files.readAllBytes(files.caFile()), APPEND);
    try (TestProcess initiator = startInitiator(new TlsSecurity(other))) {
      assertThatThrownBy(() -> connect(initiator)).hasCauseInstanceOf(Exception.class);
      assertThat(firstAccepted).isNotDone();

      Files.copy(other.caFile(), files.caFile(), REPLACE_EXISTING);
      security.reload();

      assertThat(connect(initiator).isActive()).isTrue();
    }
  }

  @Test
  void acceptsADialerWithoutACertificateOnlyForBackupsAndArchives() throws Exception {
    try (TestProcess initiator = startInitiator(TlsSecurity.createOutboundOnly(files))) {
      assertThatThrownBy(() -> connect(initiator)).hasMessageContaining("no TLS certificate");
      assertThat(connectAsTool(initiator).isActive()).isTrue();
    }
  }

  @ParameterizedTest
  @CsvSource({"-keyalg EC", "-keyalg RSA -keysize 2048"})
  void acceptsADialingPeerWhoseCertificateIsOnlyForServers(String keyOptions) throws Exception {
    TestCertificates.writeChain(
        directory, "-keyalg EC", "-keyalg EC", keyOptions + " -ext eku=serverAuth");
    security.reload();
    try (TestProcess initiator = startInitiator(security)) {
      assertThat(connect(initiator).isActive()).isTrue();
    }
  }

  @ParameterizedTest
  @CsvSource({
    "-startdate -9d, -startdate -3d -validity 1, tls.crt: has expired",
    "-startdate -9d, -startdate +1d, tls.crt: is not yet valid",
    "-startdate -3d -validity 1, -startdate -3d, ca.crt: has no certificate"
  })
  void refusesACertificateOutsideItsValidityPeriod(
      String authorityOptions, String serverOptions, String expectedMessage) throws Exception {
    TestCertificates.writeChain(
        directory, "-keyalg EC " + authorityOptions, "-keyalg EC " + serverOptions);

    assertReloadFails(expectedMessage);
  }

  @Test
  void refusesAnExpiredCertificateThatIsTrustedDirectly() throws Exception {
    String validAuthority = Files.readString(files.caFile());
    TestCertificates.writeChain(directory, "-keyalg EC -startdate -3d -validity 1");
    Files.writeString(files.caFile(), validAuthority, APPEND);

    assertReloadFails("tls.crt: has expired");
  }

  @Test
  void loadsUnmodifiedFilesOnceTheyBecomeValid() throws Exception {
    TestCertificates.writeChain(directory, "-keyalg EC -startdate +2S");

    await()
        .atMost(Duration.ofSeconds(30))
        .ignoreExceptionsInstanceOf(ConfigException.class)
        .until(security::reload);
  }

  @Test
  void reportsTheFirstExpiryOfAChainAndRefusesATruncatedOne() throws Exception {
    TestCertificates.writeChain(
        directory, "-keyalg EC -validity 5", "-keyalg EC", "-keyalg RSA -keysize 2048");
    String chain = Files.readString(files.certificateFile());

    Files.writeString(files.certificateFile(), chain.substring(0, chain.length() - 100));
    assertReloadFails("a chain to a valid authority");
    Files.writeString(files.certificateFile(), chain);

    assertThat(security.reload()).isTrue();
    assertThat(security.findCertificateExpiryTime().orElseThrow())
        .isCloseTo(Instant.now().plus(Duration.ofDays(5)), within(Duration.ofHours(2)));
  }

  @Test
  void refusesAWorldReadableKey() throws Exception {
    Files.setPosixFilePermissions(
        files.privateKeyFile(), PosixFilePermissions.fromString("rw-r--r--"));

    assertReloadFails("chmod 600");
  }

  @Test
  @ExpectedToFail(
      value = "The tools have no certificate, so none is required for the log",
      withExceptions = AssertionError.class)
  void refusesTheLogToADialerThatHasOnlyTheClusterSecret() {
    try (TestProcess initiator = startInitiator(TlsSecurity.createOutboundOnly(files))) {
      assertThatThrownBy(() -> connectAsTool(initiator));
    }
  }

  /** Checks that the files are refused at a start and at a reload, and that the last set works. */
  private void assertReloadFails(String expectedMessage) throws Exception {
    assertThatThrownBy(() -> new TlsSecurity(files)).hasMessageContaining(expectedMessage);
    assertThatThrownBy(security::reload)
        .isInstanceOf(ConfigException.class)
        .hasMessageContaining(expectedMessage);
    try (TestProcess initiator = startInitiator(security)) {
      assertThat(connect(initiator).isActive()).isTrue();
    }
  }

  private static TestProcess startInitiator(TransportSecurity initiatorSecurity) {
    return TestProcess.start(Options.createDefault("b").withSecurity(initiatorSecurity));
  }

  private Channel connectAsTool(TestProcess initiator) throws Exception {
    acceptor.getTransport().accept(Purpose.LOG, _ -> {});
    return initiator
        .getTransport()
        .connect(Purpose.LOG, acceptor.getInfo().name(), acceptor.getInfo().address())
        .get();
  }

  private Channel connect(TestProcess initiator) throws Exception {
    return PeerTransportTest.connect(initiator, "a", acceptor.getInfo().address());
  }
}

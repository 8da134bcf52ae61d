package io.rejoindb.server.transport;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.channel.Channel;
import io.rejoindb.config.ConfigException;
import io.rejoindb.config.TlsFiles;
import io.rejoindb.server.transport.TestProcess.Options;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import javax.net.ssl.SSLHandshakeException;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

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

    assertThatThrownBy(security::reload)
        .isInstanceOf(ConfigException.class)
        .hasMessageContaining("tls.key");
    try (TestProcess initiator = startInitiator(security)) {
      assertThat(connect(initiator).isActive()).isTrue();
    }
  }

  private static TestProcess startInitiator(TransportSecurity initiatorSecurity) {
    return TestProcess.start(Options.createDefault("b").withSecurity(initiatorSecurity));
  }

  private Channel connect(TestProcess initiator) throws Exception {
    return PeerTransportTest.connect(initiator, "a", acceptor.getInfo().address());
  }
}

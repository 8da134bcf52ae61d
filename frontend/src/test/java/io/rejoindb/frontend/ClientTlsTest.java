package io.rejoindb.frontend;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.netty.handler.ssl.JdkSslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import io.rejoindb.config.TlsFiles;
import io.rejoindb.connection.RespSocket;
import io.rejoindb.connection.audit.AuditEvent;
import io.rejoindb.connection.session.ConnectionOptions;
import io.rejoindb.transport.TestCertificates;
import io.rejoindb.transport.TlsSecurity;
import java.io.EOFException;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.time.Duration;
import java.util.Collections;
import javax.net.SocketFactory;
import javax.net.ssl.SSLSocket;
import javax.net.ssl.SSLSocketFactory;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class ClientTlsTest extends FrontendTestBase {
  @Test
  void servesOnlyTlsClientsOnCoreAndWorkerLoops() throws Exception {
    SocketFactory factory = startTlsLeader();

    String[] heavyLoad = Collections.nCopies(20_000, "INCR b").toArray(String[]::new);
    assertThat(server.connect(factory).callAll(heavyLoad).getLast()).isEqualTo("20000");
    assertThatThrownBy(() -> server.connect().call("SET b plaintext"))
        .isInstanceOf(IOException.class);
    assertThat(server.connect(factory).call("GET b")).isEqualTo("20000");
  }

  @ParameterizedTest
  @CsvSource({"TLSv1.2, 0", "TLSv1.2, 1", "TLSv1.2, 20000", "TLSv1.3, 1", "TLSv1.3, 20000"})
  void answersEveryRequestSentBeforeClientShutDownItsOutput(String protocol, int requestCount)
      throws Exception {
    SSLSocket socket = (SSLSocket) startTlsLeader().createSocket();
    socket.setEnabledProtocols(new String[] {protocol});
    client = server.connect(socket);
    client.call("PING");

    client.send(Collections.nCopies(requestCount, "INCR b").toArray(String[]::new));
    client.shutdownOutput();

    for (int value = 1; value <= requestCount; value++) {
      assertThat(client.receive()).isEqualTo(Integer.toString(value));
    }
    assertThatThrownBy(client::receive).isInstanceOf(EOFException.class);
  }

  @ParameterizedTest
  @ValueSource(strings = {"TLSv1.2", "TLSv1.3"})
  void closeNotifyWithoutAFinEndsABlockedCommand(String protocol) throws Exception {
    SSLSocketFactory factory = (SSLSocketFactory) startTlsLeader();
    RespSocket producer = server.connect(factory);
    try (Socket plain =
        new Socket(InetAddress.getLoopbackAddress(), producer.getServerPort()) {
          @Override
          public void shutdownOutput() {}
        }) {
      plain.setSoTimeout(30_000);
      SSLSocket socket =
          (SSLSocket) factory.createSocket(plain, "localhost", plain.getPort(), false);
      socket.setEnabledProtocols(new String[] {protocol});
      socket.getOutputStream().write("BLPOP b 0\r\n".getBytes(UTF_8));
      await().until(() -> producer.call("INFO clients").contains("blocked_clients:1"));

      socket.shutdownOutput();

      plain.getInputStream().readAllBytes();
    }
    assertThat(producer.callAll("RPUSH b 1", "LLEN b")).containsExactly("1", "1");
  }

  @Test
  void refusesAConnectionBeyondTheLimitOverTls() throws Exception {
    Duration minute = Duration.ofMinutes(1);
    SocketFactory factory =
        startTlsLeader(
            new FrontendOptions(minute, new ConnectionOptions(minute, minute, 1, 1 << 20), 1));
    assertThat(server.connect(factory).call("PING")).isEqualTo("PONG");

    for (int count = 0; count < 20; count++) {
      assertThat(server.connect(factory).call("PING"))
          .isEqualTo("-ERR max number of clients reached");
    }

    assertThat(server.auditEvents)
        .extracting(AuditEvent::kind)
        .containsOnly(AuditEvent.Kind.CONNECTION_REFUSED);
  }

  private SocketFactory startTlsLeader() throws Exception {
    return startTlsLeader(FrontendFixture.LONG_TIMEOUTS);
  }

  /** Returns a factory whose sockets trust the server. */
  private SocketFactory startTlsLeader(FrontendOptions options) throws Exception {
    TlsFiles files = TestCertificates.writeFiles(directory.resolve("tls"));
    server = new FrontendFixture(directory, options, false, new TlsSecurity(files));
    server.replica.startServing();
    var builder = SslContextBuilder.forClient().sslProvider(SslProvider.JDK);
    return ((JdkSslContext) builder.trustManager(files.caFile().toFile()).build())
        .context()
        .getSocketFactory();
  }
}

package io.rejoindb.server.frontend;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.handler.ssl.JdkSslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import io.rejoindb.config.TlsFiles;
import io.rejoindb.server.transport.TestCertificates;
import io.rejoindb.server.transport.TlsSecurity;
import java.io.IOException;
import java.util.Collections;
import javax.net.SocketFactory;
import org.junit.jupiter.api.Test;

class ClientTlsTest extends FrontendTestBase {
  @Test
  void servesOnlyTlsClientsOnCoreAndWorkerLoops() throws Exception {
    TlsFiles files = TestCertificates.writeFiles(directory.resolve("tls"));
    server =
        new FrontendFixture(
            directory, FrontendFixture.LONG_TIMEOUTS, false, new TlsSecurity(files));
    server.replica.startServing();
    SocketFactory factory = createSocketFactory(files);

    String[] heavyLoad = Collections.nCopies(20_000, "INCR b").toArray(String[]::new);
    assertThat(server.connect(factory).callAll(heavyLoad).getLast()).isEqualTo("20000");
    assertThatThrownBy(() -> server.connect().call("SET b plaintext"))
        .isInstanceOf(IOException.class);
    assertThat(server.connect(factory).call("GET b")).isEqualTo("20000");
  }

  private static SocketFactory createSocketFactory(TlsFiles files) throws IOException {
    var builder = SslContextBuilder.forClient().sslProvider(SslProvider.JDK);
    return ((JdkSslContext) builder.trustManager(files.caFile().toFile()).build())
        .context()
        .getSocketFactory();
  }
}

package io.rejoindb.client;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.handler.ssl.SslContextBuilder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.KeyStore;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import javax.net.ssl.KeyManagerFactory;
import javax.net.ssl.SSLContext;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Also runs with Netty 4.1, which verifies no host name by default. */
class HostNameVerificationTest {
  private static final String PASSWORD = "changeit";
  private static final Command<Long> WRITE = Commands.increment("key", 1);

  @TempDir private Path directory;

  @Test
  void acceptsACertificateForTheServersAddress() throws Exception {
    try (FakeServer server = startServer("ip:127.0.0.1");
        RejoinClient client =
            RejoinClient.builder().seeds(server.getAddress()).tls(getAuthorityFile()).build()) {
      assertThat(client.execute(WRITE)).isOne();
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void rejectsATrustedCertificateForAnotherHost(boolean hasOwnContext) throws Exception {
    try (FakeServer server = startServer("dns:other.test")) {
      ClientBuilder builder =
          RejoinClient.builder().seeds(server.getAddress()).timeout(Duration.ofSeconds(2));
      if (hasOwnContext) {
        builder.tls(
            SslContextBuilder.forClient().trustManager(getAuthorityFile().toFile()).build());
      } else {
        builder.tls(getAuthorityFile());
      }

      try (RejoinClient client = builder.build()) {
        assertThatThrownBy(() -> client.execute(WRITE)).isInstanceOf(NotAppliedException.class);
      }
      assertThat(server.getAcceptedCount()).isPositive();
      assertThat(server.countCommands("CLUSTER")).isZero();
    }
  }

  private Path getAuthorityFile() {
    return directory.resolve("ca.crt");
  }

  /** Starts a server with a self-signed certificate, and writes that to the authority file. */
  private FakeServer startServer(String subjectAlternativeName) throws Exception {
    Path keyStoreFile = directory.resolve("keystore.p12");
    List<String> command = new ArrayList<>();
    command.add(Path.of(System.getProperty("java.home"), "bin", "keytool").toString());
    command.addAll(List.of("-genkeypair", "-keyalg", "EC", "-alias", "test", "-dname", "CN=test"));
    command.addAll(List.of("-ext", "san=" + subjectAlternativeName, "-storepass", PASSWORD));
    command.addAll(List.of("-keystore", keyStoreFile.toString()));
    Process keytool = new ProcessBuilder(command).redirectErrorStream(true).start();
    String output = new String(keytool.getInputStream().readAllBytes(), US_ASCII);
    assertThat(keytool.waitFor()).as(output).isZero();

    KeyStore keyStore = KeyStore.getInstance(keyStoreFile.toFile(), PASSWORD.toCharArray());
    Files.write(
        getAuthorityFile(),
        List.of(
            "-----BEGIN CERTIFICATE-----",
            Base64.getMimeEncoder().encodeToString(keyStore.getCertificate("test").getEncoded()),
            "-----END CERTIFICATE-----"));
    KeyManagerFactory keys = KeyManagerFactory.getInstance(KeyManagerFactory.getDefaultAlgorithm());
    keys.init(keyStore, PASSWORD.toCharArray());
    SSLContext context = SSLContext.getInstance("TLS");
    context.init(keys.getKeyManagers(), null, null);
    return new FakeServer(context.getServerSocketFactory());
  }
}

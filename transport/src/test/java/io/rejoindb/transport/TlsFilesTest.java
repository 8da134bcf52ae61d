package io.rejoindb.transport;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.within;

import io.rejoindb.config.TlsFiles;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Loads TLS files as OpenSSL writes them. */
class TlsFilesTest {
  private static final String SHELL_FUNCTIONS =
      """
      umask 077
      create_key() { openssl genpkey -algorithm EC -pkeyopt ec_paramgen_curve:P-256 -out $1; }
      create_authority() { openssl req -x509 -subj /CN=authority -key $1 -days $2; }
      issue_certificate() {
        openssl req -x509 -days 90 -subj /CN=server -key tls.key -CA $1.crt -CAkey $1.key -out tls.crt \\
          -addext basicConstraints=CA:FALSE -addext subjectAltName=${2:-IP:127.0.0.1}
      }
      """;

  @TempDir Path directory;
  private TlsFiles files;

  @BeforeEach
  void writeFiles() throws Exception {
    files =
        new TlsFiles(
            directory.resolve("tls.crt"),
            directory.resolve("tls.key"),
            directory.resolve("ca.crt"));
    runScript(
        "create_key ca.key; create_authority ca.key 5 > ca.crt; create_key tls.key; issue_certificate ca");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "openssl genrsa -traditional 2048",
        "openssl ecparam -name prime256v1 -genkey",
        "openssl ecparam -name secp521r1 -genkey -noout",
        "openssl genpkey -algorithm ed25519",
        "openssl genrsa -traditional 2048 | sed 's/$/ \\r/'"
      })
  void acceptsCommonKeyForms(String keyCommand) throws Exception {
    runScript(keyCommand + " > tls.key; issue_certificate ca");

    assertExpiresIn(Duration.ofDays(5));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "tls.crt ca.crt middle.crt",
        "tls.crt middle.crt middle.crt",
        "ca.crt middle.crt tls.crt",
        "tls.key middle.crt tls.crt"
      })
  void acceptsAChainInAnyOrder(String fileNames) throws Exception {
    runScript(
        """
        create_key middle.key
        openssl req -x509 -days 3 -subj /CN=middle -key middle.key -CA ca.crt -CAkey ca.key -out middle.crt
        issue_certificate middle
        cat %s > chain; mv chain tls.crt
        """
            .formatted(fileNames));

    assertExpiresIn(Duration.ofDays(3));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          openssl pkey -in tls.key -aes128 -passout pass:example -out new; mv new tls.key | tls.key: the key is encrypted
          openssl ec -in tls.key -aes128 -passout pass:example -out new; mv new tls.key | tls.key: the key is encrypted
          cp tls.crt tls.key | tls.key is invalid: it has no complete PEM block
          cp tls.key tls.crt | tls.crt is invalid: it has no complete PEM block
          sed -i 's/PRIVATE/OPENSSH PRIVATE/' tls.key | tls.key: "BEGIN OPENSSH PRIVATE KEY" is not supported
          openssl genrsa -traditional -out tls.key 2048 | tls.crt: does not match the key
          create_key tls.key | tls.crt: does not match the key
          """)
  void namesTheInvalidFileAndItsForm(String script, String expectedMessage) throws Exception {
    runScript(script);

    assertThatThrownBy(() -> new TlsSecurity(files)).hasMessageContaining(expectedMessage);
  }

  @Test
  void onlyAnAuthorityWithTheSameKeyExtendsTheExpiry() throws Exception {
    runScript("create_key next.key; create_authority next.key 60 >> ca.crt");
    assertExpiresIn(Duration.ofDays(5));

    runScript("create_authority ca.key 30 >> ca.crt");
    assertExpiresIn(Duration.ofDays(30));
  }

  @ParameterizedTest
  @CsvSource({
    "127.0.0.1, IP:127.0.0.1, IP:127.0.0.2",
    "::1, IP:::1, IP:127.0.0.1",
    "a.db.example.com, DNS:*.db.example.com, DNS:*.example.com"
  })
  void keepsTheCertificateThatNamesTheAdvertisedHost(
      String host, String matchingName, String otherName) throws Exception {
    runScript("issue_certificate ca '" + otherName + "'");
    TlsSecurity security = new TlsSecurity(files);
    security.setAdvertisedHost(host);
    assertThat(security.findHostMismatch().orElseThrow()).contains("advertised host " + host);

    runScript("issue_certificate ca '" + matchingName + "'");
    assertThat(security.reload()).isTrue();
    assertThat(security.findHostMismatch()).isEmpty();

    runScript("issue_certificate ca '" + otherName + "'");
    assertThatThrownBy(security::reload).hasMessageContaining("advertised host " + host);
    assertThat(security.findHostMismatch()).isEmpty();
  }

  private void assertExpiresIn(Duration expected) {
    assertThat(new TlsSecurity(files).findCertificateExpiryTime().orElseThrow())
        .isCloseTo(Instant.now().plus(expected), within(Duration.ofHours(1)));
  }

  private void runScript(String script) throws Exception {
    Process shell =
        new ProcessBuilder("sh", "-ec", SHELL_FUNCTIONS + script)
            .directory(directory.toFile())
            .redirectErrorStream(true)
            .start();
    String output = new String(shell.getInputStream().readAllBytes(), UTF_8);
    assertThat(shell.waitFor()).as(output).isZero();
  }
}

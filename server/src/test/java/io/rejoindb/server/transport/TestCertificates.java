package io.rejoindb.server.transport;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import io.rejoindb.config.TlsFiles;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.KeyStore;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;

/** Creates self-signed certificates with the JDK's keytool. */
public final class TestCertificates {
  private static final String PASSWORD = "changeit";

  private TestCertificates() {}

  /** Writes a new key and certificate for 127.0.0.1, which is its own authority. */
  public static TlsFiles writeFiles(Path directory) throws Exception {
    Path keyStoreFile = Files.createDirectories(directory).resolve("keystore.p12");
    List<String> command = new ArrayList<>();
    command.add(Path.of(System.getProperty("java.home"), "bin", "keytool").toString());
    command.addAll(List.of("-genkeypair", "-alias", "test", "-keyalg", "EC", "-dname", "CN=test"));
    command.addAll(List.of("-ext", "san=ip:127.0.0.1", "-storepass", PASSWORD));
    command.addAll(List.of("-keystore", keyStoreFile.toString()));
    Process keytool = new ProcessBuilder(command).redirectErrorStream(true).start();
    String output = new String(keytool.getInputStream().readAllBytes(), US_ASCII);
    assertThat(keytool.waitFor()).as(output).isZero();
    KeyStore keyStore = KeyStore.getInstance(keyStoreFile.toFile(), PASSWORD.toCharArray());
    Files.delete(keyStoreFile);

    TlsFiles files =
        new TlsFiles(
            directory.resolve("tls.crt"),
            directory.resolve("tls.key"),
            directory.resolve("ca.crt"));
    String certificate = formatPem("CERTIFICATE", keyStore.getCertificate("test").getEncoded());
    byte[] key = keyStore.getKey("test", PASSWORD.toCharArray()).getEncoded();
    Files.writeString(files.privateKeyFile(), formatPem("PRIVATE KEY", key));
    Files.writeString(files.certificateFile(), certificate);
    Files.writeString(files.caFile(), certificate);
    return files;
  }

  private static String formatPem(String label, byte[] bytes) {
    String body = Base64.getMimeEncoder().encodeToString(bytes);
    return "-----BEGIN " + label + "-----\n" + body + "\n-----END " + label + "-----\n";
  }
}

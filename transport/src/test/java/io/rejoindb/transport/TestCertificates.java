package io.rejoindb.transport;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import io.rejoindb.config.TextFiles;
import io.rejoindb.config.TlsFiles;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.KeyStore;
import java.security.cert.Certificate;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;

/** Creates certificates with the JDK's keytool. */
public final class TestCertificates {
  private static final String PASSWORD = "changeit";

  private TestCertificates() {}

  /** Writes a new key and certificate for 127.0.0.1, which is its own authority. */
  public static TlsFiles writeFiles(Path directory) throws Exception {
    return writeChain(directory, "-keyalg EC");
  }

  /**
   * Writes a new chain with one certificate for each of {@code keytoolOptions}, from the authority
   * to the certificate for 127.0.0.1.
   */
  public static TlsFiles writeChain(Path directory, String... keytoolOptions) throws Exception {
    Path keyStoreFile = Files.createDirectories(directory).resolve("keystore.p12");
    String alias = "";
    for (int index = 0; index < keytoolOptions.length; index++) {
      String signer = index == 0 ? "" : " -signer " + alias;
      String extension = index == keytoolOptions.length - 1 ? "san=ip:127.0.0.1" : "bc:c";
      alias = "test" + index;
      runKeytool(
          keyStoreFile,
          "-genkeypair -alias %s -dname CN=%s -ext %s %s%s"
              .formatted(alias, alias, extension, keytoolOptions[index], signer));
    }
    KeyStore keyStore = KeyStore.getInstance(keyStoreFile.toFile(), PASSWORD.toCharArray());
    Files.delete(keyStoreFile);

    TlsFiles files =
        new TlsFiles(
            directory.resolve("tls.crt"),
            directory.resolve("tls.key"),
            directory.resolve("ca.crt"));
    List<String> chain = new ArrayList<>();
    for (Certificate certificate : keyStore.getCertificateChain(alias)) {
      chain.add(formatPem("CERTIFICATE", certificate.getEncoded()));
    }
    String authority = chain.size() > 1 ? chain.removeLast() : chain.getFirst();
    byte[] key = keyStore.getKey(alias, PASSWORD.toCharArray()).getEncoded();
    TextFiles.replaceFile(
        files.privateKeyFile(), formatPem("PRIVATE KEY", key), TextFiles.OWNER_ONLY);
    Files.writeString(files.certificateFile(), String.join("", chain));
    Files.writeString(files.caFile(), authority);
    return files;
  }

  private static void runKeytool(Path keyStoreFile, String arguments) throws Exception {
    List<String> command = new ArrayList<>();
    command.add(Path.of(System.getProperty("java.home"), "bin", "keytool").toString());
    command.addAll(List.of(arguments.split(" ", -1)));
    command.addAll(List.of("-storepass", PASSWORD, "-keystore", keyStoreFile.toString()));
    Process keytool = new ProcessBuilder(command).redirectErrorStream(true).start();
    String output = new String(keytool.getInputStream().readAllBytes(), US_ASCII);
    assertThat(keytool.waitFor()).as(output).isZero();
  }

  private static String formatPem(String label, byte[] bytes) {
    String body = Base64.getMimeEncoder().encodeToString(bytes);
    return "-----BEGIN " + label + "-----\n" + body + "\n-----END " + label + "-----\n";
  }
}

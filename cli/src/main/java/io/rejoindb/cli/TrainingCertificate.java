package io.rejoindb.cli;

import io.rejoindb.config.TextFiles;
import io.rejoindb.config.TlsFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;

/** Creates the self-signed certificate for 127.0.0.1 that one {@link AotTraining} uses. */
final class TrainingCertificate {
  private static final String ALIAS = "training";
  private static final String KEY_STORE_PASSWORD = "training";
  private static final String KEYTOOL_OPTIONS =
      "-genkeypair -keyalg RSA -keysize 2048 -dname CN=training -ext san=ip:127.0.0.1 -validity 1";

  private TrainingCertificate() {}

  static void writeFiles(TlsFiles files) throws IOException, InterruptedException {
    Path keyStoreFile =
        Files.createDirectories(files.caFile().resolveSibling("")).resolve("keystore.p12");
    runKeytool(keyStoreFile);
    try {
      char[] password = KEY_STORE_PASSWORD.toCharArray();
      KeyStore keyStore = KeyStore.getInstance(keyStoreFile.toFile(), password);
      byte[] certificate = keyStore.getCertificate(ALIAS).getEncoded();
      writePem(files.caFile(), "CERTIFICATE", certificate);
      writePem(files.certificateFile(), "CERTIFICATE", certificate);
      writePem(
          files.privateKeyFile(), "PRIVATE KEY", keyStore.getKey(ALIAS, password).getEncoded());
    } catch (GeneralSecurityException failure) {
      throw new IOException("cannot read " + keyStoreFile, failure);
    }
  }

  private static void runKeytool(Path keyStoreFile) throws IOException, InterruptedException {
    List<String> command = new ArrayList<>(List.of(KEYTOOL_OPTIONS.split(" ", -1)));
    command.addFirst(Path.of(System.getProperty("java.home"), "bin", "keytool").toString());
    command.addAll(
        List.of(
            "-alias",
            ALIAS,
            "-storepass",
            KEY_STORE_PASSWORD,
            "-keystore",
            keyStoreFile.toString()));
    int exitCode = new ProcessBuilder(command).inheritIO().start().waitFor();
    if (exitCode != 0) {
      throw new IOException(command.getFirst() + " exited with " + exitCode);
    }
  }

  private static void writePem(Path file, String label, byte[] bytes) throws IOException {
    String body = Base64.getMimeEncoder().encodeToString(bytes);
    TextFiles.replaceFile(
        file,
        "-----BEGIN %s-----\n%s\n-----END %s-----\n".formatted(label, body, label),
        TextFiles.OWNER_ONLY);
  }
}

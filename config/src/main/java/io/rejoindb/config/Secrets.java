package io.rejoindb.config;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.security.SecureRandom;
import java.util.HexFormat;

/**
 * The secrets directory. A replica needs only the cluster secret and the password hashes; the
 * password files belong on the machines of their users. Each method reads its file anew.
 */
public record Secrets(Path directory) {
  private static final int RANDOM_BYTE_COUNT = 32;
  private static final int MIN_SECRET_LENGTH = 32;

  /** Returns the key with which peers authenticate each other. */
  public byte[] readClusterSecret() {
    return readSecret(getClusterSecretFile()).getBytes(UTF_8);
  }

  public PasswordHashes readPasswordHashes() {
    return PasswordHashes.load(getPasswordHashesFile());
  }

  public String readPassword(AccessRole role) {
    return readSecret(getPasswordFile(role));
  }

  public Path getPasswordFile(AccessRole role) {
    return directory.resolve(role.getUserName() + ".password");
  }

  /** Creates the directory, which must not exist, with new random secrets. */
  void generateFiles() throws IOException {
    Files.createDirectory(
        directory,
        PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rwx------")));
    SecureRandom random = new SecureRandom();
    writeRandomSecret(getClusterSecretFile(), random);
    StringBuilder hashLines = new StringBuilder();
    for (AccessRole role : AccessRole.values()) {
      String password = writeRandomSecret(getPasswordFile(role), random);
      hashLines.append(PasswordHashes.formatLine(role, password));
    }
    TextFiles.createFile(getPasswordHashesFile(), hashLines.toString(), TextFiles.OWNER_ONLY);
    TextFiles.syncDirectory(directory);
  }

  private Path getClusterSecretFile() {
    return directory.resolve("cluster.secret");
  }

  private Path getPasswordHashesFile() {
    return directory.resolve("password-hashes");
  }

  private static String writeRandomSecret(Path file, SecureRandom random) throws IOException {
    byte[] bytes = new byte[RANDOM_BYTE_COUNT];
    random.nextBytes(bytes);
    String secret = HexFormat.of().formatHex(bytes);
    TextFiles.createFile(file, secret + "\n", TextFiles.OWNER_ONLY);
    return secret;
  }

  private static String readSecret(Path file) {
    String secret = TextFiles.readSecretText(file).strip();
    if (secret.length() < MIN_SECRET_LENGTH || !secret.chars().allMatch(c -> c > ' ' && c <= '~')) {
      throw new ConfigException(
          file
              + ": expected one line of at least "
              + MIN_SECRET_LENGTH
              + " visible ASCII characters");
    }
    return secret;
  }
}

package io.rejoindb.config;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.security.SecureRandom;
import java.util.HexFormat;
import java.util.List;
import java.util.regex.Pattern;

/**
 * The secrets directory. A replica needs only the cluster secret and the password hashes; the
 * password files belong on the machines of their users. Each method reads its file anew.
 */
public record Secrets(Path directory) {
  private static final int RANDOM_BYTE_COUNT = 32;
  private static final int MIN_SECRET_LENGTH = 32;

  /** The result of appending a generated secret to another that lacks a final newline. */
  private static final Pattern JOINED_SECRETS = Pattern.compile("\\p{XDigit}{128}");

  /**
   * Returns the keys with which peers authenticate: a process signs with the first, and accepts
   * each.
   */
  public List<String> readClusterSecrets() {
    List<String> secrets = readSecrets(getClusterSecretFile(), 2);
    if (secrets.stream().anyMatch(JOINED_SECRETS.asMatchPredicate())) {
      throw new ConfigException(
          getClusterSecretFile()
              + ": a line has 128 hexadecimal digits, like two joined secrets of 64;"
              + " put each secret on its own line, or use one of another length");
    }
    return secrets;
  }

  public PasswordHashes readPasswordHashes() {
    return PasswordHashes.load(getPasswordHashesFile());
  }

  public String readPassword(AccessRole role) {
    return readSecrets(getPasswordFile(role), 1).getFirst();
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

  public Path getClusterSecretFile() {
    return directory.resolve("cluster.secret");
  }

  public Path getPasswordHashesFile() {
    return directory.resolve("password-hashes");
  }

  private static String writeRandomSecret(Path file, SecureRandom random) throws IOException {
    byte[] bytes = new byte[RANDOM_BYTE_COUNT];
    random.nextBytes(bytes);
    String secret = HexFormat.of().formatHex(bytes);
    TextFiles.createFile(file, secret + "\n", TextFiles.OWNER_ONLY);
    return secret;
  }

  private static List<String> readSecrets(Path file, int maxCount) {
    List<String> secrets =
        TextFiles.readSecretText(file)
            .lines()
            .map(String::strip)
            .filter(line -> !line.isEmpty())
            .toList();
    if (secrets.isEmpty() || !secrets.stream().allMatch(Secrets::isValidSecret)) {
      throw new ConfigException(
          file
              + ": expected a line of at least "
              + MIN_SECRET_LENGTH
              + " visible ASCII characters for each secret");
    }
    if (secrets.size() > maxCount) {
      throw new ConfigException(
          "%s: has %d secrets, but the limit is %d".formatted(file, secrets.size(), maxCount));
    }
    return secrets;
  }

  private static boolean isValidSecret(String line) {
    return line.length() >= MIN_SECRET_LENGTH && line.chars().allMatch(c -> c > ' ' && c <= '~');
  }
}

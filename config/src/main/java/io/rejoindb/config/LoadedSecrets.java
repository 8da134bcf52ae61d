package io.rejoindb.config;

import java.util.List;

/** The last valid cluster secrets and password hashes of a running process. Thread-safe. */
public final class LoadedSecrets {
  private final Secrets secrets;
  private volatile List<String> clusterSecrets;
  private volatile PasswordHashes passwordHashes;

  /** Reads both files, and throws {@link ConfigException} if one is missing or invalid. */
  public LoadedSecrets(Secrets secrets) {
    this.secrets = secrets;
    clusterSecrets = secrets.readClusterSecrets();
    passwordHashes = secrets.readPasswordHashes();
  }

  public List<String> getClusterSecrets() {
    return clusterSecrets;
  }

  public PasswordHashes getPasswordHashes() {
    return passwordHashes;
  }

  /** Returns whether the file has changed, or throws {@link ConfigException} if it is invalid. */
  public synchronized boolean reloadClusterSecrets() {
    List<String> previous = clusterSecrets;
    List<String> current = secrets.readClusterSecrets();
    if (current.stream().anyMatch(line -> isJoinedLine(line, previous))) {
      throw new ConfigException(
          secrets.getClusterSecretFile()
              + ": a line joins a secret in use with other text; put each secret on its own line");
    }
    clusterSecrets = current;
    return !clusterSecrets.equals(previous);
  }

  /** Returns whether the file has changed, or throws {@link ConfigException} if it is invalid. */
  public synchronized boolean reloadPasswordHashes() {
    PasswordHashes previous = passwordHashes;
    passwordHashes = secrets.readPasswordHashes();
    return !passwordHashes.equals(previous);
  }

  /** Appending to a file without a final newline gives such a line, which no peer accepts. */
  private static boolean isJoinedLine(String line, List<String> secretsInUse) {
    return !secretsInUse.contains(line)
        && secretsInUse.stream()
            .anyMatch(secret -> line.startsWith(secret) || line.endsWith(secret));
  }
}

package io.rejoindb.backup.valkey;

import io.rejoindb.config.ConfigException;
import io.rejoindb.consensus.model.Address;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** The URL of a Valkey or Redis server. {@code user} is null for the default user. */
public record ValkeyUrl(Address address, boolean usesTls, @Nullable String user) {
  private static final int DEFAULT_PORT = 6379;

  /** {@link java.net.URI} has no host for a name with an underscore, which containers have. */
  private static final Pattern SYNTAX =
      Pattern.compile(
          "(?i)(?:valkey|redis)(?<tls>s)?://(?:(?<user>.*)@)?(?<host>[\\w.-]{1,255}|\\[[\\p{XDigit}:.]{2,45}])"
              + "(?::(?<port>[1-9]\\d{0,4}))?/?(?<database>(?<=/)\\d+)?");

  /** Throws a {@link ConfigException} that does not repeat {@code text}, which may be secret. */
  public static ValkeyUrl parse(String text) {
    Matcher url = SYNTAX.matcher(text.strip());
    int port =
        !url.matches()
            ? 0
            : url.group("port") == null ? DEFAULT_PORT : Integer.parseInt(url.group("port"));
    if (port < 1 || port > 65_535) {
      throw new ConfigException(
          "--source must be valkey://[USER@]HOST[:PORT], or valkeys://[USER@]HOST[:PORT] for TLS");
    }
    String user = url.group("user");
    if (user != null && user.contains(":")) {
      throw new ConfigException(
          "--source has a password, which every user of the machine can read; use --source-password-file");
    }
    if (url.group("database") != null) {
      throw new ConfigException("--source names a database, but a snapshot has all of them");
    }
    String host = url.group("host").replaceAll("[\\[\\]]", "");
    return new ValkeyUrl(new Address(host, port), url.group("tls") != null, user);
  }
}

package io.rejoindb.server;

import io.rejoindb.config.Ports;
import io.rejoindb.consensus.model.Address;
import io.rejoindb.consensus.model.MemberKind;
import io.rejoindb.consensus.model.MemberName;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The command line of a replica or witness process.
 *
 * @param listenAddress where to listen; by default the member's configured address
 * @param advertisedAddress where others reach this process; by default the listen address, or the
 *     configured address if it listens on all interfaces
 * @param addressFile replaces the configured address file
 */
public record ServerOptions(
    MemberKind kind,
    Path configFile,
    MemberName name,
    Path volumeDirectory,
    @Nullable Address listenAddress,
    @Nullable Address advertisedAddress,
    @Nullable Path addressFile) {
  private static final Map<String, MemberKind> COMMANDS =
      Map.of("replica", MemberKind.DATA, "witness", MemberKind.WITNESS);
  private static final Set<String> OPTION_NAMES =
      Set.of("--config", "--name", "--volume", "--listen", "--advertise", "--addresses");

  /**
   * Parses a valid command line of the form {@code replica|witness (--option value)...}, without
   * the start-up cost of a parser library. Returns nothing for any other command line, which the
   * caller leaves to the full parser for help and error messages.
   */
  public static Optional<ServerOptions> parse(String... arguments) {
    MemberKind kind = arguments.length % 2 == 1 ? COMMANDS.get(arguments[0]) : null;
    if (kind == null) {
      return Optional.empty();
    }
    Map<String, String> values = new HashMap<>();
    for (int index = 1; index < arguments.length; index += 2) {
      if (!OPTION_NAMES.contains(arguments[index])
          || arguments[index + 1].startsWith("-")
          || values.put(arguments[index], arguments[index + 1]) != null) {
        return Optional.empty();
      }
    }
    String configFile = values.get("--config");
    String name = values.get("--name");
    String volumeDirectory = values.get("--volume");
    String addressFile = values.get("--addresses");
    if (configFile == null || name == null || volumeDirectory == null) {
      return Optional.empty();
    }
    try {
      return Optional.of(
          new ServerOptions(
              kind,
              Path.of(configFile),
              new MemberName(name.toLowerCase(Locale.ROOT)),
              Path.of(volumeDirectory),
              parseAddress(values.get("--listen")),
              parseAddress(values.get("--advertise")),
              addressFile == null ? null : Path.of(addressFile)));
    } catch (IllegalArgumentException invalidValue) {
      return Optional.empty();
    }
  }

  private static @Nullable Address parseAddress(@Nullable String text) {
    return text == null ? null : Ports.parseAddress(text);
  }
}

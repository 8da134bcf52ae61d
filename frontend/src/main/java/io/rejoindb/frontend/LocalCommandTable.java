package io.rejoindb.frontend;

import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** All local commands by name. They take precedence over data commands of the same name. */
final class LocalCommandTable {
  private static final String SUBCOMMAND_SEPARATOR = "|";
  private static final Map<String, LocalCommand> COMMANDS =
      Stream.of(
              HandshakeCommands.createCommands(),
              ConnectionCommands.createCommands(),
              SessionCommands.createCommands(),
              ClusterCommands.createCommands(),
              ServerCommands.createCommands(),
              DiagnosticCommands.createCommands(),
              CommandCatalog.createCommands())
          .flatMap(List::stream)
          .collect(
              LinkedHashMap::new, (map, command) -> map.put(command.name(), command), Map::putAll);
  private static final Set<String> CONTAINER_NAMES =
      COMMANDS.keySet().stream()
          .filter(name -> name.contains(SUBCOMMAND_SEPARATOR))
          .map(name -> name.substring(0, name.indexOf(SUBCOMMAND_SEPARATOR)))
          .collect(Collectors.toUnmodifiableSet());

  private LocalCommandTable() {}

  /** Returns the command or subcommand that {@code arguments} start with. */
  static @Nullable LocalCommand find(LocalArguments arguments) {
    String name = arguments.getKeyword(0);
    if (isContainer(name) && arguments.getCount() > 1) {
      return COMMANDS.get(name + SUBCOMMAND_SEPARATOR + arguments.getKeyword(1));
    }
    return name.contains(SUBCOMMAND_SEPARATOR) ? null : COMMANDS.get(name);
  }

  /** Returns whether the command {@code name} has subcommands. */
  static boolean isContainer(String name) {
    return CONTAINER_NAMES.contains(name);
  }

  static Set<String> getNames() {
    return COMMANDS.keySet();
  }

  static Set<String> getContainerNames() {
    return CONTAINER_NAMES;
  }

  static Collection<LocalCommand> getTopLevelCommands() {
    return COMMANDS.values().stream()
        .filter(command -> !command.name().contains(SUBCOMMAND_SEPARATOR))
        .toList();
  }
}

package io.rejoindb.connection.command;

import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The local commands of a back end by name. Immutable. */
public final class LocalCommandTable<C extends CommandContext> {
  private static final String SUBCOMMAND_SEPARATOR = "|";

  private final Map<String, LocalCommand<C>> commandsByName = new LinkedHashMap<>();
  private final Set<String> containerNames;

  /** Adds {@code backendCommands} to the commands of every connection, or replaces those. */
  public LocalCommandTable(List<LocalCommand<C>> backendCommands) {
    Stream.of(
            HandshakeCommands.<C>createCommands(),
            ConnectionCommands.<C>createCommands(),
            ClientCommands.<C>createCommands(),
            ScriptCommands.<C>createCommands(),
            WaitCommands.<C>createCommands(),
            new CommandCatalog(this::listArities).<C>createCommands(),
            backendCommands)
        .flatMap(List::stream)
        .forEach(command -> commandsByName.put(command.name(), command));
    containerNames =
        commandsByName.keySet().stream()
            .filter(name -> name.contains(SUBCOMMAND_SEPARATOR))
            .map(name -> name.substring(0, name.indexOf(SUBCOMMAND_SEPARATOR)))
            .collect(Collectors.toUnmodifiableSet());
  }

  /** Returns the command or subcommand that {@code arguments} start with. */
  public @Nullable LocalCommand<C> find(LocalArguments arguments) {
    String name = arguments.getKeyword(0);
    if (containerNames.contains(name) && arguments.getCount() > 1) {
      return commandsByName.get(name + SUBCOMMAND_SEPARATOR + arguments.getKeyword(1));
    }
    return name.contains(SUBCOMMAND_SEPARATOR) ? null : commandsByName.get(name);
  }

  /** Returns the names of all commands. That of a subcommand is like {@code client|list}. */
  public Set<String> listNames() {
    return Set.copyOf(commandsByName.keySet());
  }

  /** Returns the names of the commands that have subcommands. */
  public Set<String> getContainerNames() {
    return containerNames;
  }

  private Map<String, Integer> listArities() {
    Map<String, Integer> aritiesByName = new HashMap<>();
    containerNames.forEach(name -> aritiesByName.put(name, -2));
    commandsByName.forEach((name, command) -> aritiesByName.put(name, command.arity()));
    aritiesByName.keySet().removeIf(name -> name.contains(SUBCOMMAND_SEPARATOR));
    return aritiesByName;
  }
}

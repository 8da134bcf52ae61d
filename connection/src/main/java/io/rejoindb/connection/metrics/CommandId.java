package io.rejoindb.connection.metrics;

import static io.rejoindb.consensus.model.Invariants.checkInvariant;

import io.rejoindb.commands.spec.CommandSpec;
import io.rejoindb.commands.spec.CommandSpecs;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;

/**
 * The name of a command, with the index of its {@link CommandStatistics}.
 *
 * @param name in lower case; {@code container|subcommand} for a subcommand
 */
public record CommandId(int index, String name) {
  static final int MAX_COUNT = 512;

  private static final Map<String, CommandId> IDS_BY_NAME = new TreeMap<>();

  /** Stands for input that names no command. */
  public static final CommandId UNKNOWN = of("NULL");

  private static final Map<CommandSpec, CommandId> IDS_BY_SPEC =
      CommandSpecs.getAll().stream()
          .filter(CommandSpec::isSupported)
          .collect(Collectors.toUnmodifiableMap(spec -> spec, spec -> of(spec.getName())));

  /** Returns the id of a data command, without a lock. An unsupported one is {@link #UNKNOWN}. */
  public static CommandId ofSpec(CommandSpec spec) {
    return IDS_BY_SPEC.getOrDefault(spec, UNKNOWN);
  }

  /** Returns the id of {@code name}, which must come from a command table, not from a client. */
  public static synchronized CommandId of(String name) {
    CommandId id = IDS_BY_NAME.computeIfAbsent(name, _ -> new CommandId(IDS_BY_NAME.size(), name));
    checkInvariant(id.index < MAX_COUNT, "there are at most MAX_COUNT command names", id);
    return id;
  }

  /** Returns the ids in the order of their names. */
  static synchronized List<CommandId> listKnownIds() {
    return IDS_BY_NAME.values().stream().filter(id -> !id.equals(UNKNOWN)).toList();
  }
}

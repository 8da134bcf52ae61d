package io.rejoindb.connection.command;

import io.rejoindb.commands.spec.ArgumentPositions;
import io.rejoindb.commands.spec.CommandFlag;
import io.rejoindb.commands.spec.CommandSpec;
import io.rejoindb.commands.spec.CommandSpecs;
import io.rejoindb.resp.Reply;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** {@code COMMAND}, from which clients learn where the keys of a command are. Thread-safe. */
final class CommandCatalog {
  private record Entries(Map<String, Reply> byName, Reply names, Reply all) {}

  private final Supplier<Map<String, Integer>> localArities;

  /** Is created on first use, when the table of local commands is complete. */
  private volatile @Nullable Entries entries;

  /** {@code localArities} lists the local commands without their subcommands. */
  CommandCatalog(Supplier<Map<String, Integer>> localArities) {
    this.localArities = localArities;
  }

  <C> List<LocalCommand<C>> createCommands() {
    return List.of(
        LocalCommand.create("command", -1, (_, _) -> getEntries().all()),
        LocalCommand.create(
            "command|count", 2, (_, _) -> Reply.integer(getEntries().byName().size())),
        LocalCommand.create("command|list", 2, (_, _) -> getEntries().names()),
        LocalCommand.create("command|info", -2, (_, words) -> executeInfo(words)),
        LocalCommand.create("command|getkeys", -3, (_, words) -> executeGetKeys(words)));
  }

  private Reply executeInfo(LocalArguments words) {
    return words.getCount() == 2
        ? getEntries().all()
        : Reply.array(
            words.getKeywordsFrom(2).stream()
                .map(name -> getEntries().byName().getOrDefault(name, Reply.NULL))
                .toList());
  }

  private static Reply executeGetKeys(LocalArguments words) {
    byte[][] arguments = Arrays.copyOfRange(words.values(), 2, words.getCount());
    CommandSpec command = CommandSpecs.find(arguments[0]);
    if (command == null || command.validate(arguments) != null) {
      return Reply.error("ERR Invalid command or arguments specified");
    }
    List<Reply> keys = command.listKeys(arguments).stream().map(Reply::bulk).toList();
    return keys.isEmpty() ? Reply.error("ERR The command has no key arguments") : Reply.array(keys);
  }

  private Entries getEntries() {
    Entries current = entries;
    if (current == null) {
      current = createEntries();
      entries = current;
    }
    return current;
  }

  private Entries createEntries() {
    Map<String, Reply> byName = new TreeMap<>();
    localArities
        .get()
        .forEach((name, arity) -> addEntry(byName, name, arity, ArgumentPositions.NONE, "stale"));
    for (CommandSpec command : CommandSpecs.getAll()) {
      if (command.isSupported()) {
        String flag =
            command.equals(CommandSpecs.WATCH) ? "fast" : command.isWrite() ? "write" : "readonly";
        if (command.hasMovableKeys() && command.hasFlag(CommandFlag.PUBLISHES)) {
          // With this flag, redis-py routes by the channel instead of asking for the keys.
          addEntry(
              byName,
              command.getName(),
              command.getArity(),
              ArgumentPositions.NONE,
              flag,
              "pubsub");
        } else if (command.hasMovableKeys()) {
          addEntry(
              byName,
              command.getName(),
              command.getArity(),
              ArgumentPositions.NONE,
              flag,
              "movablekeys");
        } else {
          addEntry(byName, command.getName(), command.getArity(), command.getKeyPositions(), flag);
        }
      }
    }
    byName.replaceAll((_, entry) -> Reply.preEncode(entry));
    return new Entries(
        byName,
        Reply.preEncode(Reply.array(byName.keySet().stream().map(Reply::bulk).toList())),
        Reply.preEncode(Reply.array(List.copyOf(byName.values()))));
  }

  /** The last four elements are categories, tips, key specifications and subcommands. */
  private static void addEntry(
      Map<String, Reply> entries, String name, int arity, ArgumentPositions keys, String... flags) {
    Reply none = Reply.array();
    entries.put(
        name,
        Reply.array(
            Reply.bulk(name),
            Reply.integer(arity),
            Reply.set(Arrays.stream(flags).map(Reply::simpleString).toList()),
            Reply.integer(keys.first()),
            Reply.integer(keys.last()),
            Reply.integer(keys.step()),
            none,
            none,
            none,
            none));
  }
}

package io.rejoindb.frontend;

import io.rejoindb.commands.spec.ArgumentPositions;
import io.rejoindb.commands.spec.CommandSpec;
import io.rejoindb.commands.spec.CommandSpecs;
import io.rejoindb.resp.Reply;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** {@code COMMAND}, from which clients learn where the keys of a command are. */
final class CommandCatalog {
  private CommandCatalog() {}

  static List<LocalCommand> createCommands() {
    return List.of(
        LocalCommand.create("command", -1, (_, _) -> Entries.ALL),
        LocalCommand.create("command|count", 2, (_, _) -> Reply.integer(Entries.BY_NAME.size())),
        LocalCommand.create("command|list", 2, (_, _) -> Entries.NAMES),
        LocalCommand.create("command|info", -2, (_, words) -> executeInfo(words)),
        LocalCommand.create("command|getkeys", -3, (_, words) -> executeGetKeys(words)));
  }

  private static Reply executeInfo(LocalArguments words) {
    return words.getCount() == 2
        ? Entries.ALL
        : Reply.array(
            words.getKeywordsFrom(2).stream()
                .map(name -> Entries.BY_NAME.getOrDefault(name, Reply.NULL))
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

  /** Is initialized on first use, when the table of local commands is complete. */
  private static final class Entries {
    static final Map<String, Reply> BY_NAME = createEntries();
    static final Reply NAMES =
        Reply.preEncode(Reply.array(BY_NAME.keySet().stream().map(Reply::bulk).toList()));
    static final Reply ALL = Reply.preEncode(Reply.array(List.copyOf(BY_NAME.values())));

    private static Map<String, Reply> createEntries() {
      Map<String, Reply> entries = new TreeMap<>();

      for (String name : LocalCommandTable.getContainerNames()) {
        addEntry(entries, name, -2, "stale", ArgumentPositions.NONE);
      }
      for (LocalCommand command : LocalCommandTable.getTopLevelCommands()) {
        addEntry(entries, command.name(), command.arity(), "stale", ArgumentPositions.NONE);
      }

      for (CommandSpec command : CommandSpecs.getAll()) {
        if (command.isSupported()) {
          String flag =
              command.equals(CommandSpecs.WATCH)
                  ? "fast"
                  : command.isWrite() ? "write" : "readonly";
          addEntry(entries, command.getName(), command.getArity(), flag, command.getKeyPositions());
        }
      }
      entries.replaceAll((_, entry) -> Reply.preEncode(entry));
      return entries;
    }

    /** The last four elements are categories, tips, key specifications and subcommands. */
    private static void addEntry(
        Map<String, Reply> entries, String name, int arity, String flag, ArgumentPositions keys) {
      Reply none = Reply.array();
      entries.put(
          name,
          Reply.array(
              Reply.bulk(name),
              Reply.integer(arity),
              Reply.set(List.of(Reply.simpleString(flag))),
              Reply.integer(keys.first()),
              Reply.integer(keys.last()),
              Reply.integer(keys.step()),
              none,
              none,
              none,
              none));
    }
  }
}

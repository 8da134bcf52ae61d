package io.rejoindb.records.command;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.util.Collection;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** All data commands by name, including those that are out of scope. */
public final class CommandTable {
  private static final int MAX_NAME_LENGTH = 32;
  private static final Map<String, Command> COMMANDS = createTable();

  private CommandTable() {}

  /** Returns the command with {@code name} in any letter case, or null if there is none. */
  public static @Nullable Command find(byte[] name) {
    return name.length > MAX_NAME_LENGTH
        ? null
        : COMMANDS.get(new String(name, ISO_8859_1).toLowerCase(Locale.ROOT));
  }

  /** Returns all commands. See {@link Command#isSupported}. */
  public static Collection<Command> getAll() {
    return Collections.unmodifiableCollection(COMMANDS.values());
  }

  private static Map<String, Command> createTable() {
    Map<String, Command> table = new LinkedHashMap<>();
    for (List<Command> group :
        List.of(
            StringCommands.createCommands(),
            SetCommands.createCommands(),
            CounterCommands.createCommands(),
            LcsCommand.createCommands(),
            HashCommands.createCommands(),
            HashScanCommands.createCommands(),
            KeyCommands.createCommands(),
            ExpiryCommands.createCommands(),
            ScanCommands.createCommands(),
            RecordCommands.createCommands(),
            List.of(FeedCommand.COMMAND),
            TransactionCommands.createCommands(),
            OutOfScopeCommands.createCommands())) {
      for (Command command : group) {
        table.put(command.getName(), command);
      }
    }
    return table;
  }
}

package io.rejoindb.commands.spec;

import static java.util.Objects.requireNonNull;

import java.util.Collection;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The specifications of all data commands by name, including those that are out of scope. */
public final class CommandSpecs {
  private static final Map<String, CommandSpec> SPECS = createTable();
  private static final CommandNameIndex NAME_INDEX = new CommandNameIndex(SPECS.values());

  public static final CommandSpec WATCH = get("watch");
  public static final CommandSpec SCAN = get("scan");
  public static final CommandSpec CHANGES = get("rj.changes");
  public static final CommandSpec WAIT = get("rj.wait");
  public static final CommandSpec ONCE = get("rj.once");
  public static final CommandSpec TXN = get("rj.txn");

  private CommandSpecs() {}

  /** Returns the command with {@code name} in any letter case, or null if there is none. */
  public static @Nullable CommandSpec find(byte[] name) {
    return NAME_INDEX.findSpec(name);
  }

  /** Returns the command with {@code name} in lower case, which must exist. */
  public static CommandSpec get(String name) {
    return requireNonNull(SPECS.get(name), name);
  }

  /** Returns all commands. See {@link CommandSpec#isSupported}. */
  public static Collection<CommandSpec> getAll() {
    return Collections.unmodifiableCollection(SPECS.values());
  }

  private static Map<String, CommandSpec> createTable() {
    Map<String, CommandSpec> table = new LinkedHashMap<>();
    Stream.of(
            StringSpecs.createSpecs(),
            HashSpecs.createSpecs(),
            SetSpecs.createSpecs(),
            SortedSetSpecs.createSpecs(),
            ListSpecs.createSpecs(),
            StreamSpecs.createSpecs(),
            KeySpecs.createSpecs(),
            RecordSpecs.createSpecs(),
            ScriptSpecs.createSpecs(),
            ChannelSpecs.createSpecs(),
            IndexSpecs.createSpecs(),
            RouterSpecs.createSpecs(),
            OutOfScopeSpecs.createSpecs())
        .flatMap(List::stream)
        .forEach(spec -> {
          if (table.put(spec.getName(), spec) != null) {
            throw new IllegalStateException("two commands have the name " + spec.getName());
          }
        });
    return table;
  }
}

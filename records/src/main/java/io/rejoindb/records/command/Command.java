package io.rejoindb.records.command;

import io.rejoindb.config.AccessRole;
import io.rejoindb.records.keyspace.ChunkedValue;
import io.rejoindb.records.keyspace.CommandException;
import io.rejoindb.records.keyspace.KeyspaceReader;
import io.rejoindb.records.keyspace.KeyspaceWriter;
import io.rejoindb.resp.Reply;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** A data command: how it is routed, and how it is executed. */
public final class Command {
  /**
   * Where the keys are, as in the reply of {@code COMMAND}.
   *
   * @param first the index of the first key, or 0 if there is none
   * @param last the index of the last key; negative to count from the end
   * @param step the distance between keys
   */
  public record KeyPositions(int first, int last, int step) {
    static final KeyPositions NONE = new KeyPositions(0, 0, 0);
    static final KeyPositions FIRST = new KeyPositions(1, 1, 1);
    static final KeyPositions FIRST_TWO = new KeyPositions(1, 2, 1);
    static final KeyPositions ALL = new KeyPositions(1, -1, 1);
    static final KeyPositions PAIRS = new KeyPositions(1, -1, 2);

    /** Key and value pairs whose count is the first argument. */
    static final KeyPositions COUNTED_PAIRS = new KeyPositions(2, 2, 2);
  }

  enum Kind {
    READ,

    WRITE,
    OUT_OF_SCOPE
  }

  /** Computes a reply, or throws a {@link CommandException}. */
  interface Handler<K extends KeyspaceReader> {
    Reply execute(K keyspace, Arguments arguments);
  }

  /** These store their argument as a part of a value, whose chunks have other boundaries. */
  private static final Set<String> RANGE_WRITE_NAMES = Set.of("append", "setrange");

  private static final int ARGUMENT_WORK_BYTES = 128;

  private final String name;
  private final String group;
  private final int arity;
  private final KeyPositions keyPositions;
  private final Kind kind;
  private final Handler<KeyspaceReader> handler;

  Command(
      String name,
      String group,
      int arity,
      KeyPositions keyPositions,
      Kind kind,
      Handler<KeyspaceReader> handler) {
    this.name = name;
    this.group = group;
    this.arity = arity;
    this.keyPositions = keyPositions;
    this.kind = kind;
    this.handler = handler;
  }

  /** Creates a write that is in no table. A failure of {@code action} rolls nothing back. */
  public static Command createInternal(Function<KeyspaceWriter, Reply> action) {
    return new Command(
        "internal",
        "transactions",
        -1,
        KeyPositions.NONE,
        Kind.WRITE,
        (keyspace, _) -> action.apply((KeyspaceWriter) keyspace));
  }

  /** Creates a command that is in no table, and deletes its key if that has expired. */
  public static Command createExpiryCheck() {
    Handler<KeyspaceReader> handler =
        (keyspace, arguments) -> {
          ((KeyspaceWriter) keyspace).deleteIfExpired(arguments.getKey());
          return Reply.OK;
        };
    return new Command("expiry-check", "generic", 2, KeyPositions.FIRST, Kind.READ, handler);
  }

  /** Returns the name in lower case. */
  public String getName() {
    return name;
  }

  /** Returns the group, as in {@code COMMAND DOCS}: string, hash, generic and so on. */
  public String getGroup() {
    return group;
  }

  /** Returns the number of words including the name; if negative, minus the minimum number. */
  public int getArity() {
    return arity;
  }

  public KeyPositions getKeyPositions() {
    return keyPositions;
  }

  /** Returns the command that a user with {@code role} runs under this command's name. */
  public Command resolveVariant(@Nullable AccessRole role) {
    return role == AccessRole.READ_ONLY && name.equals(TransactionCommands.READ_ONLY_TXN.name)
        ? TransactionCommands.READ_ONLY_TXN
        : this;
  }

  /** A write without a key, such as {@code FLUSHALL}, affects every record of the group. */
  public AccessRole getRequiredRole() {
    if (!isWrite()) {
      return AccessRole.READ_ONLY;
    }
    return getKeyPositions().first() == 0 ? AccessRole.ADMINISTRATOR : AccessRole.APPLICATION;
  }

  public boolean isWrite() {
    return kind == Kind.WRITE;
  }

  /** Returns false for a Valkey command that is out of scope. */
  public boolean isSupported() {
    return kind != Kind.OUT_OF_SCOPE;
  }

  /** Returns the index of the last key in {@code arguments}, or -1 if there is no key. */
  public int findLastKeyIndex(byte[][] arguments) {
    if (keyPositions.first == 0) {
      return -1;
    }
    if (keyPositions.equals(KeyPositions.COUNTED_PAIRS)) {
      Long count = Numbers.parseLong(arguments[1]);
      return 2 * Math.clamp(count == null ? 1 : count, 1, (arguments.length - 2) / 2);
    }
    return keyPositions.last < 0 ? arguments.length + keyPositions.last : keyPositions.last;
  }

  /** Returns those of {@code arguments} that the command may store as a value in chunks. */
  public List<byte[]> listLargeValues(byte[][] arguments) {
    Command effective =
        name.equals(TransactionCommands.ONCE)
            ? CommandTable.find(arguments[TransactionCommands.ONCE_COMMAND_INDEX])
            : this;
    return effective == null || !effective.isWrite() || RANGE_WRITE_NAMES.contains(effective.name)
        ? List.of()
        : IntStream.range(1, arguments.length)
            .filter(index ->
                ChunkedValue.isLarge(arguments[index].length)
                    && !isOperand(new Arguments(name, arguments), index))
            .mapToObj(index -> arguments[index])
            .toList();
  }

  /**
   * Returns whether the word at {@code index} looks like the operand of a comparison. A value that
   * is mistaken for one is still stored, but without staging.
   */
  private static boolean isOperand(Arguments arguments, int index) {
    return switch (arguments.getKeyword(index - 1)) {
      case "IFEQ" -> index > 3;
      case "EQ", "NE" ->
          index > 5
              && (arguments.getKeyword(index - 2).equals("VALUE")
                  || arguments.getKeyword(index - 3).equals("FIELD"));
      default -> index > 1 && arguments.getKeyword(index - 2).equals("DELIFEQ");
    };
  }

  /**
   * Returns the error for a command that is out of scope, has a wrong number of arguments or too
   * long a key, and otherwise null.
   */
  public @Nullable Reply validate(byte[][] arguments) {
    try {
      checkArguments(arguments);
      return null;
    } catch (CommandException failure) {
      return failure.toReply();
    }
  }

  /**
   * Executes the command. A write needs a {@link KeyspaceWriter}.
   *
   * @throws CommandException for an error reply, in which case the command has had no effect
   */
  public Reply execute(KeyspaceReader keyspace, byte[][] arguments) {
    keyspace.countWork((long) ARGUMENT_WORK_BYTES * arguments.length);
    return handler.execute(keyspace, new Arguments(name, arguments));
  }

  void checkArguments(byte[][] arguments) {
    if (kind == Kind.OUT_OF_SCOPE) {
      throw new CommandException(
          "ERR unsupported command '%s': %s are out of scope; a record is a string or a hash"
              .formatted(name, group));
    }
    if (arity > 0 ? arguments.length != arity : arguments.length < -arity) {
      throw Arguments.createArityError(name);
    }
    int lastIndex = findLastKeyIndex(arguments);
    for (int index = keyPositions.first; index <= lastIndex; index += keyPositions.step) {
      Arguments.checkKeyLength(arguments[index]);
    }
  }
}

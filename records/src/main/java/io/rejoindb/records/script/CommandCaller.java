package io.rejoindb.records.script;

import io.rejoindb.commands.namespace.KeyedCommand;
import io.rejoindb.commands.namespace.Namespace;
import io.rejoindb.commands.spec.CommandSpec;
import io.rejoindb.commands.spec.CommandSpecs;
import io.rejoindb.commands.syntax.Arguments;
import io.rejoindb.commands.syntax.CommandException;
import io.rejoindb.records.handler.CommandHandlers;
import io.rejoindb.records.keyspace.KeyspaceReader;
import io.rejoindb.resp.Reply;
import java.util.Locale;
import java.util.Set;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** Checks and executes the commands of one script. */
final class CommandCaller {
  /** Commands of a connection or a process, which Valkey does not allow in scripts or lacks. */
  private static final Set<String> CONNECTION_COMMANDS =
      Set.of(
          "auth",
          "client",
          "cluster",
          "command",
          "config",
          "discard",
          "exec",
          "function",
          "hello",
          "info",
          "multi",
          "psubscribe",
          "pubsub",
          "punsubscribe",
          "quit",
          "reset",
          "role",
          "script",
          "slowlog",
          "ssubscribe",
          "subscribe",
          "sunsubscribe",
          "unsubscribe",
          "unwatch");

  private static final String ARITY_MESSAGE =
      "ERR Wrong number of args calling command from script";
  private static final String FORBIDDEN_MESSAGE =
      "ERR This Valkey command is not allowed from script";

  private final CommandHandlers handlers;
  private final KeyspaceReader keyspace;
  private final int slot;
  private final boolean isReadOnly;
  private @Nullable Namespace namespace;
  private long nowMillis;

  /** {@code slot} is the only one that the script may use, or {@link CommandSpec#NO_SLOT}. */
  CommandCaller(
      CommandHandlers handlers,
      KeyspaceReader keyspace,
      int slot,
      @Nullable Namespace namespace,
      boolean isReadOnly) {
    this.handlers = handlers;
    this.keyspace = keyspace;
    this.slot = slot;
    this.namespace = namespace;
    this.isReadOnly = isReadOnly;
  }

  boolean isPermitted(CommandSpec spec) {
    return !isReadOnly || !spec.isWrite();
  }

  /**
   * Returns the reply of a command, which may be an error.
   *
   * @throws CommandException for a limit or a refusal of the whole request
   */
  Reply callCommand(byte[][] words) {
    try {
      CommandSpec spec = CommandSpecs.find(words[0]);
      return spec == null
          ? callLocalCommand(new Arguments("", words))
          : callDataCommand(spec, words);
    } catch (CommandException failure) {
      return failure.toNestedReply();
    }
  }

  private Reply callDataCommand(CommandSpec spec, byte[][] scriptWords) {
    require(spec.acceptsWordCount(scriptWords.length), ARITY_MESSAGE);
    spec.checkWords(scriptWords);
    require(spec.hasKeys(), "ERR a script cannot run a command on all keys, since it has one slot");
    require(spec.isAllowedInScript(), FORBIDDEN_MESSAGE);
    require(isPermitted(spec), "ERR Write commands are not allowed from read-only scripts.");
    require(
        slot != CommandSpec.NO_SLOT || spec.listKeys(scriptWords).isEmpty(),
        "ERR a script without keys cannot access a key; pass at least one key of its slot in KEYS");
    KeyedCommand command =
        namespace == null
            ? new KeyedCommand(spec, scriptWords, UnaryOperator.identity())
            : namespace.rewriteCommand(spec, scriptWords);
    int commandSlot = command.computeSlot();
    require(
        commandSlot == slot || commandSlot == CommandSpec.NO_SLOT,
        "ERR Script attempted to access keys that do not hash to the same slot");
    if (namespace != null) {
      spec.checkWords(command.words());
    }
    Reply reply;
    try {
      reply =
          keyspace.runForTemporaryReply(
              () -> handlers.getCommand(spec).execute(keyspace, command.words()));
    } catch (CommandException failure) {
      reply = failure.toNestedReply();
    }
    return command.replyMapper().apply(reply);
  }

  private Reply callLocalCommand(Arguments arguments) {
    String name = arguments.getText(0).toLowerCase(Locale.ROOT);
    int count = arguments.getCount();
    return switch (name) {
      case "ping", "echo" -> {
        require(count == 2 || (count == 1 && name.equals("ping")), ARITY_MESSAGE);
        yield count == 1 ? Reply.simpleString("PONG") : Reply.bulk(arguments.getBytes(1));
      }
      case "time" -> {
        require(count == 1, ARITY_MESSAGE);
        yield readTime();
      }
      case "select" -> {
        require(count == 2, ARITY_MESSAGE);
        yield selectDatabase(arguments.getLong(1));
      }
      // Nothing that the script has written is replicated yet.
      case "wait" -> Reply.integer(0);
      case "waitaof" -> Reply.array(Reply.integer(0), Reply.integer(0));
      default ->
          Reply.error(
              CONNECTION_COMMANDS.contains(name)
                  ? FORBIDDEN_MESSAGE
                  : "ERR Unknown command called from script");
    };
  }

  /** The script takes effect at one instant, so its time does not advance. */
  private Reply readTime() {
    nowMillis = nowMillis != 0 ? nowMillis : keyspace.getExactTime().currentMillis();
    return Reply.array(
        Reply.bulk(Long.toString(nowMillis / 1000)),
        Reply.bulk(Long.toString(nowMillis % 1000 * 1000)));
  }

  private Reply selectDatabase(long database) {
    require(namespace != null || database == 0, "ERR SELECT is not allowed in cluster mode");
    namespace = namespace == null ? null : namespace.withDatabase(database);
    return Reply.OK;
  }

  private static void require(boolean condition, String message) {
    if (!condition) {
      throw new CommandException(message);
    }
  }
}

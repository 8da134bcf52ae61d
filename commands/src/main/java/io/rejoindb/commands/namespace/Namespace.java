package io.rejoindb.commands.namespace;

import static io.rejoindb.commands.syntax.NamespaceSyntax.NAME;
import static java.nio.charset.StandardCharsets.US_ASCII;

import io.rejoindb.commands.spec.CommandFlag;
import io.rejoindb.commands.spec.CommandSpec;
import io.rejoindb.commands.spec.CommandSpecs;
import io.rejoindb.commands.spec.Invocation;
import io.rejoindb.commands.spec.ScriptSyntax;
import io.rejoindb.commands.spec.TransactionSyntax;
import io.rejoindb.commands.syntax.Arguments;
import io.rejoindb.commands.syntax.CommandException;
import io.rejoindb.config.AccessRole;
import io.rejoindb.resp.HashSlots;
import io.rejoindb.resp.PackedReplies;
import io.rejoindb.resp.Reply;
import java.util.Arrays;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * One database of a keyspace that lives in one slot. Its key {@code k} is stored as {@code
 * {name}:database:k}, so any of its keys can share a command or transaction.
 */
public final class Namespace {
  public static final int DATABASE_COUNT = 16;

  private static final Pattern PREFIX = Pattern.compile("\\{(" + NAME + ")}:(1[0-5]|\\d):");

  private final String name;
  private final byte[] prefix;
  private final int slot;

  private Namespace(String name, int database) {
    this.name = name;
    prefix = ("{" + name + "}:" + database + ":").getBytes(US_ASCII);
    slot = HashSlots.computeSlot(prefix);
  }

  /** Returns database 0 of {@code name}, or throws an {@link IllegalArgumentException}. */
  public static Namespace parse(String name) {
    if (!NAME.matcher(name).matches()) {
      throw new IllegalArgumentException(
          "expected 1 to 64 letters, digits, '_', '.' or '-', but got \"" + name + "\"");
    }
    return new Namespace(name, 0);
  }

  /** Returns the database whose prefix starts {@code storedKey}. */
  public static Namespace parsePrefix(byte[] storedKey) {
    Matcher matcher = PREFIX.matcher(new String(storedKey, US_ASCII));
    if (!matcher.lookingAt()) {
      throw new CommandException("ERR expected a word that starts with {name}:database:");
    }
    return new Namespace(matcher.group(1), Integer.parseInt(matcher.group(2)));
  }

  public String getName() {
    return name;
  }

  public Namespace withDatabase(long database) {
    if (database < 0 || database >= DATABASE_COUNT) {
      throw new CommandException("ERR DB index is out of range");
    }
    return new Namespace(name, (int) database);
  }

  public int getSlot() {
    return slot;
  }

  /** Returns the glob pattern of the stored keys of all databases. */
  public byte[] createPatternOfAllDatabases() {
    return ("{" + name + "}:*").getBytes(US_ASCII);
  }

  /** Returns the stored form of a key, or of a glob pattern. */
  public byte[] addPrefix(byte[] key) {
    byte[] stored = Arrays.copyOf(prefix, prefix.length + key.length);
    System.arraycopy(key, 0, stored, prefix.length, key.length);
    return stored;
  }

  /** Returns the stored form of a channel, which all databases share. */
  public byte[] addChannelPrefix(byte[] channel) {
    return withDatabase(0).addPrefix(channel);
  }

  /** Returns the client's form of a stored key, or {@code reply} if it is no bulk string. */
  public Reply removePrefix(Reply reply) {
    return reply instanceof Reply.Bulk(byte[] array, int offset, int length)
        ? Reply.bulk(array, offset + prefix.length, length - prefix.length)
        : reply;
  }

  public List<Reply> removePrefixes(List<Reply> keys) {
    return PackedReplies.mapElements(keys, (_, key) -> removePrefix(key));
  }

  /** Puts every key of a command, and of those that it runs, into this database. */
  public KeyedCommand rewriteCommand(CommandSpec spec, byte[][] clientWords) {
    // Nested commands are ranges of the same words, so a word's identity gives its position. The
    // decoder returns one array for all empty words.
    byte[][] words = new byte[clientWords.length][];
    Arrays.setAll(
        words, index -> clientWords[index].length == 0 ? new byte[0] : clientWords[index]);
    IdentityHashMap<byte[], byte[]> replacements = new IdentityHashMap<>(4);
    UnaryOperator<Reply> replyMapper = collectReplacements(spec, words, replacements);
    byte[][] rewritten = new byte[words.length][];
    Arrays.setAll(rewritten, index -> replacements.getOrDefault(words[index], words[index]));
    return new KeyedCommand(isEval(spec) ? convertEval(spec) : spec, rewritten, replyMapper);
  }

  private static boolean isEval(CommandSpec spec) {
    return spec.hasFlag(CommandFlag.RUNS_SCRIPT) && !spec.getName().startsWith("rj.");
  }

  /** Returns {@code RJ.EVAL} or its read-only form, with which the replica adds the prefix. */
  private static CommandSpec convertEval(CommandSpec spec) {
    ScriptSyntax.checkScriptIsResolved(spec.getName());
    return CommandSpecs.get("rj." + spec.getName())
        .resolveVariant(spec.isWrite() ? null : AccessRole.READ_ONLY);
  }

  /**
   * Returns the mapper of the command's reply. A command needs a case here if its reply names a
   * key, or if it has a key outside {@link CommandSpec#listKeys}.
   */
  private UnaryOperator<Reply> collectReplacements(
      CommandSpec spec, byte[][] words, IdentityHashMap<byte[], byte[]> replacements) {
    Consumer<byte[]> keyVisitor = key -> replacements.put(key, addPrefix(key));
    if (spec.hasFlag(CommandFlag.PUBLISHES)) {
      replacements.put(words[1], addChannelPrefix(words[1]));
      return UnaryOperator.identity();
    }
    if (isEval(spec)) {
      spec.listKeys(words).forEach(replacements::remove);
      replacements.put(words[0], convertEval(spec).getName().getBytes(US_ASCII));
      keyVisitor.accept(words[2]);
      return UnaryOperator.identity();
    }
    spec.listKeys(words).forEach(keyVisitor);
    Arguments arguments = new Arguments(spec.getName(), words);
    return switch (spec.getName()) {
      case "rj.once" -> {
        Invocation nested = TransactionSyntax.parseOnce(arguments, keyVisitor);
        yield collectReplacements(nested.spec(), nested.words(), replacements);
      }
      case "rj.txn" -> {
        List<UnaryOperator<Reply>> stepMappers =
            TransactionSyntax.parseTransaction(arguments, keyVisitor).steps().stream()
                .map(step -> collectReplacements(step.spec(), step.words(), replacements))
                .toList();
        yield reply -> mapTransactionReply(stepMappers, mapGroupError(reply));
      }
      case "rj.range" -> {
        replaceRangeBounds(arguments, replacements);
        yield this::mapRangeReply;
      }
      case "lmpop", "zmpop", "blmpop", "bzmpop", "blpop", "brpop", "bzpopmin", "bzpopmax" ->
          this::mapPopReply;
      case "xread", "xreadgroup" -> this::mapStreamsReply;
      case "xpending", "xclaim", "xautoclaim", "xgroup", "xinfo" -> this::mapGroupError;
      case "copy" -> {
        replaceTargetDatabase(arguments, replacements);
        yield UnaryOperator.identity();
      }
      default -> UnaryOperator.identity();
    };
  }

  private void replaceRangeBounds(
      Arguments arguments, IdentityHashMap<byte[], byte[]> replacements) {
    for (int index = 2; index + 1 < arguments.getCount(); index++) {
      if (arguments.isKeyword(index, "AFTER") || arguments.isKeyword(index, "BEFORE")) {
        byte[] key = arguments.getBytes(++index);
        replacements.put(key, addPrefix(key));
      }
    }
  }

  private void replaceTargetDatabase(
      Arguments arguments, IdentityHashMap<byte[], byte[]> replacements) {
    for (int index = 3; index + 1 < arguments.getCount(); index++) {
      if (arguments.getKeyword(index).equals("DB")) {
        byte[] target = arguments.getBytes(2);
        replacements.put(target, withDatabase(arguments.getLong(++index)).addPrefix(target));
        replacements.put(arguments.getBytes(index), "0".getBytes(US_ASCII));
      }
    }
  }

  private static Reply mapTransactionReply(List<UnaryOperator<Reply>> stepMappers, Reply reply) {
    return reply instanceof Reply.Array(List<Reply> fields)
        ? Reply.array(fields.get(0), KeyedCommand.mapReplies(stepMappers, fields.get(1)))
        : reply;
  }

  private Reply mapPopReply(Reply reply) {
    return reply instanceof Reply.Array(List<Reply> fields)
        ? Reply.array(
            Stream.concat(Stream.of(removePrefix(fields.getFirst())), fields.stream().skip(1))
                .toList())
        : reply;
  }

  private Reply mapStreamsReply(Reply reply) {
    return switch (reply) {
      case Reply.Array(List<Reply> streams) ->
          Reply.array(streams.stream().map(this::mapPopReply).toList());
      // Only the keys of the map are bulk strings.
      case Reply.Map(List<Reply> keysAndEntries) -> Reply.map(removePrefixes(keysAndEntries));
      case Reply.PairMap(List<Reply> keysAndEntries) ->
          new Reply.PairMap(removePrefixes(keysAndEntries));
      case Reply.Null _, Reply.SimpleError _ -> mapGroupError(reply);
      default -> throw new IllegalStateException("a reply of streams is a " + reply.getClass());
    };
  }

  /** {@code NOGROUP} is the only error that quotes a key. {@code TXNABORT} may contain it. */
  private Reply mapGroupError(Reply reply) {
    return reply instanceof Reply.SimpleError(String message) && message.contains("NOGROUP ")
        ? Reply.error(
            message.replaceFirst(
                "(key|key name) '" + Pattern.quote(new String(prefix, US_ASCII)), "$1 '"))
        : reply;
  }

  private Reply mapRangeReply(Reply reply) {
    if (!(reply instanceof Reply.Array(List<Reply> fields))) {
      return reply;
    }
    List<Reply> rows =
        PackedReplies.mapElements(
            ((Reply.Array) fields.get(1)).elements(), (_, row) -> mapPopReply(row));
    return Reply.array(removePrefix(fields.get(0)), Reply.array(rows));
  }
}

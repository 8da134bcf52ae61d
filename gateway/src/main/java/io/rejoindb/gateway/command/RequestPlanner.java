package io.rejoindb.gateway.command;

import static java.nio.charset.StandardCharsets.US_ASCII;

import io.rejoindb.client.CatalogCache;
import io.rejoindb.commands.namespace.KeyedCommand;
import io.rejoindb.commands.namespace.Namespace;
import io.rejoindb.commands.script.ScriptSources;
import io.rejoindb.commands.spec.BlockingCall;
import io.rejoindb.commands.spec.CommandFlag;
import io.rejoindb.commands.spec.CommandSpec;
import io.rejoindb.commands.spec.CommandSpecs;
import io.rejoindb.commands.spec.Distribution;
import io.rejoindb.commands.spec.Invocation;
import io.rejoindb.commands.spec.ScriptSyntax;
import io.rejoindb.commands.spec.TransactionSyntax;
import io.rejoindb.commands.syntax.Arguments;
import io.rejoindb.commands.syntax.CommandException;
import io.rejoindb.gateway.ordering.ClientRequest;
import io.rejoindb.gateway.ordering.SlotCommand;
import io.rejoindb.gateway.ordering.Upstream;
import io.rejoindb.pubsub.MessageHub;
import io.rejoindb.resp.HashSlots;
import io.rejoindb.resp.RespVersion;
import java.util.List;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.IntUnaryOperator;
import java.util.function.UnaryOperator;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * Makes requests of one connection's data commands, and has its database and watched keys. A method
 * throws a {@link CommandException} for a command that the gateway refuses.
 */
public final class RequestPlanner {
  private static final Set<String> FLUSH_MODES = Set.of("SYNC", "ASYNC");

  /** The heap of a {@link SlotCommand} with its queue and its call, beyond that of an exchange. */
  private static final int SLOT_COMMAND_BYTES = 512;

  /** A key's positions in a split command, and its reply; or its copy's header in a namespace. */
  private static final int KEY_OVERHEAD_BYTES = 96;

  private final RandomGenerator random;
  private final MessageHub messageHub;
  private @Nullable Namespace namespace;
  private @Nullable WatchedKeys watchedKeys;
  private IntUnaryOperator groupHints = _ -> -1;
  private BooleanSupplier isConnectionIdle = () -> true;

  /** The slot to which the latest {@code PUBLISH} was sent. */
  private int messageSlot = CommandSpec.NO_SLOT;

  /** {@code namespace} is null for the keys of the whole cluster. */
  public RequestPlanner(
      @Nullable Namespace namespace, RandomGenerator random, MessageHub messageHub) {
    this.messageHub = messageHub;
    this.namespace = namespace;
    this.random = random;
  }

  /**
   * Lets the pipelined messages of one group share batches.
   *
   * @param hints see {@link Upstream#findGroupHint}
   * @param isIdle whether all earlier requests are answered
   */
  public void setGroupHints(IntUnaryOperator hints, BooleanSupplier isIdle) {
    groupHints = hints;
    isConnectionIdle = isIdle;
  }

  /** Plans a command outside a transaction. {@code spec} must have validated {@code words}. */
  public ClientRequest planCommand(CommandSpec spec, byte[][] words) {
    checkSupported(spec, words);
    if (!spec.hasKeys()) {
      return planKeylessCommand(spec, new Arguments(spec.getName(), words));
    }
    KeyedCommand command = rewriteCommand(spec, words);
    int slot = command.computeSlot();
    if (spec.equals(CommandSpecs.WATCH)) {
      watchedKeys = watchedKeys == null ? new WatchedKeys() : watchedKeys;
      return watchedKeys.planWatch(command.words(), slot, WatchedKeys.computeSize(words));
    }
    if (slot != CommandSpec.CROSS_SLOT) {
      SlotCommand.Kind kind = SlotCommand.Kind.selectBatchable(spec.isWrite());
      ClientRequest request =
          new SlotRequest(selectSlot(slot, command), kind, command.words(), command.replyMapper());
      return isKeyless(command, slot) ? request.markBarrier() : request;
    }
    if (spec.getDistribution() == Distribution.SINGLE_SLOT) {
      if (spec.hasFlag(CommandFlag.RUNS_SCRIPT) && ScriptSources.isMissingSource(words[1])) {
        // The client then sends the source, by which a renewal is recognized.
        throw new CommandException(ScriptSyntax.NO_SCRIPT_MESSAGE);
      }
      ClientRequest renewal = LockRenewalRequest.tryCreate(spec, command.words());
      if (renewal == null) {
        throw createCrossSlotError();
      }
      return renewal;
    }
    return new SplitRequest(spec, command.words());
  }

  /** Returns the heap that the request for {@code words} takes beside them. They may be invalid. */
  public long estimatePlanBytes(byte[][] words) {
    CommandSpec spec = words.length > 2 ? CommandSpecs.find(words[0]) : null;
    if (spec == null
        || (namespace == null && spec.getDistribution() == Distribution.SINGLE_SLOT)
        || spec.validate(words) != null) {
      return SLOT_COMMAND_BYTES;
    }
    List<byte[]> keys = spec.listKeys(words);
    long keyBytes = (long) KEY_OVERHEAD_BYTES * keys.size();
    if (namespace == null) {
      return keyBytes
          + (long) SLOT_COMMAND_BYTES * Math.clamp(keys.size(), 1, HashSlots.SLOT_COUNT);
    }
    for (byte[] key : keys) {
      keyBytes += namespace.getName().length() + key.length;
    }
    return SLOT_COMMAND_BYTES + keyBytes;
  }

  /** Plans a command with {@link Distribution#INDEXES}, whose reply depends on {@code version}. */
  public ClientRequest planIndexCommand(
      CommandSpec spec, byte[][] words, RespVersion version, CatalogCache catalogCache) {
    String prefix = namespace == null ? "" : new String(namespace.addPrefix(new byte[0]), US_ASCII);
    return new IndexRequest(
        spec, List.of(words).subList(1, words.length), prefix, version, random, catalogCache);
  }

  /** Returns {@code call} as the replicas get it. */
  public BlockingCall rewriteCall(BlockingCall call) {
    return new BlockingCall(
        call.spec(), rewriteCommand(call.spec(), call.words()).words(), call.timeoutMillis());
  }

  public static ClientRequest planWait(int slot, byte[][] words) {
    return new SlotRequest(slot, SlotCommand.Kind.QUICK_READ, words, UnaryOperator.identity());
  }

  /** Checks that {@code MULTI} can queue a command. */
  public static void checkQueueable(CommandSpec spec, byte[][] words) {
    checkSupported(spec, words);
    if (spec.hasFlag(CommandFlag.NO_MULTI) || !spec.hasKeys()) {
      throw new CommandException(
          "ERR Command '" + spec.getName() + "' not allowed inside a transaction");
    }
  }

  /** Plans {@code EXEC}. Returns null if there is no command to run and no key to check. */
  public @Nullable ClientRequest planTransaction(List<Invocation> invocations) {
    WatchedKeys watched = watchedKeys == null ? new WatchedKeys() : watchedKeys;
    watched.checkNotRejected();
    List<KeyedCommand> commands =
        invocations.stream().map(each -> rewriteCommand(each.spec(), each.words())).toList();
    int slot = watched.getSlot();
    boolean isKeyless = slot == CommandSpec.NO_SLOT;
    for (KeyedCommand command : commands) {
      int commandSlot = command.computeSlot();
      isKeyless &= isKeyless(command, commandSlot);
      if (commandSlot == CommandSpec.NO_SLOT) {
        continue;
      }
      if (commandSlot == CommandSpec.CROSS_SLOT
          || (slot != CommandSpec.NO_SLOT && slot != commandSlot)) {
        throw createCrossSlotError();
      }
      slot = commandSlot;
    }
    if (slot == CommandSpec.NO_SLOT && commands.isEmpty()) {
      return null;
    }
    ClientRequest request =
        new ExecRequest(
            selectSlot(slot, commands.isEmpty() ? null : commands.getFirst()), commands, watched);
    return isKeyless ? request.markBarrier() : request;
  }

  /** A channel is no key, even if it gives {@code command} its {@code slot}. */
  private static boolean isKeyless(KeyedCommand command, int slot) {
    return slot == CommandSpec.NO_SLOT || command.spec().hasFlag(CommandFlag.PUBLISHES);
  }

  /** Any group can run a script without keys. A message stays in order in its channel's group. */
  private int selectSlot(int keySlot, @Nullable KeyedCommand firstCommand) {
    if (keySlot != CommandSpec.NO_SLOT) {
      return keySlot;
    }
    return firstCommand != null && firstCommand.spec().hasFlag(CommandFlag.PUBLISHES)
        ? selectMessageSlot(HashSlots.computeSlot(firstCommand.words()[1]))
        : random.nextInt(HashSlots.SLOT_COUNT);
  }

  /**
   * Pipelined messages of one group take one slot, whose queue batches them in their order. Others
   * keep their own: a move of the shared slot would take them to another group.
   */
  private int selectMessageSlot(int channelSlot) {
    int group = groupHints.applyAsInt(channelSlot);
    if (messageSlot == CommandSpec.NO_SLOT
        || isConnectionIdle.getAsBoolean()
        || group < 0
        || group != groupHints.applyAsInt(messageSlot)) {
      messageSlot = channelSlot;
    }
    return messageSlot;
  }

  public void unwatchKeys() {
    watchedKeys = null;
  }

  /** Returns the most that {@code WATCH} with {@code words} adds to {@link #getWatchedBytes}. */
  public static long computeWatchSize(byte[][] words) {
    return Math.min(WatchedKeys.computeSize(words), WatchedKeys.MAX_SIZE_BYTES);
  }

  public long getWatchedBytes() {
    return watchedKeys == null ? 0 : watchedKeys.getSizeBytes();
  }

  public void selectDatabase(long database) {
    if (namespace != null) {
      namespace = namespace.withDatabase(database);
    } else if (database != 0) {
      throw new CommandException(
          "ERR DB index is out of range; only a gateway with --namespace has several databases");
    }
  }

  static CommandException createCrossSlotError() {
    return new CommandException(
        "CROSSSLOT Keys in request don't hash to the same slot; give them one {tag}, or use a"
            + " gateway with --namespace");
  }

  static CommandException createUnsupportedError(CommandSpec spec) {
    return new CommandException(
        "ERR '" + spec.getName() + "' addresses one group; send it to a replica");
  }

  private static void checkSupported(CommandSpec spec, byte[][] words) {
    if (spec.getDistribution() == Distribution.FEED_CURSOR
        || spec.hasFlag(CommandFlag.ROUTER_ONLY)) {
      throw createUnsupportedError(spec);
    }
    if (spec.equals(CommandSpecs.ONCE)) {
      CommandSpec nested = CommandSpecs.find(words[TransactionSyntax.TOKEN_INDEX + 1]);
      if (nested != null && nested.hasFlag(CommandFlag.ROUTER_ONLY)) {
        throw createUnsupportedError(nested);
      }
    }
  }

  private KeyedCommand rewriteCommand(CommandSpec spec, byte[][] words) {
    KeyedCommand command =
        namespace == null
            ? new KeyedCommand(spec, words, UnaryOperator.identity())
            : namespace.rewriteCommand(spec, words);
    return spec.hasFlag(CommandFlag.PUBLISHES)
        ? new KeyedCommand(spec, command.words(), messageHub.createPublishMapper(spec, words))
        : command;
  }

  private ClientRequest planKeylessCommand(CommandSpec spec, Arguments arguments) {
    if (spec.hasFlag(CommandFlag.DELETES_ALL_KEYS)
        && arguments.getCount() > 1
        && (arguments.getCount() > 2 || !FLUSH_MODES.contains(arguments.getKeyword(1)))) {
      throw Arguments.createSyntaxError();
    }
    if (namespace != null) {
      return NamespaceCommands.planCommand(namespace, spec, arguments, random);
    }
    return switch (spec.getDistribution()) {
      case GROUP_CURSOR -> new ScanRequest(arguments);
      case ALL_GROUPS_OK -> new FlushRequest();
      case ALL_GROUPS_SUM, ALL_GROUPS_ARRAY, ANY_GROUP ->
          new AllSlotsRead(spec, arguments.words(), random);
      default -> throw createUnsupportedError(spec);
    };
  }
}

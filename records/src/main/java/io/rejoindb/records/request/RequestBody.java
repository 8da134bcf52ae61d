package io.rejoindb.records.request;

import static java.nio.charset.StandardCharsets.US_ASCII;

import io.rejoindb.commands.spec.CommandFlag;
import io.rejoindb.commands.spec.CommandSpecs;
import io.rejoindb.commands.syntax.CommandException;
import io.rejoindb.records.handler.Command;
import io.rejoindb.records.handler.TransactionRunner;
import io.rejoindb.records.keyspace.KeyspaceReader;
import io.rejoindb.records.row.LargeValue;
import io.rejoindb.resp.Reply;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What a {@link Request} executes: a command with its arguments, or a transaction.
 *
 * @param largeValues the arguments to stage before the execution
 * @param queuedBodies the commands of a transaction
 */
@SuppressWarnings("ArrayRecordComponent") // Records of this type are never compared.
record RequestBody(
    Command command,
    byte[][] arguments,
    List<LargeValue> largeValues,
    List<RequestBody> queuedBodies,
    @Nullable WatchSet watchSet) {
  static final byte[][] NO_ARGUMENTS = {};
  static final RequestBody EMPTY =
      new RequestBody(
          Command.createInternal(_ -> Reply.NULL), NO_ARGUMENTS, List.of(), List.of(), null);

  private static final byte[][] MULTI = {"MULTI".getBytes(US_ASCII)};
  private static final byte[][] EXEC = {"EXEC".getBytes(US_ASCII)};

  /**
   * Creates a body that replies an array with the reply of each of {@code queued}, or the null
   * array if a key of {@code watchSet} has changed.
   */
  static RequestBody createTransaction(List<RequestBody> queued, @Nullable WatchSet watchSet) {
    Command command =
        Command.createInternal(keyspace ->
            watchSet != null && watchSet.hasChanged(keyspace)
                ? Reply.NULL_ARRAY
                : keyspace.runAtomically(() ->
                    TransactionRunner.runCommands(
                        keyspace, queued, each -> each.command.execute(keyspace, each.arguments))));
    List<LargeValue> largeValues =
        queued.stream().flatMap(each -> each.largeValues.stream()).toList();
    return new RequestBody(command, NO_ARGUMENTS, largeValues, queued, watchSet);
  }

  Reply execute(KeyspaceReader keyspace) {
    try {
      return command.execute(keyspace, arguments);
    } catch (CommandException failure) {
      return failure.toReply();
    }
  }

  /** Returns whether the command reads only which keys exist, their types and expiry times. */
  boolean isListing() {
    return command.getSpec().hasFlag(CommandFlag.LISTS_KEYS);
  }

  boolean isFlush() {
    return command.getSpec().hasFlag(CommandFlag.DELETES_ALL_KEYS);
  }

  boolean isKeyCount() {
    return command.getSpec().hasFlag(CommandFlag.COUNTS_KEYS);
  }

  /**
   * Returns this transaction's {@code reply} with {@code keyCount} added to each {@code DBSIZE}.
   */
  Reply addToKeyCounts(Reply reply, long keyCount) {
    if (!(reply instanceof Reply.Array array)) {
      return reply;
    }
    List<Reply> elements = new ArrayList<>(array.elements());
    for (int index = 0; index < elements.size(); index++) {
      if (queuedBodies.get(index).isKeyCount()
          && elements.get(index) instanceof Reply.Int(long value)) {
        elements.set(index, Reply.integer(value + keyCount));
      }
    }
    return Reply.array(elements);
  }

  /** Returns a new set with the slots of the watched keys. */
  BitSet listWatchedSlots() {
    return watchSet == null ? new BitSet() : watchSet.listSlots();
  }

  /** Returns the first key, or null if the command has no key of its own. */
  byte @Nullable [] findFirstKey() {
    return command.getSpec().findFirstKey(arguments);
  }

  /** Returns the name and arguments of the command, or of a transaction's first command. */
  byte[][] getFirstCommand() {
    return queuedBodies.isEmpty() ? arguments : queuedBodies.getFirst().arguments;
  }

  /**
   * Returns the commands with which a client sends this request: one, or those from {@code MULTI}
   * to {@code EXEC}. The list is empty if the request uses a watch set, which no other process has,
   * or a command that its name does not identify.
   */
  List<byte[][]> listCommands() {
    if (isTableCommand()) {
      return List.<byte[][]>of(arguments);
    }
    List<byte[][]> commands = new ArrayList<>();
    if (watchSet == null
        && !queuedBodies.isEmpty()
        && queuedBodies.stream().allMatch(RequestBody::isTableCommand)) {
      commands.add(MULTI);
      queuedBodies.forEach(queued -> commands.add(queued.arguments));
      commands.add(EXEC);
    }
    return commands;
  }

  /** The arguments of {@code RJ.WAIT} are reduced to its key. */
  private boolean isTableCommand() {
    return arguments.length > 0
        && !command.getSpec().equals(CommandSpecs.WAIT)
        && command.getSpec().equals(CommandSpecs.find(arguments[0]));
  }

  /** Returns the name and arguments of the command, or of each command of a transaction. */
  List<byte[][]> listArguments() {
    return arguments.length > 0
        ? List.<byte[][]>of(arguments)
        : queuedBodies.stream().map(queued -> queued.arguments).toList();
  }
}

package io.rejoindb.records.command;

import static java.nio.charset.StandardCharsets.US_ASCII;

import io.rejoindb.commands.spec.CommandFlag;
import io.rejoindb.commands.spec.CommandSpec;
import io.rejoindb.commands.spec.CommandSpecs;
import io.rejoindb.commands.spec.TransactionSyntax;
import io.rejoindb.commands.syntax.Arguments;
import io.rejoindb.commands.syntax.CommandException;
import io.rejoindb.records.handler.CommandHandlers;
import io.rejoindb.records.keyspace.KeyspaceReader;
import io.rejoindb.records.keyspace.KeyspaceWriter;
import io.rejoindb.resp.HashSlots;
import io.rejoindb.resp.Reply;
import java.util.Arrays;
import java.util.stream.Collectors;

/**
 * {@code RJ.OWNED} and {@code RJ.FLUSH}: commands on all keys of a group that prove which slots
 * they covered, so that no stale slot map can make a router omit or repeat one.
 */
final class CoverageCommands {
  private static final int FLUSH_OPTION_INDEX = 3;

  private final CommandHandlers handlers;

  CoverageCommands(CommandHandlers handlers) {
    this.handlers = handlers;
  }

  void addHandlers() {
    handlers
        .addRead("rj.owned", this::executeOwned)
        .addWrite("rj.flush", CoverageCommands::executeFlush);
  }

  /** {@code RJ.OWNED key command [argument...]}. */
  private Reply executeOwned(KeyspaceReader keyspace, Arguments arguments) {
    byte[][] words = Arrays.copyOfRange(arguments.words(), 2, arguments.getCount());
    CommandSpec spec = CommandSpecs.find(words[0]);
    if (spec == null || !spec.hasFlag(CommandFlag.LISTS_KEYS)) {
      throw new CommandException(
          "ERR '%s' is not a command that 'rj.owned' can run".formatted(arguments.getText(2)));
    }
    Reply error = spec.validate(words);
    return error != null
        ? error
        : Reply.array(
            Reply.bulk(formatOwnedSlots(keyspace)),
            handlers.getCommand(spec).execute(keyspace, words));
  }

  /** {@code RJ.FLUSH key ranges [NOWAIT] token}. */
  private static Reply executeFlush(KeyspaceWriter keyspace, Arguments arguments) {
    boolean reportsMoves = arguments.getCount() > FLUSH_OPTION_INDEX + 1;
    if (reportsMoves
        && (arguments.getCount() > FLUSH_OPTION_INDEX + 2
            || !arguments.isKeyword(FLUSH_OPTION_INDEX, "NOWAIT"))) {
      throw Arguments.createSyntaxError();
    }
    byte[] token = TransactionSyntax.parseToken(arguments, arguments.getCount() - 1);
    return TokenRunner.runOnce(
        keyspace,
        token,
        HashSlots.computeSlot(arguments.getKey()),
        Fingerprints.compute(new byte[][] {arguments.getKey(), arguments.getBytes(2)}),
        () -> {
          String ownedSlots = formatOwnedSlots(keyspace);
          if (!Arrays.equals(ownedSlots.getBytes(US_ASCII), arguments.getBytes(2))) {
            throw new CommandException("SLOTSCHANGED this group now owns slots " + ownedSlots);
          }
          if (reportsMoves && !keyspace.getOwnership().moves().isEmpty()) {
            throw new CommandException("SLOTSCHANGED this group is moving slots");
          }
          keyspace.getRecords().deleteAllRecords();
          return Reply.OK;
        });
  }

  private static String formatOwnedSlots(KeyspaceReader keyspace) {
    return keyspace.getOwnership().getOwnedSlots().ranges().stream()
        .map(range -> range.first() + "-" + range.last())
        .collect(Collectors.joining(","));
  }
}

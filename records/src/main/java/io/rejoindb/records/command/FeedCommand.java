package io.rejoindb.records.command;

import io.rejoindb.consensus.model.GroupId;
import io.rejoindb.records.feed.FeedCursor;
import io.rejoindb.records.feed.FeedCursorCodec;
import io.rejoindb.records.feed.FeedRequest;
import io.rejoindb.records.keyspace.CommandException;
import io.rejoindb.resp.HashSlots;
import java.util.concurrent.TimeUnit;

/**
 * {@code RJ.CHANGES key cursor|NOW [BLOCK milliseconds] [COPY slot]}. It does not run on a
 * keyspace.
 */
public final class FeedCommand {
  public static final Command COMMAND =
      new CommandGroup("record")
          .addRead(
              "rj.changes",
              -3,
              Command.KeyPositions.FIRST,
              (_, _) -> {
                throw new CommandException(
                    "ERR Command 'rj.changes' not allowed inside a transaction");
              })
          .getCommands()
          .getFirst();

  private static final int MAX_BLOCK_MILLIS = 60_000;

  private FeedCommand() {}

  /**
   * Parses the command that a member of {@code ownGroup} has received, or throws a {@link
   * CommandException}.
   */
  public static FeedRequest parseRequest(
      byte[][] words, GroupId ownGroup, boolean reportsProgress) {
    Arguments arguments = new Arguments(COMMAND.getName(), words);
    int blockMillis = 0;
    Integer copySlot = null;
    for (int index = 3; index < arguments.getCount(); index += 2) {
      switch (arguments.getKeyword(index)) {
        case "BLOCK" -> blockMillis = parseOption(arguments, index, MAX_BLOCK_MILLIS);
        case "COPY" -> copySlot = parseOption(arguments, index, HashSlots.SLOT_COUNT - 1);
        default -> throw Arguments.createSyntaxError();
      }
    }
    FeedCursor cursor = FeedCursorCodec.parseCursor(words[2]);
    if (cursor == null && !arguments.getKeyword(2).equals("NOW")) {
      throw new CommandException(
          "CURSORINVALID expected NOW or an unmodified cursor from an earlier reply");
    }
    return new FeedRequest(
        cursor == null ? ownGroup : cursor.group(),
        cursor,
        TimeUnit.MILLISECONDS.toNanos(blockMillis),
        copySlot,
        reportsProgress);
  }

  private static int parseOption(Arguments arguments, int index, int maxValue) {
    long value = arguments.getLong(index + 1);
    if (value < 0 || value > maxValue) {
      throw new CommandException(
          "ERR %s must be from 0 to %d, but is %d"
              .formatted(arguments.getKeyword(index), maxValue, value));
    }
    return (int) value;
  }
}

package io.rejoindb.records.command;

import static java.nio.charset.StandardCharsets.US_ASCII;

import io.rejoindb.commands.spec.CommandSpecs;
import io.rejoindb.commands.syntax.Arguments;
import io.rejoindb.commands.syntax.CommandException;
import io.rejoindb.consensus.model.GroupId;
import io.rejoindb.records.feed.FeedCursor;
import io.rejoindb.records.feed.FeedCursorCodec;
import io.rejoindb.records.feed.FeedRequest;
import io.rejoindb.records.handler.Command;
import io.rejoindb.resp.HashSlots;
import java.util.Arrays;
import java.util.concurrent.TimeUnit;

/**
 * {@code RJ.CHANGES key cursor|NOW [BLOCK milliseconds] [COPY slot]}. It does not run on a
 * keyspace.
 */
public final class FeedCommand {
  /** Stands for the command in a request, which the feed answers without executing it. */
  public static final Command COMMAND =
      new Command(
          CommandSpecs.CHANGES,
          (_, _) -> {
            throw new IllegalStateException("a feed request was executed on a keyspace");
          });

  private static final int MAX_BLOCK_MILLIS = 60_000;

  private FeedCommand() {}

  /**
   * Parses the command that a member of {@code ownGroup} has received, or throws a {@link
   * CommandException}.
   */
  public static FeedRequest parseRequest(
      byte[][] words, GroupId ownGroup, boolean reportsProgress) {
    Arguments arguments = new Arguments(CommandSpecs.CHANGES.getName(), words);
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

  /** Returns the valid {@code words} with a last {@code BLOCK 0}, which overrides any other. */
  public static byte[][] disableBlocking(byte[][] words) {
    byte[][] result = Arrays.copyOf(words, words.length + 2);
    result[words.length] = "BLOCK".getBytes(US_ASCII);
    result[words.length + 1] = "0".getBytes(US_ASCII);
    return result;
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

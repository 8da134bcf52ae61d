package io.rejoindb.commands.spec;

import io.rejoindb.commands.syntax.Arguments;
import io.rejoindb.commands.syntax.CommandException;
import io.rejoindb.commands.syntax.Numbers;

/**
 * The options of {@code XREAD} and {@code XREADGROUP}.
 *
 * @param timeoutMillis the argument of {@code BLOCK}, or -1 without that option
 * @param maxCount the argument of {@code COUNT}, or {@link Long#MAX_VALUE} for no limit
 * @param groupIndex the index of the group's name, which the consumer's follows; 0 for {@code
 *     XREAD}
 */
public record StreamReadSyntax(
    long timeoutMillis,
    long maxCount,
    int groupIndex,
    boolean skipsAcknowledgement,
    int firstKeyIndex,
    int keyCount) {

  /** Throws a {@link CommandException} for malformed options. It does not parse the ids. */
  public static StreamReadSyntax parse(Arguments arguments) {
    boolean isGroupRead = arguments.commandName().equals("xreadgroup");
    long timeoutMillis = -1;
    long maxCount = 0;
    int groupIndex = 0;
    boolean skipsAcknowledgement = false;
    int index = 1;
    for (; !arguments.getKeyword(index).equals("STREAMS"); index++) {
      String keyword = arguments.getKeyword(index);
      switch (keyword) {
        case "BLOCK" -> timeoutMillis = parseTimeout(arguments.getBytes(++index));
        case "COUNT" -> maxCount = arguments.getLong(++index);
        case "GROUP" -> {
          groupIndex = index + 1;
          index += 2;
          var _ = arguments.getBytes(index);
        }
        case "NOACK" -> skipsAcknowledgement = true;
        default -> throw Arguments.createSyntaxError();
      }
      if (!isGroupRead && (groupIndex > 0 || skipsAcknowledgement)) {
        throw new CommandException(
            "ERR The %s option is only supported by XREADGROUP. You called XREAD instead."
                .formatted(keyword));
      }
    }
    int remainingCount = arguments.getCount() - index - 1;
    if (remainingCount == 0) {
      throw Arguments.createSyntaxError();
    }
    if (remainingCount % 2 != 0) {
      throw new CommandException(
          "ERR Unbalanced '%s' list of streams: for each stream key an ID or '%s' must be specified."
              .formatted(arguments.commandName(), isGroupRead ? ">" : "$"));
    }
    if (isGroupRead && groupIndex == 0) {
      throw new CommandException("ERR Missing GROUP option for XREADGROUP");
    }
    return new StreamReadSyntax(
        timeoutMillis,
        maxCount > 0 ? maxCount : Long.MAX_VALUE,
        groupIndex,
        skipsAcknowledgement,
        index + 1,
        remainingCount / 2);
  }

  /** Returns the index of the id that belongs to the key at {@code streamIndex}. */
  public int getIdIndex(int streamIndex) {
    return firstKeyIndex + keyCount + streamIndex;
  }

  private static long parseTimeout(byte[] word) {
    long millis = Numbers.requireLong(word, "ERR timeout is not an integer or out of range");
    if (millis < 0) {
      throw new CommandException("ERR timeout is negative");
    }
    return millis;
  }
}

package io.rejoindb.records.command;

import io.rejoindb.commands.syntax.Arguments;
import io.rejoindb.commands.syntax.CommandException;
import java.util.Locale;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The cursor and options of {@code SCAN} or {@code HSCAN}.
 *
 * @param typeName in lower case; null for any type
 */
record ScanOptions(
    long cursor, GlobPattern pattern, long count, @Nullable String typeName, boolean hasValues) {
  /** A page ends once it holds this much, whatever the count. */
  static final long MAX_PAGE_BYTES = 1 << 20;

  private static final long DEFAULT_COUNT = 10;
  private static final long MAX_COUNT = 100_000;
  private static final Set<String> TYPE_NAMES =
      Set.of("string", "hash", "list", "set", "zset", "stream");

  static ScanOptions parse(Arguments arguments, boolean isHash) {
    int cursorIndex = isHash ? 2 : 1;
    long cursor = parseCursor(arguments, cursorIndex);
    GlobPattern pattern = GlobPattern.ANY;
    long count = DEFAULT_COUNT;
    String typeName = null;
    boolean hasValues = isHash;
    for (int index = cursorIndex + 1; index < arguments.getCount(); index++) {
      String keyword = arguments.getKeyword(index);
      if (keyword.equals("MATCH")) {
        pattern = new GlobPattern(arguments.getBytes(++index));
      } else if (keyword.equals("COUNT") && arguments.getLong(index + 1) > 0) {
        count = Math.min(arguments.getLong(++index), MAX_COUNT);
      } else if (keyword.equals("TYPE") && !isHash) {
        typeName = parseTypeName(arguments.getText(++index));
      } else if (keyword.equals("NOVALUES") && isHash) {
        hasValues = false;
      } else if (keyword.equals("NOVALUES")) {
        throw new CommandException("ERR NOVALUES option can only be used in HSCAN");
      } else {
        throw Arguments.createSyntaxError();
      }
    }
    return new ScanOptions(cursor, pattern, count, typeName, hasValues);
  }

  static long parseCursor(Arguments arguments, int index) {
    try {
      return Long.parseUnsignedLong(arguments.getText(index));
    } catch (NumberFormatException _) {
      throw new CommandException("ERR invalid cursor");
    }
  }

  private static String parseTypeName(String text) {
    String typeName = text.toLowerCase(Locale.ROOT);
    if (!TYPE_NAMES.contains(typeName)) {
      throw new CommandException("ERR unknown type name '" + text + "'");
    }
    return typeName;
  }
}

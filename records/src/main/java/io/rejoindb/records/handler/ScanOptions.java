package io.rejoindb.records.handler;

import io.rejoindb.commands.syntax.Arguments;
import io.rejoindb.commands.syntax.CommandException;
import io.rejoindb.commands.syntax.GlobPattern;
import java.util.Locale;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The cursor and options of {@code SCAN}, or of a scan of elements.
 *
 * @param typeName in lower case; null for any type
 */
public record ScanOptions(
    long cursor, GlobPattern pattern, long count, @Nullable String typeName, boolean hasValues) {
  /** A page ends once it holds this much, whatever the count. */
  public static final long MAX_PAGE_BYTES = 1 << 20;

  private static final long DEFAULT_COUNT = 10;
  private static final long MAX_COUNT = 100_000;
  private static final Set<String> TYPE_NAMES =
      Set.of("string", "hash", "list", "set", "zset", "stream");

  /**
   * Parses the arguments from {@code cursorIndex} on, which is 1 only for {@code SCAN}.
   *
   * @param namesOnlyOption the keyword that omits the values, or null if the scan has none
   */
  public static ScanOptions parse(
      Arguments arguments, int cursorIndex, @Nullable String namesOnlyOption) {
    long cursor = parseCursor(arguments, cursorIndex);
    GlobPattern pattern = GlobPattern.ANY;
    long count = DEFAULT_COUNT;
    String typeName = null;
    boolean hasValues = namesOnlyOption != null;
    for (int index = cursorIndex + 1; index < arguments.getCount(); index++) {
      String keyword = arguments.getKeyword(index);
      if (keyword.equals("MATCH")) {
        pattern = new GlobPattern(arguments.getBytes(++index));
      } else if (keyword.equals("COUNT") && arguments.getLong(index + 1) > 0) {
        count = Math.min(arguments.getLong(++index), MAX_COUNT);
      } else if (keyword.equals("TYPE") && cursorIndex == 1) {
        typeName = parseTypeName(arguments.getText(++index));
      } else if (keyword.equals(namesOnlyOption)) {
        hasValues = false;
      } else if (keyword.equals("NOVALUES")) {
        throw new CommandException("ERR NOVALUES option can only be used in HSCAN");
      } else if (keyword.equals("NOSCORES")) {
        throw new CommandException("ERR NOSCORES option can only be used in ZSCAN");
      } else {
        throw Arguments.createSyntaxError();
      }
    }
    return new ScanOptions(cursor, pattern, count, typeName, hasValues);
  }

  public static long parseCursor(Arguments arguments, int index) {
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

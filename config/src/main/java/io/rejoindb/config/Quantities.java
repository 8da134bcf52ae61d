package io.rejoindb.config;

import java.time.Duration;
import java.util.Locale;
import java.util.Map;
import java.util.regex.Pattern;

/** Parses durations and byte counts, for settings and command-line options. */
public final class Quantities {
  private static final int MAX_DURATION_DAYS = 365;
  private static final Pattern QUANTITY = Pattern.compile("([0-9]{1,9}) ?([a-z]+)");
  private static final Map<String, Long> MILLISECONDS_BY_UNIT =
      Map.of("ms", 1L, "s", 1_000L, "m", 60_000L, "min", 60_000L, "h", 3_600_000L);
  private static final Map<String, Long> BYTES_BY_UNIT =
      Map.of("b", 1L, "kib", 1L << 10, "mib", 1L << 20, "gib", 1L << 30);

  private Quantities() {}

  public static Duration parseDuration(String text) {
    Duration duration =
        Duration.ofMillis(
            parseQuantity(text, MILLISECONDS_BY_UNIT, "a duration such as 250ms, 30s, 10m or 1h"));
    if (duration.toDays() > MAX_DURATION_DAYS) {
      throw new IllegalArgumentException(
          "expected at most " + MAX_DURATION_DAYS + " days, but got " + text);
    }
    return duration;
  }

  /** Formats {@code duration} exactly, in the largest of minutes, seconds and milliseconds. */
  public static String formatDuration(Duration duration) {
    long millis = duration.toMillis();
    if (millis % 1_000 != 0) {
      return millis + "ms";
    }
    return millis % 60_000 != 0 ? millis / 1_000 + "s" : millis / 60_000 + "m";
  }

  public static long parseByteCount(String text) {
    return parseQuantity(text, BYTES_BY_UNIT, "a size such as 512KiB, 64MiB or 2GiB");
  }

  private static long parseQuantity(String text, Map<String, Long> units, String expected) {
    var matcher = QUANTITY.matcher(text.strip().toLowerCase(Locale.ROOT));
    Long multiplier = matcher.matches() ? units.get(matcher.group(2)) : null;
    if (multiplier == null) {
      throw new IllegalArgumentException("expected " + expected + ", but got \"" + text + "\"");
    }
    return Long.parseLong(matcher.group(1)) * multiplier;
  }
}

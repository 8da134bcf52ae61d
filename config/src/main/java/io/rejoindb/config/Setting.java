package io.rejoindb.config;

import java.time.Duration;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.tomlj.Toml;
import org.tomlj.TomlArray;
import org.tomlj.TomlTable;

/**
 * One key of {@code cluster.toml}. All of them are listed in {@link Settings}.
 *
 * @param key the dotted key, such as {@code tls.enabled}
 * @param defaultValue the default as a TOML value (String, Long or Boolean), or null if required
 * @param parser converts a TOML value, or throws IllegalArgumentException with the cause
 */
public record Setting<T>(
    String key, @Nullable Object defaultValue, String description, Function<Object, T> parser) {

  static Setting<Boolean> ofBoolean(String key, boolean defaultValue, String description) {
    return new Setting<>(
        key, defaultValue, description, value -> cast(value, Boolean.class, "true or false"));
  }

  static Setting<Integer> ofInteger(
      String key, @Nullable Integer defaultValue, int minimum, int maximum, String description) {
    return new Setting<>(
        key,
        defaultValue == null ? null : (Object) defaultValue.longValue(),
        description,
        value -> (int) checkRange(cast(value, Long.class, "an integer"), minimum, maximum, value));
  }

  static Setting<String> ofString(String key, @Nullable String defaultValue, String description) {
    return new Setting<>(
        key,
        defaultValue,
        description,
        value -> cast(value, String.class, "a quoted string").strip());
  }

  /** A positive duration with a unit, such as {@code "250ms"}. */
  static Setting<Duration> ofDuration(String key, String defaultValue, String description) {
    return ofString(key, defaultValue, description)
        .map(text -> {
          Duration duration = Quantities.parseDuration(text);
          if (duration.isZero()) {
            throw new IllegalArgumentException("expected a positive duration, but got " + text);
          }
          return duration;
        });
  }

  /** A byte count with a unit, such as {@code "64MiB"}. */
  static Setting<Long> ofByteCount(String key, String defaultValue, String description) {
    return ofString(key, defaultValue, description).map(Quantities::parseByteCount);
  }

  <R> Setting<R> map(Function<T, R> conversion) {
    return new Setting<>(key, defaultValue, description, parser.andThen(conversion));
  }

  private static long checkRange(long number, int minimum, int maximum, Object value) {
    if (number < minimum || number > maximum) {
      throw new IllegalArgumentException(
          "expected " + minimum + " to " + maximum + ", but got " + value);
    }
    return number;
  }

  private static <V> V cast(Object value, Class<V> type, String expected) {
    if (!type.isInstance(value)) {
      throw new IllegalArgumentException(
          "expected " + expected + ", but got " + formatValue(value));
    }
    return type.cast(value);
  }

  /** Formats a TOML value as it is written in a file. */
  static String formatValue(Object value) {
    return switch (value) {
      case String text -> "\"" + Toml.tomlEscape(text) + "\"";
      case TomlArray _ -> "an array";
      case TomlTable _ -> "a table";
      default -> value.toString();
    };
  }
}

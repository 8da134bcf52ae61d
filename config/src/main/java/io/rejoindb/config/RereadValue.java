package io.rejoindb.config;

import java.util.function.Supplier;

/**
 * The contents of a file that an operator may replace while a command runs. While the file is
 * missing or invalid, its last valid contents count, as in a replica. Thread-safe.
 */
public final class RereadValue<T> {
  private final Supplier<T> reader;
  private T value;

  /** Reads the value, and throws {@link ConfigException} if {@code reader} does. */
  public RereadValue(Supplier<T> reader) {
    this.reader = reader;
    this.value = reader.get();
  }

  public synchronized T readValue() {
    try {
      value = reader.get();
    } catch (ConfigException _) {
      // A file is empty or partial for a moment while it is overwritten.
    }
    return value;
  }
}

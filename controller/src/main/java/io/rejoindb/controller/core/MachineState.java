package io.rejoindb.controller.core;

import java.util.Arrays;
import java.util.Locale;

/** What the scheduler says about a machine. */
public enum MachineState {
  /** It runs, and accepts further processes. */
  UP,
  /** It runs, but accepts no further processes. */
  CORDONED,
  /** It does not respond. It may still run, and may return with its volumes. */
  DOWN,
  /** It is powered off, and no process will ever open one of its volumes again. */
  FENCED;

  /** Throws {@link IllegalArgumentException} for an unknown state. */
  public static MachineState parse(String text) {
    return Arrays.stream(values())
        .filter(state -> state.name().equalsIgnoreCase(text))
        .findFirst()
        .orElseThrow(() ->
            new IllegalArgumentException(
                "expected up, cordoned, down or fenced, but got \"" + text + "\""));
  }

  public boolean isRunning() {
    return this == UP || this == CORDONED;
  }

  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT);
  }
}

package io.rejoindb.simulation.kernel;

import java.util.Locale;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** The readable record of a run. Lines are built only if their level is enabled. */
public final class Trace {
  /** How much is written. Each level includes the earlier ones. */
  public enum Level {
    OFF,
    /** Faults, operator commands, the cores' decisions and membership changes. */
    DECISIONS,
    /** Also every message, storage operation and client request. */
    MESSAGES
  }

  /** Where the lines up to {@code level} go. */
  public record Output(Level level, Consumer<String> sink) {
    public static final Output NONE = new Output(Level.OFF, _ -> {});
  }

  private final EventLoop loop;
  private final Output output;
  private final String actorPrefix;

  Trace(EventLoop loop, Output output, String actorPrefix) {
    this.actorPrefix = actorPrefix;
    this.loop = loop;
    this.output = output;
  }

  Trace withActorPrefix(String prefix) {
    return new Trace(loop, output, prefix);
  }

  public void recordDecision(Object actor, Supplier<String> text) {
    write(Level.DECISIONS, actor, text);
  }

  public void recordMessage(Object actor, Supplier<String> text) {
    write(Level.MESSAGES, actor, text);
  }

  private void write(Level level, Object actor, Supplier<String> text) {
    if (output.level().compareTo(level) >= 0) {
      double seconds = (double) loop.getTime() / EventLoop.SECOND;
      output
          .sink()
          .accept(
              String.format(
                  Locale.ROOT, "%11.6f %-9s %s", seconds, actorPrefix + actor, text.get()));
    }
  }
}

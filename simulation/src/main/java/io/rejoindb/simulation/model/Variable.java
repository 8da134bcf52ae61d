package io.rejoindb.simulation.model;

import io.rejoindb.resp.Reply;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * A number that the server chooses: a version, or the end of a time to live. The first reply that
 * must show it binds it, and all others must agree.
 */
public final class Variable implements ReplyPattern {
  private static final long UNBOUND = 0;

  /** The write that issued a version. It is compared by identity. */
  public static final class VersionOrigin {
    public final String partition;

    /** The partition's preceding write, in whichever group and history that was. */
    public final @Nullable VersionOrigin previous;

    VersionOrigin(String partition, @Nullable VersionOrigin previous) {
      this.partition = partition;
      this.previous = previous;
    }
  }

  private final @Nullable VersionOrigin origin;
  private final long minValue;
  private long value = UNBOUND;

  private Variable(@Nullable VersionOrigin origin, long minValue) {
    this.origin = origin;
    this.minValue = minValue;
  }

  static Variable createVersion(VersionOrigin origin) {
    return new Variable(origin, 1);
  }

  static Variable createAtLeast(long minValue) {
    return new Variable(null, minValue);
  }

  static Variable createBound(long value) {
    Variable variable = createAtLeast(value);
    variable.bindValue(value);
    return variable;
  }

  /** Returns null unless this is a version. */
  public @Nullable VersionOrigin findOrigin() {
    return origin;
  }

  public void bindValue(long observedValue) {
    value = observedValue;
  }

  boolean isBoundTo(long expected) {
    return value != UNBOUND && value == expected;
  }

  boolean isBoundToAtMost(long maxValue) {
    return value != UNBOUND && value <= maxValue;
  }

  @Override
  public boolean matches(Reply reply, Map<Variable, Long> bindings) {
    return reply instanceof Reply.Int(long actual)
        && actual >= minValue
        && actual == (value != UNBOUND ? value : bindings.computeIfAbsent(this, _ -> actual));
  }

  @Override
  public String toString() {
    return value == UNBOUND ? "at least " + minValue : Long.toString(value);
  }
}

package io.rejoindb.lua.runtime;

import io.rejoindb.lua.value.Values;
import java.util.List;

/** A function that is written in Java. */
public final class Builtin implements Values.Reference {
  /** The result of a function that returns nothing. */
  public static final Object NO_VALUES = new Object[0];

  final Body body;
  final List<Object> retainedValues;

  /** Computes the results of a call. */
  public interface Body {
    /** Returns one value, or an {@code Object[]} of any number. */
    Object execute(Call call);
  }

  /** {@code retainedValues} are those that {@code body} refers to. They count as its memory. */
  public Builtin(Body body, Object... retainedValues) {
    this.body = body;
    this.retainedValues = List.of(retainedValues);
  }

  /** Returns {@code values} as the result of a {@link Body}. */
  public static Object returnAll(Object... values) {
    return values;
  }

  @Override
  public String getTypeName() {
    return "function";
  }
}

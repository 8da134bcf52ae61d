package io.rejoindb.cli.image;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Returns the results of every construct that {@link Desugarer} rewrites, for many inputs. */
public final class DesugaringSample implements Supplier<List<Object>> {
  private static final int PRIMITIVE_FIELD_COUNT = 8;

  sealed interface Value {
    default int countFields() {
      return switch (this) {
        case Empty _ -> 0;
        case Pair _ -> 2;
        case Primitives _ -> PRIMITIVE_FIELD_COUNT;
      };
    }
  }

  record Empty() implements Value {}

  record Pair(@Nullable Object first, @Nullable Value second) implements Value {}

  record Primitives(
      boolean booleanValue,
      byte byteValue,
      char charValue,
      short shortValue,
      int intValue,
      long longValue,
      float floatValue,
      double doubleValue)
      implements Value {
    /** Returns a value in which only the field at {@code index} is not zero. */
    static Primitives create(int index, double fraction) {
      return new Primitives(
          index == 0,
          (byte) (index == 1 ? -1 : 0),
          index == 2 ? Character.MAX_VALUE : 0,
          (short) (index == 3 ? -1 : 0),
          index == 4 ? -1 : 0,
          index == 5 ? 1L << 40 : 0,
          index == 6 ? (float) fraction : 0,
          index == 7 ? fraction : 0);
    }
  }

  @Override
  public List<Object> get() {
    List<Object> results = new ArrayList<>();
    for (Object input : createInputs()) {
      results.add(switchOnType(input));
      if (input instanceof String text) {
        results.add(switchOnConstant(text));
      }
      if (input instanceof Value value) {
        results.add(value.countFields());
        results.add(value.hashCode());
        for (Object other : createInputs()) {
          results.add(value.equals(other));
        }
      }
    }
    return results;
  }

  private static List<@Nullable Object> createInputs() {
    List<@Nullable Object> inputs =
        new ArrayList<>(
            Arrays.asList(
                null,
                "",
                "a",
                "text",
                1,
                new int[0],
                new Empty(),
                new Pair(null, null),
                new Pair("a", null),
                new Pair(null, new Empty()),
                new Pair(1, new Pair("a", null))));
    for (int index = 0; index <= PRIMITIVE_FIELD_COUNT; index++) {
      inputs.add(Primitives.create(index, -0.0));
      inputs.add(Primitives.create(index, Double.NaN));
    }
    return inputs;
  }

  private static int switchOnType(@Nullable Object input) {
    return switch (input) {
      case null -> 0;
      case String text when text.isEmpty() -> 1;
      case Pair(String _, Value _) -> 2;
      case Pair(Object _, Empty _) -> 3;
      case CharSequence _, int[] _ -> 4;
      case Value _ -> 5;
      default -> 6;
    };
  }

  private static int switchOnConstant(String input) {
    return switch (input) {
      case "a" -> -1;
      case String text -> text.length();
    };
  }
}

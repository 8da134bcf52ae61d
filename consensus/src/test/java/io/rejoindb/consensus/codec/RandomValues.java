package io.rejoindb.consensus.codec;

import static org.assertj.core.api.Assertions.assertThat;

import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.RecordComponent;
import java.lang.reflect.Type;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** Builds random model values by reflection, so that a new field or message is covered at once. */
final class RandomValues {
  private final RandomGenerator random;

  RandomValues(long seed) {
    random = new SplittableRandom(seed);
  }

  <T> T create(Class<T> type) {
    return type.cast(createValue(type));
  }

  private Object createValue(Type type) {
    if (type instanceof ParameterizedType collection) {
      List<Object> elements = new ArrayList<>();
      for (int i = random.nextInt(4); i > 0; i--) {
        elements.add(createValue(collection.getActualTypeArguments()[0]));
      }
      return collection.getRawType() == Set.class ? new HashSet<>(elements) : elements;
    }
    Class<?> raw = (Class<?>) type;
    if (raw.isRecord()) {
      return createRecord(raw);
    } else if (raw.isSealed() && raw.isInterface()) {
      return createValue(drawElement(raw.getPermittedSubclasses()));
    } else if (raw.isEnum()) {
      return drawElement(raw.getEnumConstants());
    }
    return switch (raw.getSimpleName()) {
      case "long", "Long" -> random.nextLong(Long.MAX_VALUE);
      case "int" -> random.nextInt(1, 65_536);
      case "boolean" -> random.nextBoolean();
      case "String" -> "name-" + random.nextInt(1_000_000);
      case "UUID" -> new UUID(random.nextLong(), random.nextLong());
      case "byte[]" -> {
        byte[] bytes = new byte[random.nextInt(40)];
        random.nextBytes(bytes);
        yield bytes;
      }
      default -> throw new AssertionError("no generator for " + raw);
    };
  }

  private Object createRecord(Class<?> type) {
    RecordComponent[] components = type.getRecordComponents();
    Class<?>[] parameterTypes =
        Arrays.stream(components).map(RecordComponent::getType).toArray(Class<?>[]::new);
    for (int attempt = 0; attempt < 100; attempt++) {
      Object[] arguments = Arrays.stream(components).map(this::createComponent).toArray();
      try {
        return type.getDeclaredConstructor(parameterTypes).newInstance(arguments);
      } catch (InvocationTargetException rejected) {
        assertThat(rejected).hasCauseInstanceOf(IllegalArgumentException.class);
      } catch (ReflectiveOperationException failure) {
        throw new LinkageError("cannot construct " + type, failure);
      }
    }
    throw new AssertionError("no valid " + type + " was drawn");
  }

  private Object createComponent(RecordComponent component) {
    boolean nullable = component.getAnnotatedType().isAnnotationPresent(Nullable.class);
    return nullable && random.nextBoolean() ? null : createValue(component.getGenericType());
  }

  private <T> T drawElement(T[] elements) {
    return elements[random.nextInt(elements.length)];
  }
}

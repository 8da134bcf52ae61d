package io.rejoindb.nativeimage.registration;

import java.lang.annotation.Annotation;
import java.lang.reflect.Field;
import java.lang.reflect.Method;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.RecordComponent;
import java.lang.reflect.Type;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.graalvm.nativeimage.hosted.Feature;
import org.graalvm.nativeimage.hosted.RuntimeReflection;

/** Registers the classes on which Gson, picocli and Netty reflect, without a list of them. */
public final class ReflectionFeature implements Feature {
  /** The other commands are not compiled, because nothing can instantiate them. */
  private static final List<String> COMMANDS =
      List.of(
          "io.rejoindb.cli.RootCommand",
          "io.rejoindb.cli.GatewayCommand",
          "io.rejoindb.cli.ServerCommand$ReplicaCommand",
          "io.rejoindb.cli.ServerCommand$WitnessCommand");

  private final Set<Class<?>> valueTypes = ConcurrentHashMap.newKeySet();

  @Override
  public void beforeAnalysis(BeforeAnalysisAccess access) {
    // Netty reflects on a handler's methods to find the events that it can skip.
    access.registerSubtypeReachabilityHandler(
        (_, type) -> RuntimeReflection.registerAllMethods(type),
        access.findClassByName("io.netty.channel.ChannelHandler"));
    access.registerSubtypeReachabilityHandler((_, type) -> registerValue(type), Record.class);
    access.registerSubtypeReachabilityHandler((_, type) -> registerValue(type), Enum.class);
    COMMANDS.forEach(name -> registerCommand(access.findClassByName(name)));
  }

  /** Registers a record or enum for Gson, with the types of its components. */
  private void registerValue(Type type) {
    if (type instanceof ParameterizedType generic) {
      registerValue(generic.getRawType());
      List.of(generic.getActualTypeArguments()).forEach(this::registerValue);
    }
    if (!(type instanceof Class<?> value)
        || !isProductClass(value)
        || !(value.isRecord() || value.isEnum())
        || !valueTypes.add(value)) {
      return;
    }
    registerFields(value);
    if (value.isRecord()) {
      RuntimeReflection.registerAllRecordComponents(value);
      RuntimeReflection.register(value.getDeclaredConstructors());
      for (RecordComponent component : value.getRecordComponents()) {
        RuntimeReflection.register(component.getAccessor());
        registerValue(component.getGenericType());
      }
    }
  }

  /** Registers a command with its superclasses, mixins, converters and version provider. */
  private static void registerCommand(Class<?> type) {
    if (!isProductClass(type)) {
      return;
    }
    registerFields(type);
    RuntimeReflection.registerAllDeclaredMethods(type);
    RuntimeReflection.register(type.getDeclaredConstructors());
    registerCommand(type.getSuperclass());
    List.of(type.getDeclaredAnnotations()).forEach(ReflectionFeature::registerNamedClasses);
    for (Field field : type.getDeclaredFields()) {
      for (Annotation annotation : field.getDeclaredAnnotations()) {
        registerNamedClasses(annotation);
        if (annotation.annotationType().getSimpleName().equals("Mixin")) {
          registerCommand(field.getType());
        }
      }
    }
  }

  private static void registerNamedClasses(Annotation annotation) {
    for (Method attribute : annotation.annotationType().getDeclaredMethods()) {
      try {
        Object value = attribute.invoke(annotation);
        for (Object element : value instanceof Object[] array ? List.of(array) : List.of(value)) {
          if (element instanceof Class<?> type) {
            registerCommand(type);
          }
        }
      } catch (ReflectiveOperationException e) {
        throw new LinkageError("cannot read " + attribute, e);
      }
    }
  }

  private static void registerFields(Class<?> type) {
    RuntimeReflection.register(type);
    RuntimeReflection.registerAllDeclaredFields(type);
    RuntimeReflection.register(type.getDeclaredFields());
  }

  private static boolean isProductClass(Class<?> type) {
    return type.getName().startsWith("io.rejoindb.");
  }
}

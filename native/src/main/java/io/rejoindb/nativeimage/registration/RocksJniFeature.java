package io.rejoindb.nativeimage.registration;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.lang.reflect.Method;
import java.lang.reflect.Modifier;
import java.util.Arrays;
import java.util.Objects;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import org.graalvm.nativeimage.hosted.Feature;
import org.graalvm.nativeimage.hosted.RuntimeJNIAccess;

/** Registers the classes that RocksDB's native library names. Netty's jars list their own. */
public final class RocksJniFeature implements Feature {
  private static final Pattern CLASS_NAME = Pattern.compile("(org/rocksdb|java)/[\\w/$]+(?=\0)");

  @Override
  public void beforeAnalysis(BeforeAnalysisAccess access) {
    RuntimeJNIAccess.register(byte[].class);
    Class<?> handleClass = access.findClassByName("org.rocksdb.RocksObject");
    CLASS_NAME
        .matcher(readLibrary(access.getApplicationClassLoader()))
        .results()
        .map(MatchResult::group)
        .distinct()
        .map(name -> access.findClassByName(name.replace('/', '.')))
        .filter(Objects::nonNull)
        .forEach(type -> {
          RuntimeJNIAccess.register(type);
          RuntimeJNIAccess.register(type.getDeclaredConstructors());
          RuntimeJNIAccess.register(type.getDeclaredFields());
          // The library never calls these wrappers of its own functions, which number thousands.
          if (!handleClass.isAssignableFrom(type)) {
            RuntimeJNIAccess.register(
                Arrays.stream(type.getDeclaredMethods())
                    .filter(method -> !Modifier.isNative(method.getModifiers()))
                    .filter(method -> type.getClassLoader() != null || isSimple(method))
                    .toArray(Method[]::new));
          }
        });
  }

  /** Omits the JDK's methods for streams, formats and the like, to keep the executable small. */
  private static boolean isSimple(Method method) {
    return method
        .getName()
        .matches(
            "add|put|get|size|iterator|hasNext|next|append|valueOf|allocate\\w*|array|toString");
  }

  private static String readLibrary(ClassLoader loader) {
    try (InputStream input = loader.getResourceAsStream("librocksdbjni-linux64.so")) {
      return new String(Objects.requireNonNull(input).readAllBytes(), ISO_8859_1);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}

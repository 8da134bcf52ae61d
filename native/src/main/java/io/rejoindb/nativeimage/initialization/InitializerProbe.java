package io.rejoindb.nativeimage.initialization;

import java.io.IOException;
import java.net.URL;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * Finds the classes that must be initialized when the process starts. It runs every static
 * initializer in a class loader where anything throws that could read a clock, a random number, a
 * file or the environment. An initializer that completes there computes the same values in every
 * process, so the builder may run it once.
 */
final class InitializerProbe {
  private static final String CLASS_SUFFIX = ".class";

  private InitializerProbe() {}

  /** Returns the names of the classes in {@code jarFiles}. */
  static List<String> listClassNames(List<Path> jarFiles) throws IOException {
    List<String> names = new ArrayList<>();
    for (Path jarFile : jarFiles) {
      try (FileSystem jar = FileSystems.newFileSystem(jarFile);
          Stream<Path> files = Files.walk(jar.getPath(""))) {
        files
            .map(Path::toString)
            // A hyphen marks META-INF, module-info and package-info.
            .filter(file -> file.endsWith(CLASS_SUFFIX) && !file.contains("-"))
            .map(file -> file.substring(0, file.length() - CLASS_SUFFIX.length()).replace('/', '.'))
            .forEach(names::add);
      }
    }
    return names;
  }

  /** Returns those of {@code classNames} whose initializers did not complete, with the reasons. */
  static SortedMap<String, String> findRunTimeClasses(
      List<Path> classPath, List<String> classNames, AuditedOperations audited) throws IOException {
    List<URL> urls = new ArrayList<>();
    for (Path entry : classPath) {
      urls.add(entry.toUri().toURL());
    }
    SortedMap<String, String> reasons = new TreeMap<>();
    Thread thread = Thread.currentThread();
    ClassLoader contextLoader = thread.getContextClassLoader();
    try (GuardingClassLoader loader = new GuardingClassLoader(urls.toArray(URL[]::new))) {
      thread.setContextClassLoader(loader);
      // Initializers run on one thread, because cycles among them could deadlock.
      classNames.parallelStream().forEach(name -> preloadClass(loader, name));
      ScopedValue.where(InitializerGuard.AUDITED, audited)
          .run(() -> classNames.forEach(name -> initializeClass(loader, name, reasons)));
    } finally {
      thread.setContextClassLoader(contextLoader);
    }
    return reasons;
  }

  private static void preloadClass(ClassLoader loader, String name) {
    try {
      loader.loadClass(name);
    } catch (ClassNotFoundException | LinkageError _) {
      // initializeClass gets the same failure.
    }
  }

  private static void initializeClass(
      ClassLoader loader, String name, SortedMap<String, String> reasons) {
    try {
      Class.forName(name, true, loader);
    } catch (ClassNotFoundException | RuntimeException | Error failure) {
      reasons.put(
          name, Objects.requireNonNullElse(InitializerGuard.findReason(failure), "" + failure));
    }
  }
}

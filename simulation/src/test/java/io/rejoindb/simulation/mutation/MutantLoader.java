package io.rejoindb.simulation.mutation;

import java.io.IOException;
import java.io.InputStream;
import java.io.StringWriter;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiFunction;
import javax.tools.JavaFileObject;
import javax.tools.SimpleJavaFileObject;
import javax.tools.ToolProvider;

/** Loads a second copy of all RejoinDB classes, in which some are compiled from patched source. */
final class MutantLoader extends ClassLoader {
  private final Path classDirectory;

  private MutantLoader(Path classDirectory) {
    super(MutantLoader.class.getClassLoader());
    this.classDirectory = classDirectory;
  }

  /** Compiles the mutant into {@code classDirectory}, and returns its {@link MutantRunner}. */
  static BiFunction<String, Long, String> loadRunner(List<Patch> patches, Path classDirectory)
      throws IOException, ReflectiveOperationException {
    return loadRunner(patches, classDirectory, MutantRunner.class);
  }

  @SuppressWarnings("unchecked") // Only types of the JDK are shared with the other loader.
  static BiFunction<String, Long, String> loadRunner(
      List<Patch> patches,
      Path classDirectory,
      Class<? extends BiFunction<String, Long, String>> runnerClass)
      throws IOException, ReflectiveOperationException {
    compilePatches(patches, classDirectory);
    return (BiFunction<String, Long, String>)
        new MutantLoader(classDirectory)
            .loadClass(runnerClass.getName())
            .getConstructor()
            .newInstance();
  }

  private static void compilePatches(List<Patch> patches, Path classDirectory) throws IOException {
    Map<String, String> sources = new LinkedHashMap<>();
    for (Patch patch : patches) {
      String source = sources.getOrDefault(patch.className(), patch.readSource());
      sources.put(patch.className(), patch.applyTo(source));
    }
    List<JavaFileObject> units = new ArrayList<>();
    sources.forEach((className, source) -> {
      URI uri = URI.create("string:///" + className.replace('.', '/') + ".java");
      units.add(SimpleJavaFileObject.forSource(uri, source));
    });
    String classPath = System.getProperty("java.class.path");
    List<String> options = List.of("-proc:none", "-cp", classPath, "-d", classDirectory.toString());
    StringWriter errors = new StringWriter();
    if (!ToolProvider.getSystemJavaCompiler()
        .getTask(errors, null, null, options, null, units)
        .call()) {
      throw new IllegalStateException("the mutant does not compile: " + errors);
    }
  }

  @Override
  protected Class<?> loadClass(String name, boolean resolve) throws ClassNotFoundException {
    if (!name.startsWith("io.rejoindb.")) {
      return super.loadClass(name, resolve);
    }
    synchronized (getClassLoadingLock(name)) {
      Class<?> loaded = findLoadedClass(name);
      return loaded != null ? loaded : findClass(name);
    }
  }

  @Override
  protected Class<?> findClass(String name) throws ClassNotFoundException {
    String resource = name.replace('.', '/') + ".class";
    Path patched = classDirectory.resolve(resource);
    try (InputStream input =
        Files.exists(patched)
            ? Files.newInputStream(patched)
            : getParent().getResourceAsStream(resource)) {
      if (input == null) {
        throw new ClassNotFoundException(name);
      }
      byte[] bytes = input.readAllBytes();
      return defineClass(name, bytes, 0, bytes.length);
    } catch (IOException failure) {
      throw new ClassNotFoundException(name, failure);
    }
  }
}

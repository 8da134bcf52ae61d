package io.rejoindb.simulation.mutation;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/** Finds a class's source file in any module, so that moving it changes no mutation. */
final class ProductionSources {
  private static final List<Path> FILES = listFiles();

  private ProductionSources() {}

  static Path findFile(String className) {
    String suffix = className.replace('.', '/') + ".java";
    List<Path> matches = FILES.stream().filter(file -> file.endsWith(suffix)).toList();
    if (matches.size() != 1) {
      throw new IllegalStateException(
          "expected 1 source file for " + className + ", found " + matches);
    }
    return matches.getFirst();
  }

  private static List<Path> listFiles() {
    List<Path> files = new ArrayList<>();
    try (var modules = Files.newDirectoryStream(Path.of(System.getProperty("rejoindb.root")))) {
      for (Path module : modules) {
        Path sourceDirectory = module.resolve("src/main/java");
        if (Files.isDirectory(sourceDirectory)) {
          try (var paths = Files.walk(sourceDirectory)) {
            paths.forEach(files::add);
          }
        }
      }
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
    return files;
  }
}

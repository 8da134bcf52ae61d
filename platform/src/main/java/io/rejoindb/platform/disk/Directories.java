package io.rejoindb.platform.disk;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;

/** Operations on whole directory trees. */
public final class Directories {
  private Directories() {}

  /**
   * Copies {@code source} to {@code target}, which must not exist. Their file systems may differ.
   */
  public static void copyTree(Path source, Path target) throws IOException {
    for (Path path : listTree(source)) {
      Files.copy(path, target.resolve(source.relativize(path).toString()));
    }
  }

  /** Deletes {@code directory} with its content, if it exists. */
  public static void deleteTree(Path directory) throws IOException {
    if (Files.exists(directory)) {
      for (Path path : listTree(directory).reversed()) {
        Files.deleteIfExists(path);
      }
    }
  }

  public static boolean isEmpty(Path directory) throws IOException {
    return listChildren(directory).isEmpty();
  }

  /** Unlike {@link Files#list}, it reports a failed read as an {@link IOException}. */
  public static List<Path> listChildren(Path directory) throws IOException {
    try (Stream<Path> paths = Files.list(directory)) {
      return paths.toList();
    } catch (UncheckedIOException failure) {
      throw failure.getCause();
    }
  }

  /** Lists {@code directory} and everything below it, parents before their children. */
  public static List<Path> listTree(Path directory) throws IOException {
    try (Stream<Path> paths = Files.walk(directory)) {
      return paths.toList();
    } catch (UncheckedIOException failure) {
      throw failure.getCause();
    }
  }
}

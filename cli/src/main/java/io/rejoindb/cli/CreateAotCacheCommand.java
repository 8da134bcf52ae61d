package io.rejoindb.cli;

import io.rejoindb.admin.AdminException;
import io.rejoindb.config.TextFiles;
import io.rejoindb.platform.disk.Directories;
import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** {@code rejoindb create-aot-cache}: runs {@link AotTraining} in a JVM that records it. */
@Command(
    name = "create-aot-cache",
    description = {
      "Create the JVM's ahead-of-time cache, which shortens every later start.",
      "Run it once after unpacking a distribution or changing the JDK. It runs a small cluster on loopback for some seconds. The cache is in cache/, or in REJOINDB_CACHE_DIRECTORY."
    })
final class CreateAotCacheCommand implements Callable<Integer> {
  private static final Duration TRAINING_TIMEOUT = Duration.ofMinutes(3);

  @Option(names = "--train", hidden = true)
  boolean isTrainingProcess;

  @Override
  public Integer call() throws IOException, InterruptedException {
    if (isTrainingProcess) {
      AotTraining.runWorkload(Path.of("").toAbsolutePath());
      return 0;
    }
    Path cacheFile = Path.of(System.getProperty("rejoindb.aotCache")).toAbsolutePath();
    Path directory =
        Files.createTempDirectory(
            Files.createDirectories(cacheFile.resolveSibling("")), "training");
    try {
      Path newFile = recordCache(directory);
      // The training process has a replica's umask, but other users run the installation.
      Files.setPosixFilePermissions(
          newFile, PosixFilePermissions.fromString(TextFiles.WORLD_READABLE));
      Files.move(newFile, cacheFile, StandardCopyOption.ATOMIC_MOVE);
      return 0;
    } finally {
      Directories.deleteTree(directory);
    }
  }

  private static Path recordCache(Path directory) throws IOException, InterruptedException {
    Path logFile = directory.resolve("training.log");
    ProcessBuilder builder =
        new ProcessBuilder(System.getProperty("rejoindb.launcher"), "create-aot-cache", "--train")
            .directory(directory.toFile())
            .redirectErrorStream(true)
            .redirectOutput(Redirect.to(logFile.toFile()));
    builder
        .environment()
        .merge(
            "REJOINDB_JAVA_OPTIONS",
            "-XX:AOTCacheOutput=new.aot",
            (given, added) -> given + " " + added);
    Process process = builder.start();
    try {
      if (!process.waitFor(TRAINING_TIMEOUT) || process.exitValue() != 0) {
        throw new AdminException("the training run failed:\n" + Files.readString(logFile));
      }
      return directory.resolve("new.aot");
    } finally {
      process.destroyForcibly().waitFor();
    }
  }
}

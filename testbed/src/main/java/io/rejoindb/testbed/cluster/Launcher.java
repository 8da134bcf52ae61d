package io.rejoindb.testbed.cluster;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;

/**
 * Starts {@code rejoindb} processes that the kernel kills when this JVM ends, however it ends.
 *
 * @param script the {@code rejoindb} script, which replaces itself by the JVM
 */
public record Launcher(Path script) {
  /** The parent-death signal fires when the parent thread ends, so one permanent thread spawns. */
  private static final ExecutorService SPAWNER =
      Executors.newSingleThreadExecutor(Thread.ofPlatform().name("spawner").daemon().factory());

  /** Returns the launcher that started this JVM. */
  public static Launcher getCurrent() {
    String script = System.getProperty("rejoindb.launcher");
    if (script == null) {
      throw new IllegalStateException("rejoindb.launcher is not set; start through ./rejoindb");
    }
    return new Launcher(Path.of(script));
  }

  /** Runs the script with {@code arguments}, writing its two output streams to the given files. */
  public Process startProcess(List<String> arguments, Path outputFile, Path errorFile)
      throws IOException, InterruptedException {
    List<String> command = new ArrayList<>(List.of("setpriv", "--pdeathsig", "KILL"));
    command.add(script.toString());
    command.addAll(arguments);
    ProcessBuilder builder =
        new ProcessBuilder(command)
            .redirectInput(Path.of("/dev/null").toFile())
            .redirectOutput(ProcessBuilder.Redirect.appendTo(outputFile.toFile()))
            .redirectError(ProcessBuilder.Redirect.appendTo(errorFile.toFile()));
    try {
      return SPAWNER.submit(builder::start).get();
    } catch (ExecutionException e) {
      throw new IOException("cannot run " + command + "; setpriv is part of util-linux", e);
    }
  }
}

package io.rejoindb.admin;

import io.rejoindb.config.Quantities;
import io.rejoindb.config.TextFiles;
import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;

/**
 * The operator's shell command. Its parameters are passed in the environment, never in the text. A
 * run throws {@link AdminException} unless the command exits with 0 within {@code timeout}.
 */
public record HookCommand(String command, Duration timeout) {
  /** Sends the command's output to standard error, because standard output is for the report. */
  public void run(Map<String, String> variables) {
    runShell("exec >&2 </dev/null\n", variables, Redirect.DISCARD);
  }

  /** Runs the command, and returns its standard output. */
  public String readOutput(Map<String, String> variables) {
    try {
      Path outputFile = Files.createTempFile("rejoindb-hook-output.", "");
      try {
        runShell("exec </dev/null\n", variables, Redirect.to(outputFile.toFile()));
        return TextFiles.readText(outputFile);
      } finally {
        Files.delete(outputFile);
      }
    } catch (IOException e) {
      throw new AdminException("cannot store the output of the hook: " + e.getMessage(), e);
    }
  }

  private void runShell(String prologue, Map<String, String> variables, Redirect output) {
    ProcessBuilder builder =
        new ProcessBuilder("sh", "-c", prologue + command)
            .redirectOutput(output)
            .redirectError(Redirect.INHERIT);
    builder.environment().putAll(variables);
    try {
      waitForSuccess(builder.start());
    } catch (IOException e) {
      throw new AdminException("cannot start the hook: " + e.getMessage(), e);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new AdminException("interrupted while the hook ran", e);
    }
  }

  private void waitForSuccess(Process process) throws InterruptedException {
    if (!process.waitFor(timeout)) {
      // A child that ran on could stop its member later, without a check that this is safe.
      List<ProcessHandle> descendants = process.descendants().toList();
      process.destroyForcibly();
      descendants.forEach(ProcessHandle::destroyForcibly);
      throw new AdminException(
          "the hook did not exit within "
              + Quantities.formatDuration(timeout)
              + ", and was killed; what it started on another machine may still run");
    }
    if (process.exitValue() != 0) {
      throw new AdminException("the hook exited with " + process.exitValue());
    }
  }
}

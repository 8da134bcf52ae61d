package io.rejoindb.records;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Runs {@link CommandMemoryCheck} in a process with a small heap. */
class CommandMemoryTest {
  @TempDir Path directory;

  @Test
  @Timeout(600)
  void everyCommandCountsWhatItHolds() throws IOException, InterruptedException {
    Map<Path, Process> processesByLog = new HashMap<>();
    try {
      for (CommandMemoryCheck.Content content : CommandMemoryCheck.Content.values()) {
        Path logFile = directory.resolve(content + ".log");
        processesByLog.put(logFile, startCheck(content, logFile));
      }
      for (Map.Entry<Path, Process> check : processesByLog.entrySet()) {
        int exitCode = check.getValue().waitFor();
        assertThat(exitCode).as(Files.readString(check.getKey())).isZero();
      }
    } finally {
      processesByLog.values().forEach(Process::destroyForcibly);
    }
  }

  private static Process startCheck(CommandMemoryCheck.Content content, Path logFile)
      throws IOException {
    return new ProcessBuilder(
            Path.of(System.getProperty("java.home"), "bin", "java").toString(),
            "-Xms80m",
            "-Xmx80m",
            "-Xmn8m",
            "-XX:+UseSerialGC",
            "-cp",
            System.getProperty("java.class.path"),
            CommandMemoryCheck.class.getName(),
            content.name())
        .redirectErrorStream(true)
        .redirectOutput(logFile.toFile())
        .start();
  }
}

package io.rejoindb.cli.backup;

import java.nio.file.Path;
import picocli.CommandLine.Option;

/** {@code --work-directory}. */
public final class WorkDirectoryOption {
  @Option(
      names = "--work-directory",
      paramLabel = "DIRECTORY",
      description = "Where to keep a temporary copy of a group's data (default: ${DEFAULT-VALUE}).")
  public Path value = Path.of("/var/tmp");
}

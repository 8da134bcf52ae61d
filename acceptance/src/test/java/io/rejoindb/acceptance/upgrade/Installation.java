package io.rejoindb.acceptance.upgrade;

import io.rejoindb.acceptance.fixture.Cli;
import io.rejoindb.acceptance.fixture.ExternalPrograms;
import io.rejoindb.testbed.cluster.Launcher;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/** A link to the launcher of one release, which the processes that start from now on run. */
final class Installation {
  /** Names the launcher of release 0.1.0. */
  static final String EARLIER_VARIABLE = "REJOINDB_EARLIER_LAUNCHER";

  /** Names the launcher of release 0.2.0. */
  static final String PREVIOUS_VARIABLE = "REJOINDB_PREVIOUS_LAUNCHER";

  /** Names the launcher of the latest release. */
  static final String LATEST_VARIABLE = "REJOINDB_LATEST_LAUNCHER";

  private final Path link;

  Installation(Path directory, Path launcher) throws IOException {
    link = directory.resolve("rejoindb");
    selectLauncher(launcher);
  }

  /** Returns the launcher that {@code variable} names, or skips the test outside CI. */
  static Path getLauncherOf(String variable) throws IOException {
    ExternalPrograms.requireCondition(variable + " is set", System.getenv(variable) != null);
    return Path.of(System.getenv(variable)).toRealPath();
  }

  Launcher getLauncher() {
    return new Launcher(link);
  }

  void selectLauncher(Path launcher) throws IOException {
    Files.deleteIfExists(link);
    Files.createSymbolicLink(link, launcher.toRealPath());
  }

  void selectThisBuild() throws IOException {
    selectLauncher(Cli.getLauncher().script());
  }
}

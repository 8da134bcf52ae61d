package io.rejoindb.acceptance.clients;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.File;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;

/** Skips a test whose program is not installed, except in CI, where that is a failure. */
final class ExternalPrograms {
  private ExternalPrograms() {}

  static void requireOnPath(String program) {
    requireInstalled(
        program,
        Arrays.stream(System.getenv("PATH").split(File.pathSeparator))
            .anyMatch(directory -> Files.isExecutable(Path.of(directory, program))));
  }

  static void requireInstalled(String name, boolean isInstalled) {
    if ("true".equals(System.getenv("CI"))) {
      assertThat(isInstalled).as("%s is installed", name).isTrue();
    }
    assumeTrue(isInstalled, name + " is not installed");
  }
}

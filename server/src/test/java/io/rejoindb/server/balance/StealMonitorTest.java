package io.rejoindb.server.balance;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class StealMonitorTest {
  @TempDir Path directory;

  @Test
  void ignoresSingleSpikesAndModerateSteal() throws IOException {
    assertThat(runChecks(0, 50, 0, 50, 14, 14, 14)).containsOnly(false);
  }

  @Test
  void startsAfterTwoHighSamplesAndEndsAfterHalfAMinuteOfLowOnes() throws IOException {
    assertThat(runChecks(0, 20, 20, 12, 5, 5, 5, 5))
        .containsExactly(false, false, true, true, true, true, true, false);
  }

  @Test
  void reportsNoContentionWithoutTheStealColumn() throws IOException {
    Path file = directory.resolve("stat");
    StealMonitor monitor = new StealMonitor(file);

    assertThat(monitor.checkContention(0)).isFalse();
    for (String contents : List.of("", "cpu 1 2 3 4\n", "cpu a b\n")) {
      Files.writeString(file, contents);
      assertThat(monitor.checkContention(0)).isFalse();
    }
  }

  /** Checks every 10 s on a machine that is mostly idle, and returns the results. */
  private List<Boolean> runChecks(int... stealPercentages) throws IOException {
    Path file = directory.resolve("stat");
    StealMonitor monitor = new StealMonitor(file);
    List<Boolean> results = new ArrayList<>();
    long userTicks = 0;
    long stolenTicks = 0;
    for (int percentage : stealPercentages) {
      userTicks += 100 - percentage;
      stolenTicks += percentage;
      Files.writeString(
          file,
          "cpu  %d 0 0 %d 0 0 0 %d 0 0\n".formatted(userTicks, 900 * results.size(), stolenTicks));
      results.add(monitor.checkContention(Duration.ofSeconds(10L * results.size()).toNanos()));
    }
    return results;
  }
}

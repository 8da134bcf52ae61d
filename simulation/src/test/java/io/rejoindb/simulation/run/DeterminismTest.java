package io.rejoindb.simulation.run;

import static org.assertj.core.api.Assertions.assertThat;

import io.rejoindb.simulation.invariant.Checkers;
import io.rejoindb.simulation.kernel.Trace;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class DeterminismTest {
  @Test
  void tracingAndRepeatingDoNotChangeRun() {
    for (long seed = 0; seed < 40; seed++) {
      RunResult silent = SeededRun.run(seed, Trace.Output.NONE, Checkers.Scope.ALL);
      Trace.Output discarded = new Trace.Output(Trace.Level.MESSAGES, _ -> {});
      RunResult traced = SeededRun.run(seed, discarded, Checkers.Scope.ALL);

      assertThat(List.of(traced.fingerprint(), traced.eventCount(), traced.simulatedNanos()))
          .as("seed %d", seed)
          .containsExactly(silent.fingerprint(), silent.eventCount(), silent.simulatedNanos());
    }
  }

  /** Identity hash codes, and the iteration order of {@code Set.of}, differ between JVMs. */
  @Test
  void anotherJvmPrintsTheSameTrace() throws Exception {
    long seed = 7;
    List<String> expected = new ArrayList<>();
    SeededRun.run(seed, new Trace.Output(Trace.Level.MESSAGES, expected::add), Checkers.Scope.ALL);

    Process process =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-cp",
                System.getProperty("java.class.path"),
                "io.rejoindb.simulation.cli.SimulateCommand",
                "replay",
                "--messages",
                Long.toString(seed))
            .redirectError(ProcessBuilder.Redirect.DISCARD)
            .start();
    List<String> printed = process.inputReader(StandardCharsets.UTF_8).lines().toList();

    assertThat(process.waitFor()).isZero();
    assertThat(expected).hasSizeGreaterThan(100).isEqualTo(printed.subList(0, printed.size() - 1));
  }

  @Test
  void seedsDiffer() {
    assertThat(
            LongStream.range(0, 10)
                .mapToObj(seed -> SeededRun.run(seed, Trace.Output.NONE, Checkers.Scope.ALL))
                .map(RunResult::fingerprint))
        .doesNotHaveDuplicates();
  }
}

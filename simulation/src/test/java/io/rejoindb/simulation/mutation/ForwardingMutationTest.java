package io.rejoindb.simulation.mutation;

import static org.assertj.core.api.Assertions.assertThat;

import io.rejoindb.simulation.fault.RepeatedHandovers;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Shows that the simulator notices wrong forwarding. Rarer cases are in {@code ForwardingTest}. */
class ForwardingMutationTest {
  private static final int MAX_SEED_COUNT = 2_000;

  @TempDir Path classDirectory;

  @ParameterizedTest(name = "{0}")
  @CsvSource(
      delimiter = '~',
      textBlock =
          """
          a lost write is redirected ~ ForwardingStream ~ boolean hasWrite = hasUnansweredWrite(); ~ boolean hasWrite = false; ~ RefusedWritesNeverApply|WritesApplyOnce
          a request is forwarded beside a local one ~ RequestRouter ~ submitted.isEmpty() ? connection.findForwardingStream() : activeStream ~ connection.findForwardingStream() ~ Pipelines.*
          a request is executed beside a forwarded one ~ RequestRouter ~ && activeStream == null ~ '' ~ Pipelines.*|RepliesAreLinearizable
          a watched transaction is forwarded ~ RequestBody ~ watchSet == null && !queuedBodies ~ !queuedBodies ~ WatchedKeysAreUnchanged
          """)
  void handoversGiveAWrongAnswer(
      String description,
      String className,
      String original,
      String replacement,
      String invariantPattern)
      throws Exception {
    Patch patch = new Patch(className, original, replacement);
    var runner = MutantLoader.loadRunner(List.of(patch), classDirectory);

    assertThat(
            SeedSearch.hasMatch(
                MAX_SEED_COUNT,
                index ->
                    runner
                        .apply(MutantRunner.LEADER_CHANGES, index * RepeatedHandovers.SEED_INTERVAL)
                        .matches(invariantPattern)))
        .as(description)
        .isTrue();
  }
}

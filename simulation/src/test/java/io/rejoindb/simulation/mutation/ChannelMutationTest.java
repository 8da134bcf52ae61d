package io.rejoindb.simulation.mutation;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Runs pub/sub through gateways while slots move, and shows that each mechanism is needed. */
class ChannelMutationTest {
  private static final int MAX_SEED_COUNT = 300;

  @TempDir Path classDirectory;

  @Test
  void seedsBreakNoInvariant() {
    assertThat(
            LongStream.range(0, 30)
                .parallel()
                .mapToObj(seed -> new MutantRunner().apply(MutantRunner.CHANNELS, seed)))
        .containsOnly("");
  }

  @ParameterizedTest(name = "{0}")
  @CsvSource(
      delimiter = '~',
      textBlock =
          """
          a new owner is read from now on ~ MessageReader ~ hasMovedSlots ? start.earlierIndex() : start.committedIndex() ~ start.committedIndex() ~ OpenSubscriptionsMissNothing
          an entry is read twice ~ MessageLog ~ tailMap(index, false) ~ tailMap(index, true) ~ MessagesArriveOnce
          a limit keeps the message ~ ScriptRun ~ throw new CommandException( ~ return Reply.error( ~ MessagesFollowTheirCommit
          """)
  void randomLoadExposesMutant(
      String description, String className, String original, String replacement, String invariant)
      throws Exception {
    var runner =
        MutantLoader.loadRunner(
            List.of(new Patch(className, original, replacement)), classDirectory);

    assertThat(
            SeedSearch.hasMatch(
                MAX_SEED_COUNT,
                seed -> runner.apply(MutantRunner.CHANNELS, seed).equals(invariant)))
        .as(description)
        .isTrue();
  }
}

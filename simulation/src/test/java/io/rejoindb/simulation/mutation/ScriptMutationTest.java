package io.rejoindb.simulation.mutation;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Runs scripts under faults, and shows that the simulator notices defects in their atomicity. */
class ScriptMutationTest {
  private static final int MAX_SEED_COUNT = 200;

  @TempDir Path classDirectory;

  @Test
  void seedsBreakNoInvariant() {
    assertThat(
            LongStream.range(0, 18)
                .parallel()
                .mapToObj(seed -> new MutantRunner().apply(MutantRunner.SCRIPTS, seed)))
        .containsOnly("");
  }

  @ParameterizedTest(name = "{0}")
  @CsvSource(
      delimiter = '~',
      textBlock =
          """
          a limit keeps the effects ~ ScriptRun ~ throw new CommandException( ~ return Reply.error(
          a script catches a cache miss ~ CommandCaller ~ } catch (CommandException failure) { ~ } catch (io.rejoindb.store.CacheMissException miss) { return Reply.NULL; } catch (CommandException failure) {
          """)
  void randomLoadExposesMutant(
      String description, String className, String original, String replacement) throws Exception {
    var runner =
        MutantLoader.loadRunner(
            List.of(new Patch(className, original, replacement)), classDirectory);

    assertThat(
            SeedSearch.hasMatch(
                MAX_SEED_COUNT,
                seed -> runner.apply(MutantRunner.SCRIPTS, seed).equals("RepliesAreLinearizable")))
        .as(description)
        .isTrue();
  }
}

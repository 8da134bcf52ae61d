package io.rejoindb.simulation.mutation;

import static org.assertj.core.api.Assertions.assertThat;

import io.rejoindb.simulation.site.SlotMapRun;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Shows that a confirmed slot map omits no group, and that each condition for that is needed. */
class SlotMapMutationTest {
  private static final int SEED_COUNT = 20;

  @TempDir Path classDirectory;

  @Test
  void confirmedMapsOmitNoGroup() {
    assertThat(LongStream.range(0, SEED_COUNT).mapToObj(SlotMapRun::run)).containsOnly("");
  }

  @ParameterizedTest(name = "{0}")
  @CsvSource(
      delimiter = '~',
      textBlock =
          """
          an answer from before the request counts ~ answer.sequence() >= firstSequence ~ true
          an omitted group need not answer ~ emptyGroups.contains(group) ~ true
          """)
  void mapOmitsAGroup(String description, String original, String replacement) throws Exception {
    var runner =
        MutantLoader.loadRunner(
            List.of(new Patch("SlotMapConfirmer", original, replacement)), classDirectory);

    assertThat(
            LongStream.range(0, SEED_COUNT)
                .mapToObj(seed -> runner.apply(MutantRunner.SLOT_MAPS, seed))
                .anyMatch(SlotMapRun.OMITTED_GROUP::equals))
        .as(description)
        .isTrue();
  }
}

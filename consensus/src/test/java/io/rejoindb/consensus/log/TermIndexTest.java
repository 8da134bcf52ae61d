package io.rejoindb.consensus.log;

import static io.rejoindb.consensus.Fixtures.createPosition;
import static org.assertj.core.api.Assertions.assertThat;

import io.rejoindb.consensus.model.LogPosition;
import io.rejoindb.consensus.model.LogSummary;
import java.util.ArrayList;
import java.util.List;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;
import net.jqwik.api.constraints.Size;

class TermIndexTest {
  @Property(seed = "1")
  void agreesWithAListOfPositions(
      @ForAll @Size(min = 1, max = 12) List<@IntRange(max = 2) Integer> termSteps,
      @ForAll @IntRange(max = 12) int compactedCount,
      @ForAll @IntRange(max = 12) int truncatedCount) {
    TermIndex terms = new TermIndex(LogSummary.EMPTY);
    List<LogPosition> expected = new ArrayList<>(List.of(LogPosition.ZERO));
    long term = 1;
    for (int step : termSteps) {
      term += step;
      expected.add(createPosition(term, expected.size()));
      terms.append(expected.getLast());
    }
    expected.subList(0, compactedCount % expected.size()).clear();
    terms.compactTo(expected.getFirst());
    expected.subList(expected.size() - truncatedCount % expected.size(), expected.size()).clear();
    terms.truncateAfter(expected.getLast().index());

    for (int index = 0; index <= termSteps.size() + 1; index++) {
      for (long limitTerm = 0; limitTerm <= term + 1; limitTerm++) {
        LogPosition limit = createPosition(limitTerm, index);
        assertThat(terms.findPosition(limit.index()))
            .isEqualTo(
                expected.stream()
                    .filter(position -> position.index().equals(limit.index()))
                    .findAny()
                    .orElse(null));
        assertThat(terms.findLastWithin(limit))
            .isEqualTo(
                expected.reversed().stream()
                    .filter(position ->
                        limit.index().isAtLeast(position.index())
                            && !position.term().isAfter(limit.term()))
                    .findFirst()
                    .orElse(null));
      }
    }
  }
}

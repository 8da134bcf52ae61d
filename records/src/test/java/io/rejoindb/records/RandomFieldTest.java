package io.rejoindb.records;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import io.rejoindb.consensus.model.GroupFormat;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RandomFieldTest {
  /** The bounds are over ten standard deviations from the mean of independent draws. */
  @ParameterizedTest
  @CsvSource({"10000, 200, 170, 200", "1000, 1000, 520, 740", "5, 1000, 5, 5"})
  void negativeCountRepeatsFieldsAsOftenAsIndependentDraws(
      int fieldCount, int drawCount, long minDistinctCount, long maxDistinctCount) {
    MemoryGroup group = new MemoryGroup(GroupFormat.LATEST);
    group.call(
        IntStream.range(0, fieldCount)
            .mapToObj(" f%d v"::formatted)
            .collect(joining("", "HSET h", "")));

    String reply = group.call("HRANDFIELD h -" + drawCount);

    assertThat(
            Pattern.compile("f\\d+")
                .matcher(reply)
                .results()
                .map(MatchResult::group)
                .distinct()
                .count())
        .isBetween(minDistinctCount, maxDistinctCount);
  }
}

package io.rejoindb.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.PriorityQueue;
import java.util.Random;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ProbeBudgetTest {
  @ParameterizedTest
  @ValueSource(ints = {5, 2_000})
  void limitsTheRateWhateverTheNumberOfMembers(int memberCount) {
    ProbeBudget budget = new ProbeBudget();
    PriorityQueue<Long> probeTimes = new PriorityQueue<>();
    for (int index = 0; index < memberCount; index++) {
      probeTimes.add(budget.beginPause(new Random()));
    }

    int probeCount = 0;
    for (; probeTimes.element() < TimeUnit.SECONDS.toNanos(100); probeCount++) {
      budget.endPause();
      probeTimes.add(probeTimes.remove() + budget.beginPause(new Random()));
    }

    assertThat(probeCount).isBetween(95_000, 105_000);
  }
}

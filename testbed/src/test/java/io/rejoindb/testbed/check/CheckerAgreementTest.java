package io.rejoindb.testbed.check;

import static org.assertj.core.api.Assertions.assertThat;

import io.rejoindb.testbed.history.Operation;
import java.util.List;
import net.jqwik.api.Arbitraries;
import net.jqwik.api.Arbitrary;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.PropertyDefaults;
import net.jqwik.api.Provide;
import net.jqwik.api.statistics.Statistics;

/** Compares the checker with an exhaustive search on small, randomly faulty histories. */
@PropertyDefaults(tries = 20_000)
class CheckerAgreementTest {
  @Provide
  Arbitrary<Long> seeds() {
    return Arbitraries.randomValue(random -> random.nextLong());
  }

  @Property(seed = "1")
  void agreesOnRegisters(@ForAll("seeds") long seed) {
    assertSameVerdict(new FaultyHistoryGenerator(seed, true, false, true).generateHistory());
  }

  @Property(seed = "2")
  void agreesOnPartitionHeadersWithUnknownOutcomes(@ForAll("seeds") long seed) {
    assertSameVerdict(new FaultyHistoryGenerator(seed, false, false, true).generateHistory());
  }

  @Property(seed = "3")
  void agreesOnPagesWithoutUnknownOutcomes(@ForAll("seeds") long seed) {
    assertSameVerdict(new FaultyHistoryGenerator(seed, false, true, false).generateHistory());
  }

  @Property(seed = "4")
  void acceptsLinearizablePagesWithUnknownOutcomes(@ForAll("seeds") long seed) {
    List<Operation> history = new FaultyHistoryGenerator(seed, false, true, true).generateHistory();
    boolean isLinearizable = ReferenceChecker.isLinearizable(history);
    List<Violation> violations = findViolations(history);
    if (isLinearizable) {
      assertThat(violations).as("%s", history).isEmpty();
    }
    Statistics.collect(!isLinearizable && violations.isEmpty() ? "missed" : "agreed");
    Statistics.coverage(coverage -> coverage.check("agreed").percentage(share -> share > 99));
  }

  private static void assertSameVerdict(List<Operation> history) {
    boolean isLinearizable = ReferenceChecker.isLinearizable(history);
    List<Violation> violations = findViolations(history);
    assertThat(violations.isEmpty()).as("%s: %s", history, violations).isEqualTo(isLinearizable);
    Statistics.collect(isLinearizable);
    Statistics.coverage(coverage -> {
      coverage.check(true).percentage(share -> share > 10);
      coverage.check(false).percentage(share -> share > 10);
    });
  }

  private static List<Violation> findViolations(List<Operation> history) {
    var violations = new ViolationCollector();
    var checker = new ShardChecker(violations, id -> id == FaultyHistoryGenerator.SOURCE_ID);
    history.forEach(checker::add);
    checker.check();
    return violations.getExamples();
  }
}

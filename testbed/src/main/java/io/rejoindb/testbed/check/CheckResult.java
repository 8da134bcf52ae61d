package io.rejoindb.testbed.check;

import java.time.Duration;
import java.util.List;
import java.util.Map;

/**
 * The verdict on a set of histories.
 *
 * @param readBackKeyCount keys whose final state was read
 * @param clockSkew the allowance that was applied; zero for a single history
 * @param examples the first few violations found
 */
public record CheckResult(
    long checkedOperationCount,
    long readBackKeyCount,
    Duration clockSkew,
    Map<Violation.Kind, Long> violationCounts,
    List<Violation> examples) {

  public long violationCount() {
    return violationCounts.values().stream().mapToLong(Long::longValue).sum();
  }
}

package io.rejoindb.simulation.run;

import io.rejoindb.simulation.invariant.BeyondFaultBound;
import io.rejoindb.simulation.kernel.Counters;
import io.rejoindb.simulation.kernel.Environment;
import io.rejoindb.simulation.kernel.Violation;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The outcome of one seed.
 *
 * @param failure a {@link Violation}, or an exception from the code under test
 * @param fingerprint a last random draw, which is equal only if two runs took the same course
 */
public record RunResult(
    long seed,
    Verdict verdict,
    @Nullable Throwable failure,
    Counters counters,
    long simulatedNanos,
    long eventCount,
    long fingerprint) {
  /** Runs {@code body}, and turns what it throws into a verdict. */
  public static RunResult capture(long seed, Environment environment, Supplier<Verdict> body) {
    Verdict verdict;
    Throwable failure = null;
    try {
      verdict = body.get();
    } catch (BeyondFaultBound beyond) {
      environment.trace().recordDecision("bound", beyond::toString);
      verdict = Verdict.BEYOND_FAULT_BOUND;
    } catch (Violation | RuntimeException | StackOverflowError thrown) {
      verdict = Verdict.FAILED;
      failure = thrown;
    }
    return new RunResult(
        seed,
        verdict,
        failure,
        environment.counters(),
        environment.loop().getTime(),
        environment.loop().getEventCount(),
        environment.random().nextLong());
  }

  static RunResult ofUnfinishedRun(long seed, Throwable failure) {
    return new RunResult(seed, Verdict.FAILED, failure, new Counters(), 0, 0, 0);
  }

  /** Returns the name of the broken invariant or of the exception; empty if the run passed. */
  public String getFailureName() {
    return switch (failure) {
      case null -> "";
      case Violation violation -> violation.getInvariant();
      default -> failure.getClass().getSimpleName();
    };
  }
}

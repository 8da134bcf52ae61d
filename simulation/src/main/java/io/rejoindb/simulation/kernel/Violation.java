package io.rejoindb.simulation.kernel;

/**
 * A broken invariant. It is an {@link Error} so that no exception handler of the code under test
 * absorbs it.
 */
public final class Violation extends Error {
  private static final long serialVersionUID = 1L;

  private final String invariant;

  public Violation(String invariant, String detail) {
    super(invariant + ": " + detail);
    this.invariant = invariant;
  }

  /** Creates a violation that is named after the class of {@code checker}. */
  public static Violation createFor(Object checker, String detail) {
    return new Violation(checker.getClass().getSimpleName(), detail);
  }

  public String getInvariant() {
    return invariant;
  }
}

package io.rejoindb.consensus.model;

import org.jspecify.annotations.Nullable;

/** Checks that stay on in production. A broken invariant stops the process. */
public final class Invariants {
  private Invariants() {}

  /**
   * Throws {@link IllegalStateException} naming {@code invariant} and {@code value} if it fails.
   */
  public static void checkInvariant(boolean holds, String invariant, @Nullable Object value) {
    if (!holds) {
      throw new IllegalStateException("invariant violated: " + invariant + ": " + value);
    }
  }
}

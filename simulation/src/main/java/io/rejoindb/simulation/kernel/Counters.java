package io.rejoindb.simulation.kernel;

import java.util.IdentityHashMap;
import java.util.function.ObjLongConsumer;

/** Counts how often a run reached each path, fault or decision, keyed by enum constant. */
public final class Counters {
  private final IdentityHashMap<Enum<?>, long[]> counts = new IdentityHashMap<>();

  public void increment(Enum<?> key) {
    counts.computeIfAbsent(key, _ -> new long[1])[0]++;
  }

  public long getCount(Enum<?> key) {
    long[] count = counts.get(key);
    return count == null ? 0 : count[0];
  }

  /** Visits the non-zero counts in no particular order. */
  public void forEach(ObjLongConsumer<Enum<?>> visitor) {
    counts.forEach((key, count) -> visitor.accept(key, count[0]));
  }
}

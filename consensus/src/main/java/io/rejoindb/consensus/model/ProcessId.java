package io.rejoindb.consensus.model;

import java.util.UUID;
import java.util.random.RandomGenerator;

/** A random id for one run of the core. It routes messages and grants no rights. */
public record ProcessId(UUID value) {
  public static ProcessId draw(RandomGenerator random) {
    return new ProcessId(new UUID(random.nextLong(), random.nextLong()));
  }

  @Override
  public String toString() {
    return value.toString().substring(0, 8);
  }
}

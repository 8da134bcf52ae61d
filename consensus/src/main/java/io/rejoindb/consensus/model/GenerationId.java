package io.rejoindb.consensus.model;

import java.util.UUID;
import java.util.random.RandomGenerator;

/** The random id of one life of a member, durable on its volume before the process sends it. */
public record GenerationId(UUID value) {
  public static GenerationId draw(RandomGenerator random) {
    return new GenerationId(new UUID(random.nextLong(), random.nextLong()));
  }

  @Override
  public String toString() {
    return value.toString().substring(0, 8);
  }
}

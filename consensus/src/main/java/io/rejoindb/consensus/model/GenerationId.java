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

  /**
   * Returns the id that stands for this one on a volume whose corrupt data was set aside. It
   * matches no seat, and its own tombstone is not this id.
   */
  public GenerationId toTombstone() {
    return new GenerationId(
        new UUID(~value.getMostSignificantBits(), value.getLeastSignificantBits() + 1));
  }
}

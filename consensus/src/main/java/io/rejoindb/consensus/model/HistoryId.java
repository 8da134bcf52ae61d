package io.rejoindb.consensus.model;

import java.util.UUID;
import java.util.random.RandomGenerator;

/** The random id drawn when a group is created. Logs with different history ids never mix. */
public record HistoryId(UUID value) {
  public static HistoryId draw(RandomGenerator random) {
    return new HistoryId(new UUID(random.nextLong(), random.nextLong()));
  }

  @Override
  public String toString() {
    return value.toString();
  }
}

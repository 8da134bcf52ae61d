package io.rejoindb.consensus.model;

import java.util.UUID;

/** The random id that {@code config create} gives a cluster. */
public record ClusterId(UUID value) {
  @Override
  public String toString() {
    return value.toString();
  }
}

package io.rejoindb.consensus.model;

/** A generation id with the number that the group assigned to it on admission. */
public record Generation(GenerationId id, long number) {
  @Override
  public String toString() {
    return "#" + number + "/" + id;
  }
}

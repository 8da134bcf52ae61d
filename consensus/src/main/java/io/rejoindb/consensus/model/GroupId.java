package io.rejoindb.consensus.model;

/** The number of a replica group within its cluster, from 0. */
public record GroupId(int value) implements Comparable<GroupId> {
  public GroupId {
    if (value < 0) {
      throw new IllegalArgumentException("group id must not be negative: " + value);
    }
  }

  /**
   * Returns the index of the data seat that has {@code rank} in this group's order of preferred
   * leaders. The order differs by group, so that leaders spread.
   */
  public int getSeatIndex(int rank, int dataSeatCount) {
    return (value + rank) % dataSeatCount;
  }

  @Override
  public int compareTo(GroupId other) {
    return Integer.compare(value, other.value);
  }

  @Override
  public String toString() {
    return Integer.toString(value);
  }
}

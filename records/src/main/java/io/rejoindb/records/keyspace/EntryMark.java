package io.rejoindb.records.keyspace;

/**
 * Identifies a data entry, even if a rollback of the whole group reuses its term and index.
 *
 * @param writerId distinguishes the serving session that wrote the entry
 * @param number counts the group's entries that have a mark, from 1
 */
public record EntryMark(long writerId, long number) {
  /** Precedes the first mark, and is part of every timeline. */
  public static final EntryMark NONE = new EntryMark(0, 0);

  public boolean isPresent() {
    return number != 0;
  }
}

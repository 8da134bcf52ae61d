package io.rejoindb.consensus.model;

/**
 * A version of a group's log entries and stored rows. It rises only through a committed entry.
 *
 * @param number may exceed that of {@link #LATEST} in the status of a later build
 */
public record GroupFormat(int number) {
  /** The format of an empty log, which every build reads. */
  public static final GroupFormat INITIAL = new GroupFormat(1);

  /** Large values are stored in chunks. The highest format of release 0.1.0. */
  public static final GroupFormat CHUNKS = new GroupFormat(2);

  /** The layout and the token window are replicated, and a volume's identity has the format. */
  public static final GroupFormat GROUP_SETTINGS = new GroupFormat(3);

  /** Chunks and token results name their slot, and an entry yields its logical changes. */
  public static final GroupFormat SLOT_TAGS = new GroupFormat(4);

  /** Each data entry has a mark that tells its timeline from one that a rollback has lost. */
  public static final GroupFormat ENTRY_MARKS = new GroupFormat(5);

  /** The entries and rows that release 0.3.0 adds. docs/upgrade.md lists them. */
  public static final GroupFormat V6 = new GroupFormat(6);

  /** The entries and rows that release 0.4.0 adds. docs/upgrade.md lists them. */
  public static final GroupFormat V7 = new GroupFormat(7);

  /** A leader raises a group of an earlier format to this one with its first entry. */
  public static final GroupFormat EARLIEST_WRITTEN = ENTRY_MARKS;

  /** The highest format that this build supports. It reads all lower ones too. */
  public static final GroupFormat LATEST = V7;

  /** Returns whether this build supports the format with {@code number}. */
  public static boolean isSupported(int number) {
    return number >= INITIAL.number && number <= LATEST.number;
  }

  public boolean isAtLeast(GroupFormat other) {
    return number >= other.number;
  }

  public GroupFormat max(GroupFormat other) {
    return isAtLeast(other) ? this : other;
  }

  public GroupFormat min(GroupFormat other) {
    return isAtLeast(other) ? other : this;
  }

  @Override
  public String toString() {
    return Integer.toString(number);
  }
}

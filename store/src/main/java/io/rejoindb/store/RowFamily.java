package io.rejoindb.store;

import java.nio.ByteBuffer;

/** The first byte of a row key. The values are part of the disk format. */
public enum RowFamily {
  /** The applied log position and membership. */
  APPLIED_STATE('a'),
  /** The chunks of large values. */
  CHUNK('c'),
  /** One row for each element whose value is in chunks. */
  CHUNKED_FIELD('d'),
  /** One row for each element of a large collection, such as a field of a hash. */
  FIELD('f'),
  /** The group's replicated settings. */
  GROUP_SETTINGS('g'),
  /** The rows of secondary indexes, which follow from the records. */
  INDEX('i'),
  /** The keyspace's counters and clock. */
  METADATA('m'),
  /** The nodes of the rank trees of large collections, which follow from their elements. */
  RANK_NODE('n'),
  /** The slots that the group owns, and its moves. */
  OWNERSHIP('o'),
  /** The keys of the records with a value of a partitioned index, in the slot of that value. */
  LOOKUP('p'),
  /** One row for each key, ordered by slot and key. */
  RECORD('r'),
  /** The replies that {@code RJ.ONCE} remembers. */
  TOKEN('t'),
  /** One row for each key that expires, ordered by time. */
  EXPIRY('x');

  private final byte prefix;

  RowFamily(char prefix) {
    this.prefix = (byte) prefix;
  }

  public byte getPrefix() {
    return prefix;
  }

  /**
   * Returns a buffer that holds this family's prefix and has room for {@code length} more bytes.
   */
  public ByteBuffer allocateKey(int length) {
    return ByteBuffer.allocate(1 + length).put(prefix);
  }

  /** Returns the range of all rows of this family. */
  public RowRange getRange() {
    return RowRange.ofPrefix(new byte[] {prefix});
  }
}

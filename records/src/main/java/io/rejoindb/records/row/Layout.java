package io.rejoindb.records.row;

/**
 * How a value is stored, whatever its type. The layout alone determines how a record is renamed,
 * deleted and moved with its slot. The order is part of the disk format.
 */
public enum Layout {
  /** The body of the record is the value. */
  BYTES,
  /** The body is a {@link ChunkedValue}. */
  CHUNKS,
  /** The body has the name and the value of each element. */
  PACKED_ELEMENTS,
  /** The body is a {@link CollectionHeader}. The element rows are in the order of a checksum. */
  HASHED_ELEMENTS,
  /** The body is a {@link CollectionHeader}. The element rows are in the order of their names. */
  ORDERED_ELEMENTS;

  public boolean hasElementRows() {
    return this == HASHED_ELEMENTS || this == ORDERED_ELEMENTS;
  }
}

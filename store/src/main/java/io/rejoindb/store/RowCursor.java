package io.rejoindb.store;

/** A position in a scan, which starts before the first row. */
public interface RowCursor extends AutoCloseable {
  /** Moves to the next row, and returns false if there is none. */
  boolean advance();

  RowKey getKey();

  byte[] getValue();

  /** Returns the length of the value, without a copy of it. */
  int getValueLength();

  /** Returns an array that starts with the first {@code length} bytes of the value. */
  byte[] getValuePrefix(int length);

  @Override
  void close();
}

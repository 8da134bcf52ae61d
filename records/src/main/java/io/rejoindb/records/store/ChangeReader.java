package io.rejoindb.records.store;

import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/** Iterates over encoded changes, without copying their values. */
final class ChangeReader {
  private final ByteBuffer changes;
  private RowChange change = RowChange.delete(new RowKey(new byte[0]));
  private int operandLength;

  ChangeReader(byte[] encoded, int offset) {
    changes = ByteBuffer.wrap(encoded).position(offset);
  }

  /** Moves to the next change, and returns false if there is none. */
  boolean advance() {
    if (!changes.hasRemaining()) {
      return false;
    }
    byte tag = changes.get();
    byte[] key = new byte[readLength()];
    changes.get(key);
    change = new RowChange(tag, new RowKey(key), null);
    operandLength = tag == EntryPayload.TAG_DELETE ? 0 : readLength();
    changes.position(changes.position() + operandLength);
    return true;
  }

  /** Returns the tag and key of the current change, without its operand. */
  RowChange getHeader() {
    return change;
  }

  /** Returns a view of the value of the current change, or null unless that is a put. */
  @Nullable ByteBuffer wrapValue() {
    return change.tag() == EntryPayload.TAG_PUT
        ? changes.slice(changes.position() - operandLength, operandLength)
        : null;
  }

  /** Returns the value of the current change, or the end of its range. */
  byte[] copyOperand() {
    byte[] operand = new byte[operandLength];
    changes.get(changes.position() - operandLength, operand);
    return operand;
  }

  private int readLength() {
    int length = 0;
    for (int shift = 0; ; shift += 7) {
      byte next = changes.get();
      length |= (next & 0x7f) << shift;
      if (next >= 0) {
        return length;
      }
    }
  }
}

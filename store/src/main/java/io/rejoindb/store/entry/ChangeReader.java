package io.rejoindb.store.entry;

import io.rejoindb.store.RowKey;
import io.rejoindb.store.Varints;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Iterates over encoded changes, and copies a key or value only on request. */
public final class ChangeReader {
  private final byte[] encoded;
  private final ByteBuffer changes;
  private byte tag;
  private int keyOffset;
  private int keyLength;
  private int operandLength;

  /** Null until {@link #getHeader} has copied the key of the current change. */
  private @Nullable RowChange header;

  public ChangeReader(byte[] encoded, int offset) {
    this.encoded = encoded;
    changes = ByteBuffer.wrap(encoded).position(offset);
  }

  /** Returns the keys of up to {@code maxCount} further changes, without moving. */
  public List<RowKey> peekKeys(int maxCount) {
    ChangeReader lookahead = new ChangeReader(encoded, changes.position());
    List<RowKey> keys = new ArrayList<>();
    while (keys.size() < maxCount && lookahead.advance()) {
      keys.add(lookahead.getHeader().key());
    }
    return keys;
  }

  /** Moves to the next change that the store applies, and returns false if there is none. */
  public boolean advance() {
    while (changes.hasRemaining() && changes.get(changes.position()) == EntryPayload.TAG_LOG_DATA) {
      int length = Varints.readInt(changes.position(changes.position() + 1));
      changes.position(changes.position() + length);
    }
    return advanceWithLogData();
  }

  boolean advanceWithLogData() {
    if (!changes.hasRemaining()) {
      return false;
    }
    tag = changes.get();
    header = null;
    keyLength = Varints.readInt(changes);
    keyOffset = changes.position();
    changes.position(keyOffset + keyLength);
    operandLength =
        tag == EntryPayload.TAG_DELETE || tag == EntryPayload.TAG_LOG_DATA
            ? 0
            : Varints.readInt(changes);
    changes.position(changes.position() + operandLength);
    return true;
  }

  /** Returns whether the current change deletes a range. */
  public boolean isRange() {
    return tag == EntryPayload.TAG_DELETE_RANGE;
  }

  /** Returns whether the current change has {@code key}, without a copy. */
  boolean hasKey(RowKey key) {
    return keyLength == key.bytes().length
        && Arrays.equals(encoded, keyOffset, keyOffset + keyLength, key.bytes(), 0, keyLength);
  }

  /** Returns the tag and key of the current change, without its operand. */
  public RowChange getHeader() {
    if (header == null) {
      byte[] key = Arrays.copyOfRange(encoded, keyOffset, keyOffset + keyLength);
      header = new RowChange(tag, new RowKey(key), null);
    }
    return header;
  }

  /** Returns a view of the value of the current change, or null unless that is a put. */
  public @Nullable ByteBuffer wrapValue() {
    return tag == EntryPayload.TAG_PUT
        ? changes.slice(changes.position() - operandLength, operandLength)
        : null;
  }

  /** Returns the value of the current change, or the end of its range. */
  public byte[] copyOperand() {
    byte[] operand = new byte[operandLength];
    changes.get(changes.position() - operandLength, operand);
    return operand;
  }
}

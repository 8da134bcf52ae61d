package io.rejoindb.testbed.history;

import io.rejoindb.testbed.history.Action.Get;
import io.rejoindb.testbed.history.Action.Page;
import io.rejoindb.testbed.history.Action.Put;
import io.rejoindb.testbed.history.Action.Transaction;
import java.nio.ByteBuffer;

/**
 * Encodes or decodes the operations of one block as zigzag varints. Keys, times and write ids are
 * stored as differences from the previous one in the block, so an instance serves a single block.
 */
final class OperationCodec {
  /** An upper bound on the encoded size of one operation. */
  static final int MAX_OPERATION_BYTES = 10 * (8 + Action.ROW_COUNT);

  private static final int PUT = 0;
  private static final int GET = 1;
  private static final int TRANSACTION = 2;
  private static final int PAGE = 3;
  private static final int ACTION_MASK = 0b11;
  private static final int READ_BACK_FLAG = 0b100;
  private static final int OUTCOME_SHIFT = 3;
  private static final Outcome[] OUTCOMES = Outcome.values();

  private final ByteBuffer block;
  private long previousKey;
  private long previousInvocationNanos;
  private long previousWriteId;

  OperationCodec(ByteBuffer block) {
    this.block = block;
  }

  void encode(Operation operation) {
    int tagPosition = block.position();
    block.put((byte) 0);
    putVarint(operation.key() - previousKey);
    putVarint(operation.invocationNanos() - previousInvocationNanos);
    putVarint(operation.completionNanos() - operation.invocationNanos());
    previousKey = operation.key();
    previousInvocationNanos = operation.invocationNanos();
    int tag =
        encodeAction(operation.action())
            | (operation.action().isReadBack() ? READ_BACK_FLAG : 0)
            | operation.outcome().ordinal() << OUTCOME_SHIFT;
    block.put(tagPosition, (byte) tag);
  }

  Operation decode() {
    int tag = Byte.toUnsignedInt(block.get());
    previousKey += getVarint();
    previousInvocationNanos += getVarint();
    long completionNanos = previousInvocationNanos + getVarint();
    return new Operation(
        previousKey,
        previousInvocationNanos,
        completionNanos,
        OUTCOMES[tag >>> OUTCOME_SHIFT],
        decodeAction(tag));
  }

  /** Writes the fields of {@code action} and returns its type code. */
  private int encodeAction(Action action) {
    return switch (action) {
      case Put put -> {
        putWriteId(put.writeId());
        yield PUT;
      }
      case Get get -> {
        putWriteId(get.writeId());
        yield GET;
      }
      case Transaction transaction -> {
        putWriteId(transaction.writeId());
        putVarint(transaction.expectedRevision());
        putVarint(transaction.putRows());
        putVarint(transaction.deletedRows());
        putVarint(transaction.revision());
        yield TRANSACTION;
      }
      case Page page -> {
        putVarint(page.revision());
        putVarint(page.version());
        putWriteId(page.writeId());
        putVarint(page.rowWriteIds().length);
        for (long writeId : page.rowWriteIds()) {
          putWriteId(writeId);
        }
        yield PAGE;
      }
    };
  }

  private Action decodeAction(int tag) {
    boolean isReadBack = (tag & READ_BACK_FLAG) != 0;
    return switch (tag & ACTION_MASK) {
      case PUT -> new Put(getWriteId());
      case GET -> new Get(getWriteId(), isReadBack);
      case TRANSACTION ->
          new Transaction(
              getWriteId(), getVarint(), (int) getVarint(), (int) getVarint(), getVarint());
      default -> new Page(getVarint(), getVarint(), getWriteId(), getRowWriteIds(), isReadBack);
    };
  }

  private long[] getRowWriteIds() {
    long rowCount = getVarint();
    if (rowCount < 0 || rowCount > Action.ROW_COUNT) {
      throw new IllegalArgumentException("page has rowCount=" + rowCount);
    }
    long[] writeIds = new long[(int) rowCount];
    for (int row = 0; row < writeIds.length; row++) {
      writeIds[row] = getWriteId();
    }
    return writeIds;
  }

  /** Zero encodes an absent value; non-negative differences are shifted up by one. */
  private void putWriteId(long writeId) {
    if (writeId == WriteIds.ABSENT) {
      putVarint(0);
      return;
    }
    long difference = writeId - previousWriteId;
    putVarint(difference < 0 ? difference : difference + 1);
    previousWriteId = writeId;
  }

  private long getWriteId() {
    long encoded = getVarint();
    if (encoded == 0) {
      return WriteIds.ABSENT;
    }
    previousWriteId += encoded < 0 ? encoded : encoded - 1;
    return previousWriteId;
  }

  private void putVarint(long value) {
    long remaining = (value << 1) ^ (value >> 63);
    while ((remaining & ~0x7fL) != 0) {
      block.put((byte) (remaining | 0x80));
      remaining >>>= 7;
    }
    block.put((byte) remaining);
  }

  private long getVarint() {
    long zigzag = 0;
    byte next;
    int shift = 0;
    do {
      next = block.get();
      zigzag |= (next & 0x7fL) << shift;
      shift += 7;
    } while (next < 0);
    return (zigzag >>> 1) ^ -(zigzag & 1);
  }
}

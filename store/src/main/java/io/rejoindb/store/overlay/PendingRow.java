package io.rejoindb.store.overlay;

import io.rejoindb.store.RowFamily;
import io.rejoindb.store.RowKey;
import io.rejoindb.store.entry.EntryPayload;
import io.rejoindb.store.entry.RowChange;
import org.jspecify.annotations.Nullable;

/** A change in a {@link RowOverlay}. */
final class PendingRow {
  static final long NO_TRANSACTION = Long.MAX_VALUE;

  static final int ROW_OVERHEAD_BYTES = 128;
  private static final RowChange DISCARDED = RowChange.delete(new RowKey(new byte[0]));

  RowChange change;
  final long ordinal;
  final long transactionNumber;
  private final int sizeBytes;

  /** The earlier change to the same row, kept for a rollback until the entry is sealed. */
  @Nullable PendingRow replaced;

  /** The number of the transaction that has the next change to the same row. */
  long replacingTransactionNumber = NO_TRANSACTION;

  private long copyingTransactionNumber = NO_TRANSACTION;
  private int copiedBytes;

  PendingRow(RowChange change, long ordinal, long transactionNumber) {
    this.change = change;
    this.ordinal = ordinal;
    this.transactionNumber = transactionNumber;
    sizeBytes = (change.isLogData() ? 0 : ROW_OVERHEAD_BYTES) + change.getEncodedSize();
  }

  /**
   * Returns whether the change is not in the result of its transaction, which has replaced it. A
   * record's deletion is part of the result even if its key is then created again.
   */
  boolean isIntermediate() {
    return replacingTransactionNumber == transactionNumber
        && !(change.tag() == EntryPayload.TAG_DELETE
            && change.key().bytes()[0] == RowFamily.RECORD.getPrefix());
  }

  /** Frees an intermediate change that no rollback can restore. */
  void discardChange() {
    change = DISCARDED;
    replaced = null;
  }

  /** See {@link RowOverlay#tryCountCopy}. */
  boolean tryCountCopy(long readerTransactionNumber, int length) {
    if (copyingTransactionNumber != readerTransactionNumber) {
      copyingTransactionNumber = readerTransactionNumber;
      copiedBytes = 0;
    }
    if (length > sizeBytes / 2 - copiedBytes) {
      return false;
    }
    copiedBytes += length;
    return true;
  }

  boolean isDiscarded() {
    return change.key().bytes().length == 0;
  }

  boolean isReplaced() {
    return replacingTransactionNumber != NO_TRANSACTION;
  }

  /** Annotations count only their bytes, so that they hardly lower a request's write limit. */
  long getSizeBytes() {
    return sizeBytes;
  }
}

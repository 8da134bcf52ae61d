package io.rejoindb.records.store;

/** A read that must not block needs a row that is not cached. Repeat it on a snapshot. */
public final class CacheMissException extends RuntimeException {
  private static final long serialVersionUID = 1L;

  private final boolean isRecordScan;

  CacheMissException(boolean isRecordScan) {
    super("the row is not cached", null, false, false);
    this.isRecordScan = isRecordScan;
  }

  /** Returns whether the read needs a scan of records, rather than one record or its fields. */
  public boolean isRecordScan() {
    return isRecordScan;
  }
}

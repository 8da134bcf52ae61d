package io.rejoindb.store;

import org.jspecify.annotations.Nullable;

/** A state of the rows that lasts until it is released, or until its store closes. */
public interface PinnedRows extends RowReader {
  /** Returns a lease under which the rows can be read, or null if the store has closed. */
  @Nullable StoreLease tryLease();

  void release();
}

package io.rejoindb.store.state;

import io.rejoindb.consensus.model.LogIndex;
import io.rejoindb.store.RowReader;

/** A reader that keeps its store open until it is closed. One thread at a time may use it. */
public interface RowView extends RowReader, AutoCloseable {
  /** Returns the index of the last entry that a snapshot has applied. */
  default LogIndex getAppliedIndex() {
    return AppliedStateRow.decodeState(getValue(AppliedStateRow.KEY)).position().index();
  }

  @Override
  void close();
}

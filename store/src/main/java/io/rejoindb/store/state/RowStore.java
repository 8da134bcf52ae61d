package io.rejoindb.store.state;

import io.rejoindb.consensus.model.LogIndex;
import io.rejoindb.store.RowReader;
import org.jspecify.annotations.Nullable;

/** The applied state, as the request path reads it. Any thread may call it. */
public interface RowStore {
  LogIndex getAppliedIndex();

  /** Turns the cache of hot rows on, until every call is matched by a {@link #releaseCache}. */
  void retainCache();

  void releaseCache();

  /**
   * Returns the present state as far as it is cached. Reads never block: they throw {@link
   * CacheMissException} instead.
   */
  RowReader getCachedRows();

  /**
   * Returns the rows that are in memory, or null if the store is closed. Each read sees the latest
   * state, or throws {@link CacheMissException} if that would take a disk read.
   */
  @Nullable RowView tryOpenResidentRows();

  /** Returns whether the store is closed, or waits for its views to close. */
  boolean isClosing();

  /** Returns the present state, or null if the store is closed. Reads may block on the disk. */
  @Nullable RowView tryOpenSnapshot();
}

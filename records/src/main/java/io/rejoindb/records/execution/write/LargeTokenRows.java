package io.rejoindb.records.execution.write;

import io.rejoindb.store.RowFamily;
import io.rejoindb.store.RowKey;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/**
 * The lengths of the large token rows that fetches have met. RocksDB loads a whole row to tell its
 * length, and under overload the repeats of refused requests would leave no time for anything else.
 * An outdated length only moves a request to a fork. Thread-safe.
 */
final class LargeTokenRows {
  private static final int MAX_ROW_COUNT = 1024;

  private final Map<RowKey, Integer> lengths = new ConcurrentHashMap<>();

  /** Returns 0 if the length is unknown. */
  int getLength(RowKey key) {
    return lengths.getOrDefault(key, 0);
  }

  /** Ignores the rows of other families, whose lengths change. */
  void recordLength(RowKey key, int length) {
    if (key.bytes()[0] == RowFamily.TOKEN.getPrefix()) {
      if (lengths.size() >= MAX_ROW_COUNT) {
        lengths.clear();
      }
      lengths.put(key, length);
    }
  }
}

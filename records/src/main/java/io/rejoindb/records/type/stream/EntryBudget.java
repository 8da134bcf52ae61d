package io.rejoindb.records.type.stream;

import java.util.ArrayList;
import java.util.List;

/** Ends the entries that a write returns of one stream, so that a token can store its reply. */
final class EntryBudget {
  private static final long MAX_BYTES = 8 << 20;
  private static final long MAX_ELEMENT_COUNT = 300_000;

  /** The entry, its id and the array of its fields. */
  private static final int ELEMENTS_PER_ENTRY = 3;

  /** An empty field name or value is stored as {@code 0:}. */
  private static final int MIN_WORD_BYTES = 2;

  private final StoredStream stream;
  private final long maxBytes;
  private final long maxElementCount;

  /** Entries are read for their elements only once an upper bound exceeds the limit. */
  private final List<StreamId> uncountedIds = new ArrayList<>();

  private long byteCount;
  private long elementCount;
  private long maxUncountedElementCount;

  /** The command returns entries of {@code streamCount} streams, which share the limits. */
  EntryBudget(StoredStream stream, int streamCount) {
    this.stream = stream;
    maxBytes = MAX_BYTES / streamCount;
    maxElementCount = Math.max(1, MAX_ELEMENT_COUNT / streamCount);
  }

  void addEntry(StreamId id) {
    long valueBytes = stream.elements.getValueLength(StreamSchema.toBytes(id.toString()));
    byteCount += valueBytes;
    maxUncountedElementCount += ELEMENTS_PER_ENTRY + valueBytes / MIN_WORD_BYTES;
    uncountedIds.add(id);
    if (elementCount + maxUncountedElementCount >= maxElementCount) {
      uncountedIds.forEach(each -> elementCount += ELEMENTS_PER_ENTRY + stream.countWords(each));
      uncountedIds.clear();
      maxUncountedElementCount = 0;
    }
  }

  boolean isExhausted() {
    return byteCount >= maxBytes || elementCount >= maxElementCount;
  }
}

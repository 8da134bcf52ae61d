package io.rejoindb.store.entry;

import io.rejoindb.consensus.model.LogIndex;
import io.rejoindb.store.RowFamily;
import io.rejoindb.store.RowKey;
import io.rejoindb.store.RowRange;
import java.util.ArrayDeque;
import org.jspecify.annotations.Nullable;

/**
 * The log ranges in which large values were staged since the store was opened. A change feed needs
 * all entries of such a range to decode the last. Thread-safe.
 */
public final class StagingSpans {
  /** The row that exists during a staging. Each change of it ends the previous staging. */
  public static final RowKey ROW_KEY = RowKey.of(RowFamily.CHUNK.allocateKey(0));

  private record Span(LogIndex firstIndex, LogIndex lastIndex) {}

  private final ArrayDeque<Span> closedSpans = new ArrayDeque<>();
  private @Nullable LogIndex openSpanStart;

  public StagingSpans() {}

  /** Records the {@code changes} of the entries from {@code firstIndex} to {@code lastIndex}. */
  public void recordChanges(ChangeReader changes, LogIndex firstIndex, LogIndex lastIndex) {
    while (changes.advance()) {
      if (changes.isRange()
          ? new RowRange(changes.getHeader().key(), new RowKey(changes.copyOperand()))
              .contains(ROW_KEY)
          : changes.hasKey(ROW_KEY)) {
        replaceOpenSpan(
            lastIndex, changes.getHeader().tag() == EntryPayload.TAG_PUT ? firstIndex : null);
      }
    }
  }

  /**
   * Returns the start of the span that contains {@code index}, or else {@code index}. Removes the
   * spans that end before it.
   */
  public synchronized LogIndex advanceTo(LogIndex index) {
    while (!closedSpans.isEmpty() && index.isAfter(closedSpans.getFirst().lastIndex)) {
      closedSpans.removeFirst();
    }
    LogIndex start = closedSpans.isEmpty() ? openSpanStart : closedSpans.getFirst().firstIndex;
    return start == null ? index : index.min(start);
  }

  private synchronized void replaceOpenSpan(LogIndex lastIndex, @Nullable LogIndex nextStart) {
    if (openSpanStart != null) {
      closedSpans.add(new Span(openSpanStart, lastIndex));
    }
    openSpanStart = nextStart;
  }
}

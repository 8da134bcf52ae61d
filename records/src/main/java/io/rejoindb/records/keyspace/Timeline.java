package io.rejoindb.records.keyspace;

import io.rejoindb.store.MetadataRow;
import io.rejoindb.store.RowKey;
import io.rejoindb.store.RowReader;
import io.rejoindb.store.overlay.RowOverlay;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/**
 * The marks of a group's entries. A group that was restored from earlier copies of its volumes
 * continues with another writer, so it never has the marks of the entries that it has lost.
 *
 * @param earlierEnds the last mark of each recent writer before that of {@code last}, oldest first
 */
public record Timeline(List<EntryMark> earlierEnds, EntryMark last) {
  /** Bounds the row, which each writer's first entry rewrites, to 16 KiB. */
  public static final int MAX_EARLIER_WRITER_COUNT = 1024;

  private static final RowKey EARLIER_ENDS_ROW = MetadataRow.TIMELINE.createKey();

  public static Timeline read(RowReader rows) {
    byte[] row = rows.getValue(EARLIER_ENDS_ROW);
    List<EntryMark> ends = new ArrayList<>();
    for (ByteBuffer source = ByteBuffer.wrap(row == null ? new byte[0] : row);
        source.hasRemaining(); ) {
      ends.add(new EntryMark(source.getLong(), source.getLong()));
    }
    return new Timeline(List.copyOf(ends), readLastMark(rows));
  }

  public static EntryMark readLastMark(RowReader rows) {
    return KeyspaceMetadata.read(rows).mark;
  }

  /** Returns whether the entry of {@code mark} is known to be in this timeline. */
  public boolean contains(EntryMark mark) {
    if (!mark.isPresent() || mark.number() > last.number()) {
      return !mark.isPresent();
    }
    EntryMark end =
        earlierEnds.stream()
            .filter(each -> each.number() >= mark.number())
            .findFirst()
            .orElse(last);
    return end.writerId() == mark.writerId();
  }

  /** Returns whether {@code mark} may be from a writer that this timeline no longer lists. */
  public boolean isTooOld(EntryMark mark) {
    return earlierEnds.size() == MAX_EARLIER_WRITER_COUNT
        && mark.number() < earlierEnds.getFirst().number()
        && !contains(mark);
  }

  /** Returns the timeline after an entry of {@code writerId}, whose rows are in {@code overlay}. */
  Timeline addEntry(long writerId, RowOverlay overlay) {
    List<EntryMark> ends = earlierEnds;
    if (last.isPresent() && last.writerId() != writerId) {
      ends =
          Stream.concat(earlierEnds.stream(), Stream.of(last))
              .skip(earlierEnds.size() == MAX_EARLIER_WRITER_COUNT ? 1 : 0)
              .toList();
      ByteBuffer row = ByteBuffer.allocate(2 * Long.BYTES * ends.size());
      ends.forEach(end -> row.putLong(end.writerId()).putLong(end.number()));
      overlay.putRow(EARLIER_ENDS_ROW, row.array());
    }
    return new Timeline(ends, new EntryMark(writerId, last.number() + 1));
  }
}

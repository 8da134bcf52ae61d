package io.rejoindb.records.keyspace;

import io.rejoindb.consensus.model.GroupFormat;
import io.rejoindb.store.MetadataRow;
import io.rejoindb.store.RowKey;
import io.rejoindb.store.RowReader;
import io.rejoindb.store.overlay.RowOverlay;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The marks of a group's entries. A group that was restored from earlier copies of its volumes
 * continues with another writer, so it never has the marks of the entries that it has lost.
 *
 * @param earlierEnds the last mark of each writer before that of {@code last}, oldest first
 */
public record Timeline(List<EntryMark> earlierEnds, EntryMark last) {
  /**
   * Bounds the row, which each writer's first entry rewrites, to 16 KiB. A full row becomes a page.
   * Before group format 7, it forgets its oldest writer instead.
   */
  public static final int MAX_EARLIER_WRITER_COUNT = 1024;

  private static final RowKey EARLIER_ENDS_ROW = MetadataRow.TIMELINE.createKey();

  public static Timeline read(RowReader rows) {
    List<EntryMark> ends = new ArrayList<>();
    byte[] page;
    for (int index = 0; (page = rows.getValue(createPageKey(index))) != null; index++) {
      ends.addAll(decodeMarks(page));
    }
    ends.addAll(decodeMarks(rows.getValue(EARLIER_ENDS_ROW)));
    return new Timeline(List.copyOf(ends), readLastMark(rows));
  }

  /** Like {@link #read}, but without the pages if {@code mark} is later than all their marks. */
  public static Timeline readSince(RowReader rows, EntryMark mark) {
    List<EntryMark> ends = decodeMarks(rows.getValue(EARLIER_ENDS_ROW));
    return ends.isEmpty() || ends.getFirst().number() <= mark.number()
        ? new Timeline(ends, readLastMark(rows))
        : read(rows);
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
    return earlierEnds.size() >= MAX_EARLIER_WRITER_COUNT
        && mark.number() < earlierEnds.getFirst().number()
        && !contains(mark);
  }

  /** Returns the timeline after an entry of {@code writerId}, whose rows are in {@code overlay}. */
  Timeline addEntry(long writerId, RowOverlay overlay, GroupFormat format) {
    EntryMark next = new EntryMark(writerId, last.number() + 1);
    if (!last.isPresent() || last.writerId() == writerId) {
      return new Timeline(earlierEnds, next);
    }
    List<EntryMark> ends = new ArrayList<>(earlierEnds);
    if (ends.size() == MAX_EARLIER_WRITER_COUNT && !format.isAtLeast(GroupFormat.V7)) {
      ends.removeFirst();
    }
    int rowIndex = ends.size() / MAX_EARLIER_WRITER_COUNT;
    int rowStart = rowIndex * MAX_EARLIER_WRITER_COUNT;
    if (rowIndex > 0 && rowStart == ends.size()) {
      overlay.putRow(
          createPageKey(rowIndex - 1),
          encodeMarks(ends.subList(rowStart - MAX_EARLIER_WRITER_COUNT, rowStart)));
    }
    ends.add(last);
    overlay.putRow(EARLIER_ENDS_ROW, encodeMarks(ends.subList(rowStart, ends.size())));
    return new Timeline(List.copyOf(ends), next);
  }

  private static RowKey createPageKey(int index) {
    return RowKey.of(MetadataRow.TIMELINE_PAGE.allocateKey().putInt(index));
  }

  private static byte[] encodeMarks(List<EntryMark> marks) {
    ByteBuffer row = ByteBuffer.allocate(2 * Long.BYTES * marks.size());
    marks.forEach(mark -> row.putLong(mark.writerId()).putLong(mark.number()));
    return row.array();
  }

  private static List<EntryMark> decodeMarks(byte @Nullable [] row) {
    List<EntryMark> marks = new ArrayList<>();
    for (ByteBuffer source = ByteBuffer.wrap(row == null ? new byte[0] : row);
        source.hasRemaining(); ) {
      marks.add(new EntryMark(source.getLong(), source.getLong()));
    }
    return marks;
  }
}

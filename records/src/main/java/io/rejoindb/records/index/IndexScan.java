package io.rejoindb.records.index;

import static java.util.Objects.requireNonNull;

import io.rejoindb.records.row.IndexKeys;
import io.rejoindb.resp.search.IndexDefinition;
import io.rejoindb.resp.search.IndexField;
import io.rejoindb.resp.search.SearchQuery;
import io.rejoindb.resp.search.SearchRequest;
import io.rejoindb.store.ConcatenatedCursor;
import io.rejoindb.store.RowCursor;
import io.rejoindb.store.RowKey;
import io.rejoindb.store.RowRange;
import io.rejoindb.store.RowReader;
import io.rejoindb.store.ScanOrder;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One way to find the matches of a query: a scan of the rows of one of its conditions, or of all
 * rows of one field.
 *
 * @param condition null to scan the whole field
 * @param isOrdered whether the matches are found in the order of the reply
 */
record IndexScan(
    int fieldIndex, SearchQuery.@Nullable Condition condition, boolean isOrdered, ScanOrder order) {
  /** Returns the scans that may be the cheapest for {@code query}. */
  static List<IndexScan> listCandidates(
      IndexDefinition definition, SearchRequest request, SearchQuery query) {
    int sortFieldIndex = query.sortFieldIndex();
    ScanOrder sortOrder = request.isDescending() ? ScanOrder.DESCENDING : ScanOrder.ASCENDING;
    List<IndexScan> scans = new ArrayList<>();
    for (SearchQuery.Condition condition : query.conditions()) {
      boolean isTag =
          definition.getFields().get(condition.fieldIndex()).type() == IndexField.Type.TAG;
      // A record is sorted by its lowest tag, which need not be the one that matches.
      boolean isOrdered =
          isTag
              ? sortFieldIndex == SearchQuery.UNSORTED && condition.ranges().size() == 1
              : sortFieldIndex == condition.fieldIndex();
      scans.add(new IndexScan(condition.fieldIndex(), condition, isOrdered, sortOrder));
    }
    if (sortFieldIndex != SearchQuery.UNSORTED
        && !request.isCounted()
        && scans.stream().noneMatch(IndexScan::isOrdered)) {
      scans.add(new IndexScan(sortFieldIndex, null, true, sortOrder));
    }
    return scans.isEmpty()
        ? List.of(new IndexScan(findNumericField(definition), null, false, sortOrder))
        : scans;
  }

  /** Returns the index of a field with one row for each record, or 0. */
  private static int findNumericField(IndexDefinition definition) {
    return Math.max(
        0,
        definition.getFields().stream()
            .map(IndexField::type)
            .toList()
            .indexOf(IndexField.Type.NUMERIC));
  }

  RowCursor openCursor(RowReader rows, IndexKeys index) {
    if (condition != null) {
      List<RowRange> ranges =
          condition.ranges().stream()
              .map(range -> index.getValueRange(fieldIndex, range.start(), range.end()))
              .toList();
      return new ConcatenatedCursor(rows, ranges, order);
    }
    // The records without a value are last in either order.
    List<RowRange> ranges =
        List.of(index.getFieldRange(fieldIndex, true), index.getFieldRange(fieldIndex, false));
    return new ConcatenatedCursor(
        rows, order == ScanOrder.ASCENDING ? ranges : ranges.reversed(), order);
  }

  /** Of the rows of a record that this scan passes, returns true for exactly one. */
  boolean isRepresentative(RowKey rowKey, IndexedValues indexed) {
    List<byte[]> values = indexed.values().get(fieldIndex);
    return values.size() <= 1
        || IndexKeys.isRowOf(
            rowKey,
            condition == null ? values.getFirst() : requireNonNull(condition.findMatch(values)));
  }
}

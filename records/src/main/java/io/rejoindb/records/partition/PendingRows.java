package io.rejoindb.records.partition;

import io.rejoindb.records.lookup.LookupRows;
import io.rejoindb.store.RowKey;
import java.nio.LongBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;

/** Creates the rows of records on demand, since an existing field may have any number of tags. */
final class PendingRows {
  private final long indexId;
  private final Queue<RecordTerms> records = new ArrayDeque<>();

  @SuppressWarnings("ArrayRecordComponent") // Records of this type are never compared.
  private record RecordTerms(byte[] key, LongBuffer terms) {}

  PendingRows(long indexId) {
    this.indexId = indexId;
  }

  void addRecord(byte[] key, long[] terms) {
    records.add(new RecordTerms(key, LongBuffer.wrap(terms)));
  }

  List<RowKey> takeRows(int maxCount) {
    List<RowKey> rows = new ArrayList<>();
    while (rows.size() < maxCount && !records.isEmpty()) {
      RecordTerms first = records.element();
      if (first.terms.hasRemaining()) {
        rows.add(LookupRows.createRow(indexId, first.terms.get(), first.key));
      } else {
        records.remove();
      }
    }
    return rows;
  }
}

package io.rejoindb.records;

import static org.assertj.core.api.Assertions.assertThat;

import io.rejoindb.consensus.model.GroupFormat;
import io.rejoindb.records.index.IndexSearch;
import io.rejoindb.records.index.IndexUpdater;
import io.rejoindb.records.keyspace.KeyspaceReader;
import io.rejoindb.records.keyspace.ReadTime;
import io.rejoindb.resp.HashSlots;
import io.rejoindb.resp.search.IndexCatalog;
import io.rejoindb.resp.search.IndexDefinition;
import io.rejoindb.resp.search.SearchException;
import io.rejoindb.resp.search.SearchRequest;
import io.rejoindb.store.RowCursor;
import io.rejoindb.store.RowKey;
import io.rejoindb.store.RowRange;
import io.rejoindb.store.RowReader;
import io.rejoindb.store.ScanOrder;
import io.rejoindb.store.state.RowView;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Queries of an index with 3 million rows of the tag "common" and 1.5 million of "rare". */
class LargeIndexSearchTest {
  private static final int REPEAT_COUNT = 1_500_000;
  private static final IndexDefinition DEFINITION =
      IndexDefinition.parse(7, List.of(TestConnection.splitWords("i SCHEMA tag TAG")));

  /** Repeats each row of a scan {@code REPEAT_COUNT} times, instead of storing so many records. */
  private record RepeatingReader(RowReader rows) implements RowReader {
    @Override
    public byte @Nullable [] getValue(RowKey key) {
      return rows.getValue(key);
    }

    @Override
    public RowCursor openCursor(RowRange range, ScanOrder order) {
      RowCursor cursor = rows.openCursor(range, order);
      return new RowCursor() {
        private long rowCount;

        @Override
        public boolean advance() {
          return rowCount++ % REPEAT_COUNT != 0 || cursor.advance();
        }

        @Override
        public RowKey getKey() {
          return cursor.getKey();
        }

        @Override
        public byte[] getValue() {
          return cursor.getValue();
        }

        @Override
        public int getValueLength() {
          return cursor.getValueLength();
        }

        @Override
        public byte[] getValuePrefix(int length) {
          return cursor.getValuePrefix(length);
        }

        @Override
        public void close() {
          cursor.close();
        }
      };
    }
  }

  @Test
  void querySucceedsIfItsFirstConditionIsTheMostSelective() {
    assertQueryHasNoMatch("@tag:{rare}@tag:{common}@tag:{common}");
  }

  @Test
  @ExpectedToFail(
      value = "No scan ends within the rows of the selection, which then takes the first",
      withExceptions = SearchException.class)
  void querySucceedsIfItsLastConditionIsTheMostSelective() {
    assertQueryHasNoMatch("@tag:{common}@tag:{common}@tag:{rare}");
  }

  private static void assertQueryHasNoMatch(String query) {
    MemoryGroup group = new MemoryGroup(GroupFormat.LATEST);
    group.keyspace.getRecords().addListener(new IndexUpdater());
    group.keyspace.mergeIndexCatalog(new IndexCatalog(1, 0, List.of(DEFINITION)));
    group.commitEntry();
    List.of("HSET a tag common", "HSET b tag common", "HSET c tag rare").forEach(group::call);
    BitSet slots = new BitSet();
    slots.set(0, HashSlots.SLOT_COUNT);

    try (RowView rows = group.openSnapshot()) {
      IndexSearch search =
          new IndexSearch(
              new KeyspaceReader(new RepeatingReader(rows), new ReadTime(() -> null)),
              DEFINITION,
              SearchRequest.parse(List.of(TestConnection.splitWords("i " + query))));
      search.searchSlots(slots);

      assertThat(TestConnection.format(search.createPage())).isEqualTo("[0]");
    }
  }
}

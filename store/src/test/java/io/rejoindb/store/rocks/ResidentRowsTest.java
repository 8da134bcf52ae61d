package io.rejoindb.store.rocks;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.rejoindb.consensus.model.LogIndex;
import io.rejoindb.store.CacheMissException;
import io.rejoindb.store.RowCursor;
import io.rejoindb.store.RowFamily;
import io.rejoindb.store.RowKey;
import io.rejoindb.store.RowRange;
import io.rejoindb.store.RowReader;
import io.rejoindb.store.ScanOrder;
import io.rejoindb.store.entry.RowChange;
import io.rejoindb.store.memory.MemoryRowStore;
import io.rejoindb.store.state.RowView;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.Function;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** A read that may not use the disk must give the right result or a miss, never "no such row". */
class ResidentRowsTest extends RocksStoreFixture {
  private static final RowRange ALL_ROWS = RowFamily.RECORD.getRange();

  @Test
  void flushedRowIsAMissUntilItsBlockHasBeenRead() throws Exception {
    RowKey key = createKey(1);
    applyChanges(List.of(RowChange.put(key, new byte[] {7})));
    try (RowView resident = store.tryOpenResidentRows();
        RowView snapshot = store.tryOpenSnapshot()) {
      assertThat(resident.getValue(key)).containsExactly(7);
      flushMemtable();
      assertThatThrownBy(() -> resident.getValue(key)).isInstanceOf(CacheMissException.class);
      assertThatThrownBy(() -> readRows(resident, ALL_ROWS, ScanOrder.ASCENDING))
          .isInstanceOf(CacheMissException.class);
      assertThat(snapshot.getValue(key)).containsExactly(7);
      assertThat(resident.getValue(key)).containsExactly(7);
    }
  }

  @Test
  void everyHitEqualsTheRowsOfAMemoryStore() throws Exception {
    Random random = new Random(1);
    MemoryRowStore model = new MemoryRowStore(Map.of(), LogIndex.ZERO, () -> false);
    int hitCount = 0;
    int missCount = 0;
    for (int round = 0; round < 10; round++) {
      flushMemtable();
      model.applyEntry(applyChanges(Stream.generate(() -> drawChange(random)).limit(500).toList()));
      try (RowView resident = store.tryOpenResidentRows();
          RowView snapshot = store.tryOpenSnapshot()) {
        for (int count = 0; count < 1000; count++) {
          Function<RowReader, Object> read = drawRead(random);
          Object expected = read.apply(model.tryOpenSnapshot());
          try {
            assertThat(read.apply(resident)).isEqualTo(expected);
            hitCount++;
          } catch (CacheMissException _) {
            assertThat(read.apply(snapshot)).isEqualTo(expected);
            missCount++;
          }
        }
      }
    }
    assertThat(Math.min(hitCount, missCount)).isGreaterThan(1000);
  }

  private static RowChange drawChange(Random random) {
    int id = random.nextInt(3000);
    int choice = random.nextInt(100);
    if (choice < 20) {
      return choice == 0
          ? RowChange.deleteRange(new RowRange(createKey(id), createKey(id + 20)))
          : RowChange.delete(createKey(id));
    }
    byte[] value = new byte[choice < 25 ? 20_000 : choice < 30 ? 0 : 1000];
    random.nextBytes(value);
    return RowChange.put(createKey(id), value);
  }

  private static Function<RowReader, Object> drawRead(Random random) {
    int id = random.nextInt(3000);
    ScanOrder order = random.nextBoolean() ? ScanOrder.ASCENDING : ScanOrder.DESCENDING;
    return random.nextBoolean()
        ? rows -> Arrays.hashCode(rows.getValue(createKey(id)))
        : rows -> readRows(rows, new RowRange(createKey(id), createKey(id + 10)), order);
  }

  private static List<String> readRows(RowReader reader, RowRange range, ScanOrder order) {
    List<String> rows = new ArrayList<>();
    try (RowCursor cursor = reader.openCursor(range, order)) {
      while (cursor.advance()) {
        rows.add(cursor.getKey() + " " + Arrays.hashCode(cursor.getValue()));
      }
    }
    return rows;
  }
}

package io.rejoindb.store.rocks;

import static org.assertj.core.api.Assertions.assertThat;

import io.rejoindb.store.entry.RowChange;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class MemoryPlanTest extends RocksStoreFixture {
  @Test
  void dividesTwoGibAsDocumented() {
    MemoryPlan plan = MemoryPlan.divideMemory(2048L << 20, 512 << 20);

    assertThat(plan.memtableBytes() >> 20).isEqualTo(328);
    assertThat(plan.blockCacheBytes() >> 20).isEqualTo(109);
    assertThat(plan.rowCacheBytes() >> 20).isEqualTo(656);
  }

  @Test
  void memtablesOfAHotStoreStayWithinTheirShare() throws Exception {
    long shareBytes = MemoryPlan.OFFLINE.memtableBytes();
    var mibOfChanges =
        IntStream.range(0, 128)
            .mapToObj(id -> RowChange.put(createKey(id), new byte[8 << 10]))
            .toList();

    for (long writtenBytes = 0; writtenBytes < 3 * shareBytes; writtenBytes += 1 << 20) {
      applyChanges(mibOfChanges);

      // RocksDB allocates a memtable in eighths, and may start a ninth.
      assertThat(database.getLongProperty("rocksdb.cur-size-all-mem-tables"))
          .isLessThan(shareBytes * 5 / 4);
    }
  }
}

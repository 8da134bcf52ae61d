package io.rejoindb.records.keyspace;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import io.rejoindb.records.row.RowKeys;
import io.rejoindb.store.RowCursor;
import io.rejoindb.store.RowFamily;
import io.rejoindb.store.RowKey;
import io.rejoindb.store.RowRange;
import io.rejoindb.store.ScanOrder;
import io.rejoindb.store.memory.SortedRows;
import io.rejoindb.store.overlay.RowOverlay;
import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.List;
import java.util.TreeMap;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Scans of pending rows in many slots. */
class RowOverlayTest {
  private static final int SLOT_COUNT = 10_000;

  private final RowOverlay overlay = new RowOverlay(new SortedRows(new TreeMap<>()));

  @BeforeEach
  void putRows() {
    for (int slot = 0; slot < SLOT_COUNT; slot++) {
      overlay.putRow(createKey(slot, 1), new byte[0]);
      overlay.putRow(createKey(slot, 2), new byte[0]);
    }
  }

  @Test
  void scanFollowsTheOrderOfKeysAcrossSlots() {
    RowRange range = new RowRange(createKey(SLOT_COUNT - 2, 2), createKey(SLOT_COUNT + 5, 2));
    List<RowKey> expectedKeys =
        new ArrayList<>(
            List.of(range.start(), createKey(SLOT_COUNT - 1, 1), createKey(SLOT_COUNT - 1, 2)));
    assertThat(scanKeys(range, ScanOrder.ASCENDING, 10)).isEqualTo(expectedKeys);
    expectedKeys.add(createKey(SLOT_COUNT + 5, 1));
    overlay.putRow(expectedKeys.getLast(), new byte[0]);
    assertThat(scanKeys(range, ScanOrder.DESCENDING, 10)).isEqualTo(expectedKeys.reversed());
  }

  @Test
  void shortScansDoNotCopyThePendingRows() {
    ThreadMXBean threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    long startBytes = threads.getCurrentThreadAllocatedBytes();
    for (int count = 0; count < 300; count++) {
      assertThat(scanKeys(RowFamily.RECORD.getRange(), ScanOrder.ASCENDING, 1).size()).isOne();
    }
    // One copy of the rows takes 800 kB.
    assertThat(threads.getCurrentThreadAllocatedBytes() - startBytes).isLessThan(50 << 20);
  }

  private List<RowKey> scanKeys(RowRange range, ScanOrder order, int maxCount) {
    List<RowKey> keys = new ArrayList<>();
    try (RowCursor rows = overlay.openCursor(range, order)) {
      while (keys.size() < maxCount && rows.advance()) {
        keys.add(rows.getKey());
      }
    }
    return keys;
  }

  private static RowKey createKey(int slot, int suffix) {
    return RowKeys.forRecord(slot, new byte[] {(byte) suffix});
  }
}

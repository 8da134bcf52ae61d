package io.rejoindb.records;

import static org.assertj.core.api.Assertions.assertThat;

import io.rejoindb.config.SlotSet;
import io.rejoindb.consensus.model.GroupFormat;
import io.rejoindb.records.keyspace.ChunkedValue;
import io.rejoindb.records.keyspace.SlotSizes;
import io.rejoindb.resp.HashSlots;
import org.junit.jupiter.api.Test;

class SlotSizesTest {
  private static final int FIRST_SLOT = HashSlots.computeSlot(new byte[] {'a'});
  private static final int SECOND_SLOT = HashSlots.computeSlot(new byte[] {'b'});

  private final MemoryGroup group = new MemoryGroup(GroupFormat.LATEST);

  @Test
  void countsFewKeysExactlyAndIncludesTheirChunks() {
    String largeValue = "x".repeat(4 * ChunkedValue.CHUNK_BYTES);
    group.call("SET {a}string " + largeValue);
    group.call("HSET {a}hash field " + largeValue);

    SlotSizes sizes = measureSlots();

    assertThat(sizes.getKeyCount(FIRST_SLOT)).isEqualTo(2);
    assertThat(sizes.getSizeBytes(FIRST_SLOT) - 2L * largeValue.length()).isBetween(0L, 500L);
    assertThat(sizes.getSizeBytes(SECOND_SLOT)).isZero();
  }

  @Test
  void extrapolatesBeyondTheSample() {
    for (int index = 0; index < 400; index++) {
      group.call("SET {%s}%d %s".formatted(index < 100 ? "a" : "b", index, "x".repeat(1000)));
    }

    SlotSizes sizes = measureSlots();

    assertThat(sizes.getKeyCount(FIRST_SLOT)).isEqualTo(100);
    assertThat(sizes.getKeyCount(SECOND_SLOT)).isEqualTo(300);
    assertThat(sizes.getSizeBytes(SECOND_SLOT)).isBetween(300_000L, 315_000L);
  }

  private SlotSizes measureSlots() {
    return SlotSizes.measureSlots(
        group.openSnapshot(), SlotSet.ALL, range -> 700L * group.getRows(range).size(), 0);
  }
}

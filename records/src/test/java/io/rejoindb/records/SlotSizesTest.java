package io.rejoindb.records;

import static org.assertj.core.api.Assertions.assertThat;

import io.rejoindb.config.SlotSet;
import io.rejoindb.consensus.model.GroupFormat;
import io.rejoindb.records.keyspace.SlotSizes;
import io.rejoindb.records.row.ChunkedValue;
import io.rejoindb.resp.HashSlots;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

class SlotSizesTest {
  private static final int FIRST_SLOT = HashSlots.computeSlot(new byte[] {'a'});
  private static final int SECOND_SLOT = HashSlots.computeSlot(new byte[] {'b'});

  private final MemoryGroup group = new MemoryGroup(GroupFormat.LATEST);

  @Test
  void countsFewKeysExactlyAndIncludesTheirChunks() {
    String largeValue = "x".repeat(4 * ChunkedValue.CHUNK_BYTES);
    group.call("SET {a}string " + largeValue);
    group.call("HSET {a}hash field " + largeValue);

    SlotSizes sizes = measureSlots(0);

    assertThat(sizes.getKeyCount(FIRST_SLOT)).isEqualTo(2);
    assertThat(sizes.getSizeBytes(FIRST_SLOT) - 2L * largeValue.length()).isBetween(0L, 500L);
    assertThat(sizes.getSizeBytes(SECOND_SLOT)).isZero();
  }

  @Test
  void extrapolatesBeyondTheSample() {
    for (int index = 0; index < 400; index++) {
      group.call("SET {%s}%d %s".formatted(index < 100 ? "a" : "b", index, "x".repeat(1000)));
    }

    SlotSizes sizes = measureSlots(0);

    assertThat(sizes.getKeyCount(FIRST_SLOT)).isEqualTo(100);
    assertThat(sizes.getKeyCount(SECOND_SLOT)).isEqualTo(300);
    assertThat(sizes.getSizeBytes(SECOND_SLOT)).isBetween(300_000L, 315_000L);
  }

  /** The values are in the record's row, in a blob file, and in chunks. */
  @ParameterizedTest
  @ValueSource(ints = {15_000, 30_000, 1 << 20})
  void largeFirstValuesDoNotInflateTheirSlots(int largeValueBytes) {
    assertSizesWithLargeFirstValues(largeValueBytes, SlotSizes.SAMPLE_BYTES);
  }

  @Test
  void largeFirstValuesDoNotInflateSlotsThatExceedTheRefinedSample() {
    assertSizesWithLargeFirstValues(1 << 20, 32 << 10);
  }

  @Test
  void largeValueAtTheEndOfASampleDoesNotInflateItsSlot() {
    for (int index = 0; index < 1000; index++) {
      group.call("SET {a}%03d %s".formatted(index, "x".repeat(index == 12 ? 1 << 20 : 100)));
    }

    assertThat(measureSlots(0).getSizeBytes(FIRST_SLOT)).isLessThan(2L << 20);
  }

  @Test
  void largeHashAtTheEndOfASampleDoesNotInflateItsSlot() {
    for (int index = 0; index < 1000; index++) {
      group.call(
          index == 12
              ? "HSET {a}012 field " + "x".repeat(1 << 20)
              : "SET {a}%03d %s".formatted(index, "x".repeat(100)));
    }

    assertThat(measureSlots(0).getSizeBytes(FIRST_SLOT)).isLessThan(2L << 20);
  }

  @ParameterizedTest
  @CsvSource({"1000, 1", "50, 20"})
  void hashesOfManyFieldsCountByTheirShareOfTheFieldRows(int interval, int hashCount) {
    String fields =
        IntStream.range(0, 1000)
            .mapToObj(index -> " f" + index + " " + "x".repeat(1000))
            .collect(Collectors.joining());
    for (int index = 0; index < 1000; index++) {
      group.call(
          index % interval == 12
              ? "HSET {a}%03d".formatted(index) + fields
              : "SET {a}%03d %s".formatted(index, "x".repeat(100)));
    }

    assertThat(measureSlots(0).getSizeBytes(FIRST_SLOT))
        .isBetween(hashCount * 1_000_000L, hashCount * 1_300_000L);
  }

  @Test
  @ExpectedToFail(
      value = "Only one outlier of a sample is omitted",
      withExceptions = AssertionError.class)
  void twoLargeValuesAtTheEndOfASampleDoNotInflateTheirSlot() {
    for (int index = 0; index < 1000; index++) {
      group.call(
          "SET {a}%03d %s"
              .formatted(index, "x".repeat(index == 11 || index == 12 ? 1 << 20 : 100)));
    }

    assertThat(measureSlots(0).getSizeBytes(FIRST_SLOT)).isLessThan(3L << 20);
  }

  @Test
  void commonLargeValuesCountAlthoughTheSampleHasOnlyOne() {
    int largeValueBytes = 256 << 10;
    for (int index = 0; index < 1000; index++) {
      group.call(
          "SET {a}%03d %s".formatted(index, "x".repeat(index % 50 == 12 ? largeValueBytes : 100)));
    }
    long blobBytes = 20L * largeValueBytes;

    assertThat(measureSlots(0, blobBytes).getSizeBytes(FIRST_SLOT) - blobBytes)
        .isBetween(0L, 200_000L);
  }

  private void assertSizesWithLargeFirstValues(int largeValueBytes, int refinementBytes) {
    for (String tag : List.of("a", "b")) {
      for (int index = 0; index < 1000; index++) {
        group.call("SET {%s}order:%d %s".formatted(tag, index, "x".repeat(100)));
      }
    }
    group.call("SET {a}image " + "x".repeat(largeValueBytes));
    group.call("HSET {b}image field " + "x".repeat(largeValueBytes));

    SlotSizes sizes = measureSlots(refinementBytes);

    for (int slot : List.of(FIRST_SLOT, SECOND_SLOT)) {
      assertThat(sizes.getSizeBytes(slot) - largeValueBytes).isBetween(100_000L, 200_000L);
    }
  }

  private SlotSizes measureSlots(int refinementBytes) {
    return measureSlots(refinementBytes, 0);
  }

  private SlotSizes measureSlots(int refinementBytes, long blobBytes) {
    return SlotSizes.measureSlots(
        group.openSnapshot(),
        SlotSet.ALL,
        range -> 700L * group.getRows(range).size(),
        blobBytes,
        refinementBytes);
  }
}

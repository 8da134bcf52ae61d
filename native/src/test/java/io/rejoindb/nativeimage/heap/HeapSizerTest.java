package io.rejoindb.nativeimage.heap;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;

class HeapSizerTest {
  private static final long SECOND_NANOS = 1_000_000_000;

  private final HeapSizer sizer = new HeapSizer();
  private long nowNanos;

  @ParameterizedTest
  @CsvSource({"2, 256, 4", "128, 256, 32", "4096, 256, 128", "4096, 64, 64", "4096, 0, 4"})
  void edenHoldsAQuarterSecondOfAllocationsWithinItsLimits(
      long mibPerSecond, long limitMib, long expectedMib) {
    fillEdenRepeatedly(mibPerSecond, limitMib);

    assertThat(sizer.getEdenBytes()).isEqualTo(expectedMib << 20);
    assertThat(sizer.isCompleteCollectionDue()).isFalse();
  }

  @Test
  void freesBothGenerationsOnceAfterABurst() {
    fillEdenRepeatedly(4096, 256);
    assertThat(sizer.hasBecomeQuiet(nowNanos + SECOND_NANOS)).isFalse();
    assertThat(sizer.hasBecomeQuiet(nowNanos + 6 * SECOND_NANOS)).isTrue();

    sizer.recordYoungCollection(nowNanos + 6 * SECOND_NANOS, 0, 256 << 20);

    assertThat(sizer.getEdenBytes()).isEqualTo(HeapSizer.MIN_EDEN_BYTES);
    assertThat(sizer.isCompleteCollectionDue()).isTrue();
    assertThat(sizer.hasBecomeQuiet(nowNanos + 60 * SECOND_NANOS)).isFalse();
  }

  @ParameterizedTest
  @CsvSource({"2, 10, false", "2, 11, true", "100, 150, false", "100, 151, true"})
  void collectsTheOldGenerationOnceItHasGrown(long liveMib, long oldMib, boolean isExpected) {
    sizer.recordCompleteCollection(liveMib << 20);

    sizer.recordYoungCollection(SECOND_NANOS, oldMib << 20, 256 << 20);

    assertThat(sizer.isCompleteCollectionDue()).isEqualTo(isExpected);
  }

  @ParameterizedTest
  @CsvSource({"256, 224, false", "256, 225, true", "64, 64, false", "64, 65, true"})
  void oldGenerationOfABusyProcessMayGrowFurther(long limitMib, long oldMib, boolean isExpected) {
    fillEdenRepeatedly(128, limitMib);

    sizer.recordYoungCollection(nowNanos + SECOND_NANOS, oldMib << 20, limitMib << 20);

    assertThat(sizer.isCompleteCollectionDue()).isEqualTo(isExpected);
  }

  @ParameterizedTest
  @CsvSource({
    "2, 10, 1000, 0",
    "4096, 10, 1000, 256",
    "4096, 110, 1000, 156",
    "4096, 300, 1000, 0",
    "4096, 10, 300, 44"
  })
  void keepsFreeMemoryOnlyForTheGrowthOfABusyOldGenerationWithinTheHeap(
      long mibPerSecond, long oldMib, long freeMib, long expectedMib) {
    fillEdenRepeatedly(mibPerSecond, 256);
    sizer.recordCompleteCollection(10 << 20);

    assertThat(sizer.computeSpareBytes(oldMib << 20, freeMib << 20)).isEqualTo(expectedMib << 20);
  }

  /** Copying the largest eden takes about as long as a standby waits for its leader. */
  @Test
  @ExpectedToFail(
      value = "Eden follows the allocation rate alone",
      withExceptions = AssertionError.class)
  void edenStaysSmallWhileAllOfItSurvives() {
    long oldBytes = 0;
    for (int count = 0; count < 5; count++) {
      nowNanos += SECOND_NANOS / 100;
      oldBytes += sizer.getEdenBytes();
      sizer.recordYoungCollection(nowNanos, oldBytes, 256 << 20);
    }

    assertThat(sizer.getEdenBytes()).isLessThan(HeapSizer.MAX_EDEN_BYTES / 2);
  }

  @ParameterizedTest
  @CsvSource({
    "20, 50, false, 103",
    "100, 112, false, 44",
    "100, 126, false, 30",
    "100, 151, true, 16",
    "200, 220, false, 16",
    "200, 251, false, 4"
  })
  void collectsTheOldGenerationWhileTheHeapHasRoomForItsCopy(
      long liveMib, long oldMib, boolean isExpected, long expectedEdenMib) {
    fillEdenRepeatedly(4096, 256);
    sizer.recordCompleteCollection(liveMib << 20);

    sizer.recordYoungCollection(nowNanos + 1, oldMib << 20, 256 << 20);
    sizer.reserveRoomForCopies(oldMib << 20, 256 << 20);

    assertThat(sizer.isCompleteCollectionDue()).isEqualTo(isExpected);
    assertThat(sizer.getEdenBytes()).isEqualTo(expectedEdenMib << 20);
  }

  private void fillEdenRepeatedly(long mibPerSecond, long limitMib) {
    for (int count = 0; count < 10; count++) {
      nowNanos += SECOND_NANOS * sizer.getEdenBytes() / (mibPerSecond << 20);
      sizer.recordYoungCollection(nowNanos, 0, limitMib << 20);
    }
  }
}

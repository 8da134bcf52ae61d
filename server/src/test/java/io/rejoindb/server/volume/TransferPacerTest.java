package io.rejoindb.server.volume;

import static org.assertj.core.api.Assertions.assertThat;

import io.rejoindb.transfer.TransferPacer;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

class TransferPacerTest {
  private final AtomicLong syncCount = new AtomicLong(1000);
  private final AtomicLong slowSyncCount = new AtomicLong(100);
  private final TransferPacer pacer = new TransferPacer(syncCount::get, slowSyncCount::get);

  @Test
  void syncsThatAreAsSlowAsBeforeCauseNoPause() {
    assertThat(runWindows(5, 10)).containsOnly(0L);
  }

  @Test
  void thePauseGrowsWithAdditionalSlowSyncsIsBoundedAndDecays() {
    assertThat(runWindows(6, 20)).containsExactly(250L, 500L, 1000L, 2000L, 4000L, 4000L);
    assertThat(runWindows(3, 0)).containsExactly(2000L, 1000L, 500L);
  }

  /** Returns the pause in microseconds after each window of 100 syncs. */
  private List<Long> runWindows(int windowCount, int slowSyncsPerWindow) {
    List<Long> pauses = new ArrayList<>();
    for (int window = 0; window < windowCount; window++) {
      syncCount.addAndGet(100);
      slowSyncCount.addAndGet(slowSyncsPerWindow);
      long pauseNanos = 0;
      for (int chunk = 0; chunk < TransferPacer.CHUNKS_PER_WINDOW; chunk++) {
        pauseNanos = pacer.computeNextPauseNanos();
      }
      pauses.add(pauseNanos / 1000);
    }
    return pauses;
  }
}

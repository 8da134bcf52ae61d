package io.rejoindb.server.volume;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class TransferPacerTest {
  @Test
  void thePauseGrowsWithSlowSyncsIsBoundedAndDecays() {
    AtomicLong slowSyncCount = new AtomicLong(5);
    TransferPacer pacer = new TransferPacer(slowSyncCount::get);
    assertThat(pacer.computeNextPauseNanos()).isZero();
    List<Long> pauses = new ArrayList<>();
    for (int i = 0; i < 8; i++) {
      slowSyncCount.incrementAndGet();
      pauses.add(pacer.computeNextPauseNanos() / 1_000_000);
    }
    assertThat(pauses).containsExactly(1L, 2L, 4L, 8L, 16L, 32L, 32L, 32L);
    assertThat(LongStream.generate(pacer::computeNextPauseNanos).limit(300).min()).hasValue(0);
  }
}

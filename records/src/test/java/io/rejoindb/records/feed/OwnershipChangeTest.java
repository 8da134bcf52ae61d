package io.rejoindb.records.feed;

import static org.assertj.core.api.Assertions.assertThat;

import io.rejoindb.config.ClusterLayout;
import io.rejoindb.config.SlotEpoch;
import io.rejoindb.config.SlotOwnership;
import io.rejoindb.config.SlotRange;
import io.rejoindb.config.SlotSet;
import io.rejoindb.consensus.model.GroupId;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.time.Duration;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class OwnershipChangeTest {
  /** A batch has several such entries, and the Java client waits 5 s for it. */
  @Test
  void comparesScatteredSlotsInLinearTime() {
    SlotSet evenSlots =
        new SlotSet(
            IntStream.range(0, ClusterLayout.SLOT_COUNT / 2)
                .mapToObj(index -> new SlotRange(2 * index, 2 * index))
                .toList());
    SlotOwnership ownership =
        SlotOwnership.createInitial(SlotSet.ALL.ranges())
            .assignSlots(evenSlots, SlotEpoch.fromLong(1), new GroupId(1));
    ThreadMXBean threads = ManagementFactory.getThreadMXBean();
    long startNanos = threads.getCurrentThreadCpuTime();

    for (int count = 0; count < 10; count++) {
      OwnershipChange change = OwnershipChange.compare(evenSlots, 0, ownership);

      assertThat(OwnershipChange.collectSlots(change.released())).isEqualTo(evenSlots);
      assertThat(OwnershipChange.collectSlots(change.acquired()))
          .isEqualTo(SlotSet.ALL.subtract(evenSlots));
    }

    assertThat(Duration.ofNanos(threads.getCurrentThreadCpuTime() - startNanos))
        .isLessThan(Duration.ofSeconds(3));
  }
}

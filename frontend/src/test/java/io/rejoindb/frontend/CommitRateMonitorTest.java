package io.rejoindb.frontend;

import static org.assertj.core.api.Assertions.assertThat;

import io.rejoindb.connection.loop.ConnectionLoops;
import io.rejoindb.consensus.model.LogIndex;
import io.rejoindb.consensus.model.LogPosition;
import io.rejoindb.consensus.model.Term;
import io.rejoindb.consensus.model.Watermark;
import io.rejoindb.transport.Channels;
import java.util.Optional;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class CommitRateMonitorTest {
  private static final String WORKER_NAME = "commit-rate-worker";

  private final ConnectionLoops loops =
      new ConnectionLoops(
          Channels.createEventLoop("core"), 1, _ -> Channels.createEventLoop(WORKER_NAME));
  private final CommitRateMonitor monitor = new CommitRateMonitor(loops);
  private long commitIndex;

  @AfterEach
  void stopLoops() {
    loops.stopWorkerLoops();
    loops.getCoreLoop().getEventLoop().shutdownGracefully();
  }

  @Test
  void choosesWorkerLoopsWhileTheLogGrowsFast() {
    commitEntries(0, 3_000, 3_000, 700);
    assertThat(loops.chooseLoop(1)).isNotEqualTo(loops.getCoreLoop());

    commitEntries(150);
    assertThat(loops.chooseLoop(1)).isEqualTo(loops.getCoreLoop());
  }

  @Test
  void startsNoThreadOnAFollowerOfAHotGroup() {
    commitEntries(0, 3_000, 3_000);

    assertThat(Thread.getAllStackTraces().keySet())
        .extracting(Thread::getName)
        .doesNotContain(WORKER_NAME);
  }

  @Test
  void keepsTheCoreLoopWhenAReplicaCatchesUp() {
    commitEntries(0, 50_000);

    assertThat(loops.chooseLoop(1)).isEqualTo(loops.getCoreLoop());
  }

  private void commitEntries(int... entryCountPerSecond) {
    for (int entryCount : entryCountPerSecond) {
      commitIndex += entryCount;
      LogPosition position = new LogPosition(new Term(1), new LogIndex(commitIndex));
      monitor.recordSample(Optional.of(new Watermark(FakeReplica.HISTORY.id(), 0, position)));
    }
  }
}

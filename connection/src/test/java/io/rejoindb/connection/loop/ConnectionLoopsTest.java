package io.rejoindb.connection.loop;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.embedded.EmbeddedChannel;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class ConnectionLoopsTest {
  private final EmbeddedChannel channel = new EmbeddedChannel();
  private final ConnectionLoops loops = new ConnectionLoops(channel.eventLoop(), 1);

  @Test
  void returnsToTheCoreLoopTwoSecondsAfterHeavyLoad() {
    channel.freezeTime();
    loops.recordWork(loops.getCoreLoop(), 10_000, System.nanoTime());
    runLoad(3_000, 3_000, 3_000, 3_000);
    assertThat(loops.chooseLoop(1)).isNotEqualTo(loops.getCoreLoop());

    runLoad(775, 775);
    assertThat(loops.chooseLoop(1)).isEqualTo(loops.getCoreLoop());
  }

  @Test
  void bulkConnectionsShareNoLoopWithOthersAtAnyLoad() {
    assertThat(loops.chooseBulkLoop(1)).isNotEqualTo(loops.chooseLoop(1));
    loops.recordWork(loops.getCoreLoop(), 10_000, System.nanoTime());
    assertThat(loops.chooseBulkLoop(1)).isNotIn(loops.chooseLoop(1), loops.getCoreLoop());
  }

  @Test
  void newConnectionsStartOnABulkLoopOnlyUnderLoad() {
    assertThat(loops.chooseFirstLoop(1)).isEqualTo(loops.getCoreLoop());
    loops.recordWork(loops.getCoreLoop(), 10_000, System.nanoTime());
    assertThat(loops.chooseFirstLoop(1)).isEqualTo(loops.chooseBulkLoop(1));
  }

  @Test
  void connectionIsBulkUntilTenSecondsAfterItsLastLargePass() {
    BulkDetector detector = new BulkDetector(false, 0, () -> false);
    detector.finishPass(1 << 20, TimeUnit.SECONDS.toNanos(60));
    detector.finishPass(100, TimeUnit.SECONDS.toNanos(69));
    assertThat(detector.isBulk()).isTrue();
    detector.finishPass(100, TimeUnit.SECONDS.toNanos(70));
    assertThat(detector.isBulk()).isFalse();
  }

  @Test
  void largeRepliesAreBulkOnlyFromOneMibInASecond() {
    BulkDetector detector = new BulkDetector(false, 0, () -> false);
    for (int second = 0; second < 10; second++) {
      detector.finishPass(500_000, TimeUnit.SECONDS.toNanos(second));
      assertThat(detector.isBulk()).isFalse();
    }

    for (int pass = 0; pass < 16; pass++) {
      detector.finishPass(64 << 10, TimeUnit.SECONDS.toNanos(10) + pass);
    }
    assertThat(detector.isBulk()).isTrue();
  }

  @Test
  void largeInputIsBulkAtOnce() {
    BulkDetector detector = new BulkDetector(false, 0, () -> false);
    detector.recordBytes(64 << 10);
    assertThat(detector.isBulk()).isTrue();
  }

  @Test
  void backlogOnASaturatedMachineIsNotBulk() {
    BulkDetector detector = new BulkDetector(false, 0, () -> true);
    detector.finishPass(500_000, 1);
    assertThat(detector.isBulk()).isFalse();
    detector.finishPass(1 << 20, 2);
    assertThat(detector.isBulk()).isTrue();
  }

  @Test
  void newConnectionWithoutALargePassIsBulkForOneSecond() {
    BulkDetector detector = new BulkDetector(true, 0, () -> false);

    detector.finishPass(100, TimeUnit.MILLISECONDS.toNanos(999));
    assertThat(detector.isBulk()).isTrue();

    detector.finishPass(100, TimeUnit.SECONDS.toNanos(1));
    assertThat(detector.isBulk()).isFalse();
  }

  @Test
  void busyConnectionsSpreadOverTheLoopsWhateverTheirIds() {
    ConnectionLoops twoLoops = new ConnectionLoops(channel.eventLoop(), 2);
    ConnectionLoop coreLoop = twoLoops.getCoreLoop();
    twoLoops.recordWork(coreLoop, 10_000, System.nanoTime());
    LoopSelector first =
        new LoopSelector(twoLoops, 2, new BulkDetector(false, 0, () -> false), () -> true);
    LoopSelector second =
        new LoopSelector(twoLoops, 4, new BulkDetector(false, 0, () -> false), () -> true);

    first.recordCommands(1);
    second.recordCommands(1);
    assertThat(first.findMoveTarget(coreLoop)).isEqualTo(second.findMoveTarget(coreLoop));

    first.recordCommands(10_000);
    second.recordCommands(10_000);
    assertThat(first.findMoveTarget(coreLoop)).isNotEqualTo(second.findMoveTarget(coreLoop));
  }

  private void runLoad(int... requestCountPerSecond) {
    for (int requestCount : requestCountPerSecond) {
      loops.recordWork(loops.chooseLoop(1), requestCount, System.nanoTime());
      channel.advanceTimeBy(1, TimeUnit.SECONDS);
      channel.runScheduledPendingTasks();
    }
  }
}

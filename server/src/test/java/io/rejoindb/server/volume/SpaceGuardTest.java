package io.rejoindb.server.volume;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.rejoindb.consensus.model.MemberName;
import io.rejoindb.platform.disk.LocalDisk;
import io.rejoindb.records.moves.MoveReply.FreeSpace;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SpaceGuardTest {
  @ParameterizedTest
  @CsvSource({"160, 0, 40", "160, 50, 70", "1024, 300, 428", "20000, 7000, 512"})
  void reserveCoversACompactionOfASmallStore(long volumeMib, long storeMib, long expectedMib) {
    assertThat(SpaceGuard.computeReserveBytes(volumeMib << 20, storeMib << 20))
        .isEqualTo(expectedMib << 20);
  }

  /** The volume of a member of an earlier release has the size 0. */
  @ParameterizedTest
  @CsvSource({"1, 1, 0, true", "1, 1, 160, true", "1, 1000, 0, false", "100, 100, 160, false"})
  void refusesGrowthIfTheMembersWithSpaceAreNoMajority(
      long firstMib, long secondMib, long volumeMib, boolean isRefused, @TempDir Path directory)
      throws Exception {
    List<FreeSpace> followerSpace =
        List.of(
            new FreeSpace(new MemberName("orders-0-1"), firstMib << 20, volumeMib << 20),
            new FreeSpace(new MemberName("orders-0-2"), secondMib << 20, volumeMib << 20));
    BlockingQueue<Runnable> checks = new LinkedBlockingQueue<>();
    SpaceGuard guard =
        new SpaceGuard(
            3,
            checks::add,
            () -> true,
            () -> 0,
            () -> CompletableFuture.completedFuture(followerSpace));
    try (LocalDisk disk = LocalDisk.lock(directory)) {
      assumeTrue(disk.getAvailableBytes() > 2L << 30, "the leader needs 2 GiB of free space");
      guard.attachVolume(disk);

      checks.take().run();

      assertThat(guard.findShortage() != null).isEqualTo(isRefused);
    }
  }
}

package io.rejoindb.server.lifecycle;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import java.io.IOException;
import java.time.Duration;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A member that has left its store closed after two read errors, in a group with a leader. */
class ReadErrorRepairTest {
  private record StubVolume(boolean hasStore, boolean isFetchingImage, boolean isFetchingLaterImage)
      implements Member.OpenVolume {
    @Override
    public void setDataAside() {}

    @Override
    public void close() {}
  }

  private static final StubVolume IDLE = new StubVolume(false, false, false);
  private static final StubVolume FETCHING = new StubVolume(false, true, true);
  private static final StubVolume FETCHING_STALE = new StubVolume(false, true, false);
  private static final StubVolume REPAIRED = new StubVolume(true, false, false);

  private final ReadErrorRepair repair = new ReadErrorRepair();
  private boolean arePeersHealthy = true;

  @BeforeEach
  void startRepair() throws IOException {
    while (repair.shouldOpenStore()) {
      repair.recordError("EIO", /* hasStore= */ true, /* hasLeader= */ true);
    }
    repair.restartTimeout(0);
  }

  @Test
  void fullDiskEndsTheProcess() {
    assertThatIOException()
        .isThrownBy(() -> checkProgress(IDLE, /* isDiskFull= */ true, 1))
        .withMessageContaining("no free space");
  }

  @Test
  void leaderWithoutALaterImageDoesNotRestartTheTimeout() throws IOException {
    checkProgress(IDLE, /* isDiskFull= */ false, 9);

    assertThatIOException()
        .isThrownBy(() -> checkProgress(IDLE, /* isDiskFull= */ false, 11))
        .withMessageContaining("no later snapshot");
  }

  @Test
  void transferOfALaterImageMayExceedTheTimeout() throws IOException {
    checkProgress(FETCHING, /* isDiskFull= */ false, 60);
    checkProgress(IDLE, /* isDiskFull= */ false, 69);
    checkProgress(REPAIRED, /* isDiskFull= */ true, 80);

    assertThat(repair.shouldOpenStore()).isTrue();
  }

  @Test
  void transferOfAStaleImageMayExceedTheTimeoutOnlyWhileAllOtherMembersVote() throws IOException {
    checkProgress(FETCHING_STALE, /* isDiskFull= */ false, 60);
    arePeersHealthy = false;

    assertThatIOException()
        .isThrownBy(() -> checkProgress(FETCHING_STALE, /* isDiskFull= */ false, 71));
  }

  private void checkProgress(StubVolume volume, boolean isDiskFull, int elapsedSeconds)
      throws IOException {
    repair.checkProgress(
        volume,
        isDiskFull,
        /* hasLeader= */ true,
        () -> arePeersHealthy,
        Duration.ofSeconds(elapsedSeconds).toNanos());
  }
}

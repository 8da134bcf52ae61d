package io.rejoindb.server.volume;

import static org.assertj.core.api.Assertions.assertThat;

import io.rejoindb.consensus.model.LogPosition;
import io.rejoindb.platform.disk.CorruptDataException;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** The passes read no file, since the scrubber pauses for 49 times as long as a read takes. */
class VolumeScrubberTest implements StorageListener {
  private final CompletableFuture<Throwable> reportedFailure = new CompletableFuture<>();

  @Test
  void reportsAFailureRightAfterAPassWithinThreeIntervals() {
    IOException failure = new IOException("the file is unreadable");
    CompletableFuture<Boolean> firstPass = new CompletableFuture<>();
    StorageSupervisor supervisor = new StorageSupervisor(Runnable::run, this);
    VolumeScrubber scrubber =
        new VolumeScrubber(
            supervisor,
            _ -> {
              if (!firstPass.complete(true)) {
                throw failure;
              }
            });

    scrubber.start(Duration.ofSeconds(1), () -> true);

    try {
      assertThat(firstPass).succeedsWithin(Duration.ofSeconds(3));
      assertThat(reportedFailure).succeedsWithin(Duration.ofSeconds(3)).isSameAs(failure);
    } finally {
      supervisor.stop();
      scrubber.close();
    }
  }

  @Override
  public void onLogCompacted(LogPosition base) {}

  @Override
  public void onDiskFullChanged(@Nullable String reason) {}

  @Override
  public void onCorruption(CorruptDataException corruption) {
    reportedFailure.complete(corruption);
  }

  @Override
  public void onFailure(Throwable failure) {
    reportedFailure.complete(failure);
  }
}

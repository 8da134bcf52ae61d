package io.rejoindb.server.volume;

import io.rejoindb.consensus.model.LogIndex;
import io.rejoindb.platform.concurrent.PooledExecutor;
import io.rejoindb.platform.disk.DiskFullException;
import io.rejoindb.storage.Volume;
import io.rejoindb.storage.image.ImageUnavailableException;
import java.io.IOException;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/**
 * Reads a volume's files for {@code verify} and {@code force-recover}, in the background.
 * Thread-safe.
 */
public final class VolumeVerifier {
  private final Volume volume;
  private final StorageSupervisor supervisor;
  private final PooledExecutor executor = new PooledExecutor("volume-verifier", 1);
  private LogIndex latestMarkerIndex = LogIndex.ZERO;
  private CompletableFuture<Boolean> latestResult = CompletableFuture.completedFuture(false);

  VolumeVerifier(Volume volume, StorageSupervisor supervisor) {
    this.volume = volume;
    this.supervisor = supervisor;
  }

  /**
   * Starts a verification, unless one has started since the marker at {@code markerIndex} was
   * applied. The result is whether all files were read and are intact. Corruption also stops the
   * storage, as in any other read.
   */
  public synchronized CompletableFuture<Boolean> verifyFiles(LogIndex markerIndex) {
    if (markerIndex.isAfter(latestMarkerIndex)) {
      latestMarkerIndex = markerIndex;
      latestResult =
          supervisor.isStopped()
              ? CompletableFuture.completedFuture(false)
              : CompletableFuture.supplyAsync(
                  () -> readFiles(() -> volume.getVerifier().verifyFiles(supervisor::isStopped)),
                  executor);
    }
    return latestResult;
  }

  /**
   * Starts {@link io.rejoindb.storage.FileVerifier#verifyForRecovery}. {@code onFinished} runs on
   * the core's thread.
   */
  void startVerification(boolean requiresStore, Consumer<Boolean> onFinished) {
    executor.execute(() -> {
      boolean isComplete =
          readFiles(
              () -> volume.getVerifier().verifyForRecovery(requiresStore, supervisor::isStopped));
      supervisor.deliver(() -> onFinished.accept(isComplete));
    });
  }

  /** Waits for the file that is being read. The storage has stopped. */
  void close() {
    executor.close();
  }

  private boolean readFiles(StorageSupervisor.Operation verification) {
    try {
      if (!supervisor.isStopped()) {
        verification.run();
      }
    } catch (DiskFullException | ImageUnavailableException _) {
      return false;
    } catch (IOException | RuntimeException | Error failure) {
      supervisor.fail(failure);
    }
    return !supervisor.isStopped();
  }
}

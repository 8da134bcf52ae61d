package io.rejoindb.simulation.host;

import static io.rejoindb.simulation.kernel.EventLoop.MILLISECOND;
import static java.util.Objects.requireNonNull;

import io.rejoindb.consensus.model.Peer;
import io.rejoindb.consensus.port.FetchResult;
import io.rejoindb.consensus.port.StagedImage;
import io.rejoindb.platform.disk.DiskFullException;
import io.rejoindb.storage.ImageImport;
import io.rejoindb.storage.Volume;
import io.rejoindb.storage.image.ImageUnavailableException;
import java.io.IOException;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Stages a peer's image chunk by chunk, so that faults can fall between any two chunks. */
final class ImageTransfer {
  private static final long MAX_FAILURE_DELAY = 500 * MILLISECOND;

  private final Cluster cluster;
  private final CoreHost receiver;
  private final RequestQueue queue;
  private final Volume volume;
  private final Consumer<FetchResult> onFetched;
  private @Nullable RemoteImage source;
  private @Nullable ImageImport staging;
  private boolean cancelled;

  ImageTransfer(
      Cluster cluster,
      CoreHost receiver,
      RequestQueue queue,
      Volume volume,
      Consumer<FetchResult> onFetched) {
    this.cluster = cluster;
    this.receiver = receiver;
    this.queue = queue;
    this.volume = volume;
    this.onFetched = onFetched;
  }

  void start(Peer peer, boolean includeLog) {
    submitStep(() -> {
      source = RemoteImage.export(cluster, receiver, peer, includeLog);
      staging = volume.getInstaller().beginImport(source);
      long delay = receiver.getProcess().getImageDelay();
      if (delay > 0) {
        receiver.getProcess().schedule(delay, () -> submitStep(this::copyNext));
      } else {
        submitStep(this::copyNext);
      }
    });
  }

  void cancel() {
    cancelled = true;
    if (source != null) {
      source.close();
      source = null;
    }
  }

  private void copyNext() throws IOException {
    ImageImport current = requireNonNull(staging);
    if (current.copyNext()) {
      submitStep(this::copyNext);
    } else {
      StagedImage image = current.finish();
      current.close();
      cancel();
      receiver.deliver(_ -> onFetched.accept(image));
    }
  }

  private void submitStep(DiskAction step) {
    queue.submit(() -> {
      try {
        if (!cancelled) {
          step.run();
        }
      } catch (DiskFullException full) {
        reportFailure(
            full, volume.getInstaller().abandonImport(requireNonNull(source).getManifest()));
      } catch (ImageUnavailableException failure) {
        reportFailure(failure, new FetchResult.Failed());
      }
    });
  }

  private void reportFailure(IOException failure, FetchResult result) {
    cancel();
    cluster.getEnvironment().counters().increment(RarePath.IMAGE_FETCH_FAILED);
    receiver.recordDecision(() -> "image fetch fails: " + failure.getMessage());
    long delay = cluster.getEnvironment().random().drawLogUniform(MILLISECOND, MAX_FAILURE_DELAY);
    receiver.getProcess().schedule(delay, () -> receiver.deliver(_ -> onFetched.accept(result)));
  }
}

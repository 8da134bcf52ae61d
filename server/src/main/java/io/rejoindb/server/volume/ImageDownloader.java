package io.rejoindb.server.volume;

import static java.util.Objects.requireNonNull;

import io.netty.channel.Channel;
import io.rejoindb.consensus.model.LogPosition;
import io.rejoindb.consensus.model.LogSummary;
import io.rejoindb.consensus.model.Peer;
import io.rejoindb.consensus.port.FetchResult;
import io.rejoindb.consensus.port.StagedImage;
import io.rejoindb.platform.concurrent.PooledExecutor;
import io.rejoindb.platform.disk.DiskFullException;
import io.rejoindb.storage.ImageImport;
import io.rejoindb.storage.Volume;
import io.rejoindb.storage.image.ImageSource;
import io.rejoindb.storage.image.ImageUnavailableException;
import io.rejoindb.transfer.FrameConnection;
import io.rejoindb.transfer.RemoteImage;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Fetches and stages images on one background thread. The core's thread calls it. */
final class ImageDownloader implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(ImageDownloader.class);
  private static final int CONNECT_ATTEMPT_COUNT = 5;
  private static final Duration RETRY_INTERVAL = Duration.ofMillis(200);
  private static final Duration MAX_RESUME_WAIT = Duration.ofSeconds(30);
  private static final Duration LATER_SNAPSHOT_TIMEOUT = Duration.ofSeconds(2);
  private static final Executor CONNECT_RETRY_DELAY =
      CompletableFuture.delayedExecutor(RETRY_INTERVAL.toMillis(), TimeUnit.MILLISECONDS);

  private final Volume volume;
  private final StorageSupervisor supervisor;
  private final ImageConnector connector;
  private final PooledExecutor executor = new PooledExecutor("image-fetcher", 1);
  private volatile @Nullable Fetch current;
  private volatile @Nullable TransferProgress progress;

  /**
   * Whether a failed or discarded fetch, or an earlier process, may have left files to resume from.
   */
  private boolean mayHaveAbandonedImage = true;

  /** When the first snapshot arrived that was not after the log's end. Confined to the executor. */
  private @Nullable Long firstStaleSnapshotNanos;

  ImageDownloader(Volume volume, StorageSupervisor supervisor, ImageConnector connector) {
    this.volume = volume;
    this.supervisor = supervisor;
    this.connector = connector;
  }

  @Nullable TransferProgress getProgress() {
    return progress;
  }

  void fetchImage(Peer source, boolean includeLog, Consumer<FetchResult> onFetched) {
    cancelFetch();
    Fetch fetch = new Fetch(source, includeLog, connect(source, CONNECT_ATTEMPT_COUNT));
    current = fetch;
    mayHaveAbandonedImage = false;
    executor.execute(() ->
        supervisor.run(() -> {
          FetchResult result = fetch.run();
          supervisor.deliver(() -> completeFetch(fetch, result, onFetched));
        }));
  }

  /** Cancels the fetch. What it has copied stays for now, so that the next fetch can resume. */
  void discardImage() {
    cancelFetch();
    mayHaveAbandonedImage = true;
  }

  /**
   * Frees the space of an unused image, once the replica has gone on without it or the disk is
   * full.
   */
  void discardAbandonedImage() {
    if (mayHaveAbandonedImage) {
      mayHaveAbandonedImage = false;
      executor.execute(() -> supervisor.run(volume.getInstaller()::discardImage));
    }
  }

  /**
   * Holds back later fetches and discards, which would otherwise touch the image being installed.
   */
  void suspendUntil(CompletableFuture<Void> installed) {
    executor.execute(() -> supervisor.run(installed::join));
  }

  @Override
  public void close() {
    cancelFetch();
    executor.close();
  }

  /** A process that has just started may get an offer before it is connected to the source. */
  private CompletableFuture<Channel> connect(Peer source, int attemptCount) {
    CompletableFuture<Channel> channel = connector.connect(source, false);
    return attemptCount == 1
        ? channel
        : channel.exceptionallyComposeAsync(
            _ -> connect(source, attemptCount - 1), CONNECT_RETRY_DELAY);
  }

  private void completeFetch(Fetch fetch, FetchResult result, Consumer<FetchResult> onFetched) {
    if (!fetch.isCancelled()) {
      mayHaveAbandonedImage = !(result instanceof StagedImage);
      onFetched.accept(result);
    }
  }

  /**
   * A member without a store fetches a snapshot while its readmission commits, and cannot install
   * one that its log contains. If no commit follows, the core must still get such a snapshot, since
   * it then asks for the source's log.
   */
  private boolean shouldAwaitLaterSnapshot(LogPosition snapshotPosition) {
    LogSummary log = volume.getLogSummary();
    if (log.hasStore() || snapshotPosition.isAfter(log.lastPosition())) {
      return false;
    }
    long nowNanos = System.nanoTime();
    if (firstStaleSnapshotNanos == null) {
      firstStaleSnapshotNanos = nowNanos;
    }
    return nowNanos - firstStaleSnapshotNanos < LATER_SNAPSHOT_TIMEOUT.toNanos();
  }

  private void cancelFetch() {
    Fetch fetch = current;
    if (fetch != null) {
      fetch.cancel();
    }
  }

  private final class Fetch {
    private final Peer source;
    private final boolean includeLog;
    private final CompletableFuture<Void> cancellation = new CompletableFuture<>();
    private final long startNanos = System.nanoTime();
    private CompletableFuture<FrameConnection> connection;
    private @Nullable RemoteImage lastImage;
    private long maxCompletedBytes;
    private long resumeDeadlineNanos = startNanos;

    Fetch(Peer source, boolean includeLog, CompletableFuture<Channel> channel) {
      this.source = source;
      this.includeLog = includeLog;
      this.connection = attachConnection(channel);
    }

    void cancel() {
      cancellation.complete(null);
    }

    boolean isCancelled() {
      return cancellation.isDone();
    }

    /** A failure of the peer, the connection or for lack of space ends only this fetch. */
    FetchResult run() throws IOException {
      progress = new TransferProgress(source.name(), 0, 0, LogPosition.ZERO);
      try {
        return stageWithRetries();
      } catch (DiskFullException _) {
        FetchResult.NoSpace shortage =
            volume.getInstaller().abandonImport(requireNonNull(lastImage).getManifest());
        supervisor.setImageShortage(shortage);
        return shortage;
      } catch (ImageUnavailableException failure) {
        if (!isCancelled()) {
          LOGGER.warn("Cannot fetch an image from {}: {}", source, failure.getMessage());
        }
        return new FetchResult.Failed();
      } finally {
        progress = null;
      }
    }

    /** Another member has other files, so only the same member can resume the transfer. */
    private StagedImage stageWithRetries() throws IOException {
      while (true) {
        try {
          return stageImage();
        } catch (ImageUnavailableException failure) {
          if (!isResumable()) {
            throw failure;
          }
          LockSupport.parkNanos(RETRY_INTERVAL.toNanos());
          connection =
              attachConnection(connector.connect(source, true))
                  .orTimeout(getRemainingResumeTime().toNanos(), TimeUnit.NANOSECONDS);
        }
      }
    }

    private Duration getRemainingResumeTime() {
      return Duration.ofNanos(Math.max(0, resumeDeadlineNanos - System.nanoTime()));
    }

    /** A log is chosen by the report of one process, which a restart invalidates. */
    private boolean isResumable() {
      return !includeLog
          && !isCancelled()
          && lastImage != null
          && !lastImage.isVerificationRequested()
          && System.nanoTime() - resumeDeadlineNanos < 0;
    }

    /**
     * Refuses a source that has restarted with older data, which would replace the staged files.
     */
    private RemoteImage openImage() throws ImageUnavailableException {
      RemoteImage image =
          lastImage == null
              ? RemoteImage.open(connection, includeLog)
              : RemoteImage.open(connection, includeLog, getRemainingResumeTime());
      LogPosition base = image.getManifest().log().base();
      if (lastImage != null && lastImage.getManifest().log().base().isAfter(base)) {
        image.close();
        throw new ImageUnavailableException("the restarted source has only applied " + base);
      }
      if (!includeLog && shouldAwaitLaterSnapshot(base)) {
        image.close();
        throw new ImageUnavailableException(
            "the snapshot at " + base + " is not after the log's end");
      }
      lastImage = image;
      return image;
    }

    private StagedImage stageImage() throws IOException {
      long attemptNanos = System.nanoTime();
      try (PooledExecutor verifier = new PooledExecutor("image-verifier", 1);
          ImageSource image = openImage();
          ImageImport staging = volume.getInstaller().beginImport(image, verifier)) {
        supervisor.setImageShortage(null);
        long preparedNanos = System.nanoTime();
        long totalBytes = image.getManifest().sumFileBytes();
        while (staging.copyNext()) {
          recordProgress(staging.getCompletedBytes(), totalBytes);
        }
        long copiedNanos = System.nanoTime();
        StagedImage staged = staging.finish();
        LOGGER.info(
            "Staged {} bytes from {}: prepared in {} ms, copied in {} ms, verified in {} ms",
            totalBytes,
            source,
            (preparedNanos - attemptNanos) / 1_000_000,
            (copiedNanos - preparedNanos) / 1_000_000,
            (System.nanoTime() - copiedNanos) / 1_000_000);
        return staged;
      }
    }

    /** Waiting for the source is worthwhile for about as long as a new transfer would take. */
    private void recordProgress(long completedBytes, long totalBytes) {
      LogPosition appliedPosition = requireNonNull(lastImage).getManifest().log().base();
      progress = new TransferProgress(source.name(), completedBytes, totalBytes, appliedPosition);
      if (completedBytes > maxCompletedBytes) {
        maxCompletedBytes = completedBytes;
        long nowNanos = System.nanoTime();
        resumeDeadlineNanos = nowNanos + Math.min(nowNanos - startNanos, MAX_RESUME_WAIT.toNanos());
      }
    }

    private CompletableFuture<FrameConnection> attachConnection(
        CompletableFuture<Channel> channel) {
      CompletableFuture<FrameConnection> attached = channel.thenApply(FrameConnection::attach);
      cancellation.thenRun(() -> {
        attached.completeExceptionally(new ImageUnavailableException("the fetch was cancelled"));
        attached.thenAccept(FrameConnection::close);
        channel.thenAccept(Channel::close);
      });
      return attached;
    }
  }
}

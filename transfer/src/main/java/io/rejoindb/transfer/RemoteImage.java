package io.rejoindb.transfer;

import io.rejoindb.consensus.model.LogEntry;
import io.rejoindb.consensus.model.LogIndex;
import io.rejoindb.storage.image.Chunk;
import io.rejoindb.storage.image.ChunkRequest;
import io.rejoindb.storage.image.ImageManifest;
import io.rejoindb.storage.image.ImageSource;
import io.rejoindb.storage.image.ImageUnavailableException;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Collections;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;

/** An image that is read from another process's {@link ImageServer}. */
public final class RemoteImage implements ImageSource {
  private static final Duration RESPONSE_TIMEOUT = Duration.ofSeconds(5);

  /** A checkpoint needs only a flush, but its source sends keep-alives even if its disk hangs. */
  private static final Duration CHECKPOINT_TIMEOUT = Duration.ofSeconds(20);

  /** Verifying a checkpoint reads all of it. A source that takes longer is given up. */
  private static final Duration PREPARATION_TIMEOUT = Duration.ofMinutes(10);

  private record PendingChunk(ChunkRequest request, long requestNanos) {}

  private final Deque<PendingChunk> pendingChunks = new ArrayDeque<>();
  private final ChunkWindow window = new ChunkWindow();
  private final FrameConnection connection;
  private final ImageManifest manifest;
  private boolean verificationRequested;

  private RemoteImage(FrameConnection connection, ImageManifest manifest) {
    this.connection = connection;
    this.manifest = manifest;
  }

  /** Waits for the connection, and then until the source has an image ready. */
  public static RemoteImage open(CompletableFuture<FrameConnection> connecting, boolean includeLog)
      throws ImageUnavailableException {
    return open(connecting, includeLog, CHECKPOINT_TIMEOUT);
  }

  /** Like the other {@code open}, but gives the source at most {@code maxWait} for a checkpoint. */
  public static RemoteImage open(
      CompletableFuture<FrameConnection> connecting, boolean includeLog, Duration maxWait)
      throws ImageUnavailableException {
    FrameConnection connection;
    try {
      connection = connecting.join();
    } catch (CompletionException failure) {
      throw new ImageUnavailableException("cannot connect: " + failure.getCause());
    }
    try {
      connection.send(new ImageMessage.Open(includeLog), ImageMessage::write);
      Duration timeout = Collections.min(List.of(maxWait, CHECKPOINT_TIMEOUT));
      return new RemoteImage(
          connection, receive(connection, ImageMessage.Opened.class, timeout).manifest());
    } catch (ImageUnavailableException failure) {
      connection.close();
      throw failure;
    }
  }

  @Override
  public ImageManifest getManifest() {
    return manifest;
  }

  @Override
  public int getPrefetchLimit() {
    return window.getSize();
  }

  @Override
  public void prefetchChunk(ChunkRequest request) {
    pendingChunks.add(new PendingChunk(request, System.nanoTime()));
    connection.send(new ImageMessage.ReadChunk(request), ImageMessage::write);
  }

  @Override
  public Chunk readChunk(ChunkRequest request) throws IOException {
    if (pendingChunks.isEmpty() || !request.equals(pendingChunks.element().request())) {
      discardPendingChunks();
      prefetchChunk(request);
    }
    long requestNanos = pendingChunks.remove().requestNanos();
    Chunk chunk = receive(connection, ImageMessage.ChunkRead.class).chunk();
    byte[] bytes = chunk.bytes();
    window.recordChunk(bytes == null ? 0 : bytes.length, System.nanoTime() - requestNanos);
    return chunk;
  }

  @Override
  public void verifyFiles() throws IOException {
    verificationRequested = true;
    discardPendingChunks();
    connection.send(new ImageMessage.VerifyFiles(), ImageMessage::write);
    receive(connection, ImageMessage.FilesVerified.class);
  }

  /** Returns whether a copy has failed verification, so that the source may be corrupt. */
  public boolean isVerificationRequested() {
    return verificationRequested;
  }

  @Override
  public List<LogEntry> readEntries(LogIndex firstIndex) throws IOException {
    discardPendingChunks();
    connection.send(new ImageMessage.ReadEntries(firstIndex), ImageMessage::write);
    return receive(connection, ImageMessage.EntriesRead.class).entries();
  }

  @Override
  public void close() {
    connection.close();
  }

  private void discardPendingChunks() throws ImageUnavailableException {
    while (pendingChunks.poll() != null) {
      receive(connection, ImageMessage.ChunkRead.class);
    }
  }

  private static <T> T receive(FrameConnection connection, Class<T> responseType)
      throws ImageUnavailableException {
    return receive(connection, responseType, PREPARATION_TIMEOUT);
  }

  private static <T> T receive(FrameConnection connection, Class<T> responseType, Duration timeout)
      throws ImageUnavailableException {
    long startNanos = System.nanoTime();
    ImageMessage response;
    do {
      response = connection.receive(ImageMessage::read, RESPONSE_TIMEOUT);
    } while (response instanceof ImageMessage.Preparing
        && System.nanoTime() - startNanos < timeout.toNanos());
    if (response instanceof ImageMessage.Preparing) {
      throw new ImageUnavailableException(
          "the source has not prepared the image within " + timeout.toSeconds() + " s");
    }
    if (response instanceof ImageMessage.Failure(String reason)) {
      throw new ImageUnavailableException("the source failed: " + reason);
    }
    if (!responseType.isInstance(response)) {
      throw new ImageUnavailableException(
          "expected "
              + responseType.getSimpleName()
              + ", received "
              + response.getClass().getSimpleName());
    }
    return responseType.cast(response);
  }
}

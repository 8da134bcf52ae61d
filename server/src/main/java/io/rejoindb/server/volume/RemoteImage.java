package io.rejoindb.server.volume;

import io.rejoindb.consensus.model.LogEntry;
import io.rejoindb.consensus.model.LogIndex;
import io.rejoindb.storage.image.Chunk;
import io.rejoindb.storage.image.ChunkRequest;
import io.rejoindb.storage.image.ImageManifest;
import io.rejoindb.storage.image.ImageSource;
import io.rejoindb.storage.image.ImageUnavailableException;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;

/** An image that is read from another process's {@link ImageServer}. */
public final class RemoteImage implements ImageSource {
  private static final Duration RESPONSE_TIMEOUT = Duration.ofSeconds(5);

  /** Verifying a checkpoint reads all of it. A source that takes longer is given up. */
  private static final Duration PREPARATION_TIMEOUT = Duration.ofMinutes(10);

  private final FrameConnection connection;
  private final ImageManifest manifest;

  private RemoteImage(FrameConnection connection, ImageManifest manifest) {
    this.connection = connection;
    this.manifest = manifest;
  }

  /** Waits for the connection, and then until the source has an image ready. */
  public static RemoteImage open(CompletableFuture<FrameConnection> connecting, boolean includeLog)
      throws ImageUnavailableException {
    FrameConnection connection;
    try {
      connection = connecting.join();
    } catch (CompletionException failure) {
      throw new ImageUnavailableException("cannot connect: " + failure.getCause());
    }
    try {
      ImageMessage.Opened opened =
          call(connection, new ImageMessage.Open(includeLog), ImageMessage.Opened.class);
      return new RemoteImage(connection, opened.manifest());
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
  public Chunk readChunk(ChunkRequest request) throws IOException {
    return call(connection, new ImageMessage.ReadChunk(request), ImageMessage.ChunkRead.class)
        .chunk();
  }

  @Override
  public List<LogEntry> readEntries(LogIndex firstIndex) throws IOException {
    return call(
            connection, new ImageMessage.ReadEntries(firstIndex), ImageMessage.EntriesRead.class)
        .entries();
  }

  @Override
  public void close() {
    connection.close();
  }

  private static <T> T call(FrameConnection connection, ImageMessage request, Class<T> responseType)
      throws ImageUnavailableException {
    connection.send(request, ImageMessage::write);
    long startNanos = System.nanoTime();
    ImageMessage response;
    do {
      response = connection.receive(ImageMessage::read, RESPONSE_TIMEOUT);
    } while (response instanceof ImageMessage.Preparing
        && System.nanoTime() - startNanos < PREPARATION_TIMEOUT.toNanos());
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

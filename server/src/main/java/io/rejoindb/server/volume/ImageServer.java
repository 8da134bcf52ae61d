package io.rejoindb.server.volume;

import io.netty.channel.Channel;
import io.rejoindb.consensus.model.LogIndex;
import io.rejoindb.platform.concurrent.PooledExecutor;
import io.rejoindb.platform.disk.DiskFullException;
import io.rejoindb.storage.ImageProvider;
import io.rejoindb.storage.image.ChunkRequest;
import io.rejoindb.storage.image.ImageSource;
import io.rejoindb.storage.image.ImageUnavailableException;
import io.rejoindb.transfer.FrameConnection;
import io.rejoindb.transfer.ImageMessage;
import io.rejoindb.transfer.TransferPacer;
import java.io.IOException;
import java.time.Duration;
import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Serves a volume's images to peers, each on its own connection and thread. */
public final class ImageServer implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(ImageServer.class);
  private static final int MAX_TRANSFER_COUNT = 4;
  private static final Duration KEEP_ALIVE_INTERVAL = Duration.ofSeconds(1);
  private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(60);

  /** Keep-alives stop if one file takes longer, so that the receiver asks another source. */
  private static final Duration FILE_VERIFICATION_TIMEOUT = Duration.ofSeconds(15);

  private final ImageProvider provider;
  private final StorageMetrics metrics;
  private final Consumer<Throwable> onVolumeFailure;
  private final PooledExecutor executor = new PooledExecutor("image-server", MAX_TRANSFER_COUNT);
  private final Set<FrameConnection> connections = new HashSet<>();
  private boolean closed;

  ImageServer(ImageProvider provider, StorageMetrics metrics, Consumer<Throwable> onVolumeFailure) {
    this.provider = provider;
    this.metrics = metrics;
    this.onVolumeFailure = onVolumeFailure;
  }

  /** Creates a server for a volume that this process may only read. */
  public static ImageServer createForDonor(ImageProvider volume) {
    return new ImageServer(
        volume,
        new StorageMetrics(),
        failure -> LOGGER.warn("Cannot read the donor volume", failure));
  }

  /** Takes over an authenticated, framed inbound channel. It does not block. */
  public synchronized void accept(Channel channel) {
    FrameConnection connection = FrameConnection.attach(channel);
    if (closed || connections.size() >= MAX_TRANSFER_COUNT) {
      sendFailure(
          connection,
          closed ? "it is shutting down" : "it is serving " + MAX_TRANSFER_COUNT + " images");
      connection.close();
    } else {
      connections.add(connection);
      executor.execute(() -> serveConnection(connection));
    }
  }

  /** Ends all transfers, and waits until they have released the volume. */
  @Override
  public void close() {
    synchronized (this) {
      closed = true;
      connections.forEach(FrameConnection::close);
    }
    executor.close();
  }

  private void serveConnection(FrameConnection connection) {
    try (ImageSource image = openImage(connection)) {
      connection.send(new ImageMessage.Opened(image.getManifest()), ImageMessage::write);
      answerRequests(connection, image);
    } catch (ImageUnavailableException | DiskFullException ended) {
      // This is also how a complete transfer ends: the receiver closes the connection.
      sendFailure(connection, String.valueOf(ended.getMessage()));
    } catch (IOException | RuntimeException failure) {
      sendFailure(connection, failure.toString());
      onVolumeFailure.accept(failure);
    } finally {
      connection.close();
      synchronized (this) {
        connections.remove(connection);
      }
    }
  }

  private ImageSource openImage(FrameConnection connection) throws IOException {
    if (!(connection.receive(ImageMessage::read, REQUEST_TIMEOUT)
        instanceof ImageMessage.Open(boolean includeLog))) {
      throw new ImageUnavailableException("the first frame must open an image");
    }
    Future<?> keepAlive = startKeepAlive(connection, () -> true);
    try {
      return provider.exportImage(includeLog);
    } finally {
      keepAlive.cancel(false);
    }
  }

  private static ImageMessage verifyFiles(FrameConnection connection, ImageSource image)
      throws IOException {
    AtomicLong progressNanos = new AtomicLong(System.nanoTime());
    Future<?> keepAlive =
        startKeepAlive(
            connection,
            () -> System.nanoTime() - progressNanos.get() < FILE_VERIFICATION_TIMEOUT.toNanos());
    try {
      image.verifyFiles(() -> progressNanos.set(System.nanoTime()));
      return new ImageMessage.FilesVerified();
    } finally {
      keepAlive.cancel(false);
    }
  }

  private static Future<?> startKeepAlive(
      FrameConnection connection, BooleanSupplier isProgressing) {
    return connection.scheduleRepeatedly(
        () -> {
          if (isProgressing.getAsBoolean()) {
            connection.send(new ImageMessage.Preparing(), ImageMessage::write);
          }
        },
        KEEP_ALIVE_INTERVAL);
  }

  private void answerRequests(FrameConnection connection, ImageSource image) throws IOException {
    TransferPacer pacer = new TransferPacer(metrics::getSyncCount, metrics::getSlowSyncCount);
    while (true) {
      ImageMessage response =
          switch (connection.receive(ImageMessage::read, REQUEST_TIMEOUT)) {
            case ImageMessage.ReadChunk(ChunkRequest request) ->
                new ImageMessage.ChunkRead(image.readChunk(request));
            case ImageMessage.ReadEntries(LogIndex firstIndex) ->
                new ImageMessage.EntriesRead(image.readEntries(firstIndex));
            case ImageMessage.VerifyFiles() -> verifyFiles(connection, image);
            default ->
                throw new ImageUnavailableException(
                    "expected a request for a chunk, entries or a verification");
          };
      connection.send(response, ImageMessage::write);
      LockSupport.parkNanos(pacer.computeNextPauseNanos());
    }
  }

  private static void sendFailure(FrameConnection connection, String reason) {
    connection.send(new ImageMessage.Failure(reason), ImageMessage::write);
  }
}

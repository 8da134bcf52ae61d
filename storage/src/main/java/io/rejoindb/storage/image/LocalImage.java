package io.rejoindb.storage.image;

import io.rejoindb.consensus.model.HistoryId;
import io.rejoindb.consensus.model.LogEntry;
import io.rejoindb.consensus.model.LogIndex;
import io.rejoindb.platform.disk.Checksums;
import io.rejoindb.platform.disk.Disk;
import io.rejoindb.storage.log.LogRange;
import io.rejoindb.storage.log.LogReader;
import io.rejoindb.storage.state.StateStore;
import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** An image that is read from a checkpoint directory and a log on the same disk. */
public final class LocalImage implements ImageSource {
  private static final int ENTRY_READ_BYTES = 1 << 20;

  private final Disk disk;
  private final StateStore.Factory stores;
  private final String directory;
  private final @Nullable LogReader log;
  private final ImageManifest manifest;
  private final Closeable cleanup;
  private boolean verified;

  /**
   * Creates an image of the checkpoint in {@code directory} and of the {@code range} of {@code log}
   * that follows it. {@code log} may be null if the range is empty. {@code cleanup} runs when the
   * image is closed.
   */
  public LocalImage(
      Disk disk,
      StateStore.Factory stores,
      String directory,
      HistoryId historyId,
      @Nullable LogReader log,
      LogRange range,
      Closeable cleanup)
      throws IOException {
    this.disk = disk;
    this.stores = stores;
    this.directory = directory;
    this.log = log;
    this.manifest = new ImageManifest(historyId, ImageFile.listFiles(disk, directory), range);
    this.cleanup = cleanup;
  }

  @Override
  public ImageManifest getManifest() {
    return manifest;
  }

  @Override
  public Chunk readChunk(ChunkRequest request) throws IOException {
    List<ImageFile> files = manifest.files();
    if (request.fileIndex() >= files.size()
        || request.offset() > files.get(request.fileIndex()).sizeBytes() - request.byteCount()) {
      throw new ImageUnavailableException(request + " is outside the image");
    }
    byte[] bytes =
        request.readFrom(disk, Disk.join(directory, files.get(request.fileIndex()).name()));
    int checksum = Checksums.compute(ByteBuffer.wrap(bytes));
    return new Chunk(checksum, Objects.equals(request.localChecksum(), checksum) ? null : bytes);
  }

  @Override
  public void verifyFiles() throws IOException {
    verifyFiles(() -> {});
  }

  @Override
  public void verifyFiles(Runnable onProgress) throws IOException {
    if (!verified) {
      stores.verifyExcept(
          disk,
          directory,
          _ -> {
            onProgress.run();
            return false;
          });
      verified = true;
    }
  }

  @Override
  public List<LogEntry> readEntries(LogIndex firstIndex) throws IOException {
    List<LogEntry> entries =
        log == null
            ? List.of()
            : log.readEntries(firstIndex, manifest.log().lastIndex(), ENTRY_READ_BYTES);
    if (entries.isEmpty()) {
      throw new ImageUnavailableException("log entry " + firstIndex + " is no longer in the log");
    }
    return entries;
  }

  @Override
  public void close() throws IOException {
    cleanup.close();
  }
}

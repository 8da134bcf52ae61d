package io.rejoindb.storage.image;

import io.rejoindb.platform.disk.Checksums;
import io.rejoindb.platform.disk.Disk;
import io.rejoindb.platform.disk.Disk.OpenMode;
import io.rejoindb.platform.disk.DiskFile;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/**
 * Copies an image's checkpoint into a directory, one chunk per step. A chunk that is already there
 * is not transferred, so a copy resumes after either end has died, and a repeated copy is
 * incremental.
 */
public final class CheckpointCopier {
  private final ImageSource source;
  private final List<ImageFile> files;
  private final Disk disk;
  private final String directory;
  private final int chunkBytes;
  private final Map<String, Long> localSizes = new HashMap<>();
  private final Deque<ChunkRequest> pendingRequests = new ArrayDeque<>();
  private int fileIndex;
  private long offset;
  private long completedBytes;
  private long transferredBytes;

  /** Starts a copy, deleting what {@code directory} holds that cannot be part of the image. */
  public CheckpointCopier(ImageSource source, Disk disk, String directory, int chunkBytes)
      throws IOException {
    this.source = source;
    this.files = source.getManifest().files();
    this.disk = disk;
    this.directory = directory;
    this.chunkBytes = chunkBytes;
    Map<String, Long> expectedSizes = new HashMap<>();
    files.forEach(file -> expectedSizes.put(file.name(), file.sizeBytes()));
    disk.createDirectory(directory);
    for (ImageFile local : ImageFile.listFiles(disk, directory)) {
      if (local.sizeBytes() <= expectedSizes.getOrDefault(local.name(), -1L)) {
        localSizes.put(local.name(), local.sizeBytes());
      } else {
        disk.delete(Disk.join(directory, local.name()));
      }
    }
  }

  /** Returns whether every file is complete and synced. */
  public boolean isComplete() {
    return fileIndex == files.size();
  }

  /** Returns how much of the checkpoint is in the directory, whether transferred or found there. */
  public long getCompletedBytes() {
    return completedBytes;
  }

  /** Returns by how much the directory has yet to grow, counting the current file as unstarted. */
  public long sumMissingBytes() {
    return files.subList(fileIndex, files.size()).stream()
        .mapToLong(file -> file.sizeBytes() - localSizes.getOrDefault(file.name(), 0L))
        .sum();
  }

  public long getTransferredBytes() {
    return transferredBytes;
  }

  /** Returns the file that the next chunk belongs to. The copy must not be complete. */
  public ImageFile getCurrentFile() {
    return files.get(fileIndex);
  }

  /**
   * Returns whether the file at {@code path}, of the same size, has the current file's contents.
   */
  public boolean isCurrentFileAt(String path) throws IOException {
    long sizeBytes = getCurrentFile().sizeBytes();
    for (long start = 0; start < sizeBytes; start += chunkBytes) {
      int byteCount = (int) Math.min(chunkBytes, sizeBytes - start);
      if (source.readChunk(createComparingRequest(path, start, byteCount)).bytes() != null) {
        return false;
      }
    }
    return true;
  }

  /** Goes on to the next file, because the caller has put the current one in the directory. */
  public void skipCurrentFile() throws IOException {
    completedBytes += getCurrentFile().sizeBytes() - offset;
    completeFile();
  }

  /** Copies the next chunk. The copy must not be complete. */
  public void copyNextChunk() throws IOException {
    ImageFile file = files.get(fileIndex);
    String path = Disk.join(directory, file.name());
    prefetchChunks(file, path);
    ChunkRequest request = pendingRequests.poll();
    if (request != null) {
      copyChunk(path, request);
      offset += request.byteCount();
      completedBytes += request.byteCount();
    }
    if (offset == file.sizeBytes()) {
      try (DiskFile copy = disk.open(path, OpenMode.WRITE)) {
        copy.sync();
      }
      completeFile();
    }
  }

  private void completeFile() throws IOException {
    fileIndex++;
    offset = 0;
    pendingRequests.clear();
    if (isComplete()) {
      disk.syncDirectory(directory);
    }
  }

  private ChunkRequest createComparingRequest(String path, long start, int byteCount)
      throws IOException {
    byte[] local = new ChunkRequest(fileIndex, start, byteCount, null).readFrom(disk, path);
    return new ChunkRequest(fileIndex, start, byteCount, Checksums.compute(ByteBuffer.wrap(local)));
  }

  private void prefetchChunks(ImageFile file, String path) throws IOException {
    long start = offset + (long) pendingRequests.size() * chunkBytes;
    while (start < file.sizeBytes() && pendingRequests.size() < source.getPrefetchLimit()) {
      int byteCount = (int) Math.min(chunkBytes, file.sizeBytes() - start);
      ChunkRequest request =
          localSizes.getOrDefault(file.name(), 0L) >= start + byteCount
              ? createComparingRequest(path, start, byteCount)
              : new ChunkRequest(fileIndex, start, byteCount, null);
      source.prefetchChunk(request);
      pendingRequests.add(request);
      start += byteCount;
    }
  }

  private void copyChunk(String path, ChunkRequest request) throws IOException {
    int byteCount = request.byteCount();
    Chunk chunk = source.readChunk(request);
    byte[] bytes = chunk.bytes();
    boolean intact =
        bytes == null
            ? Objects.equals(request.localChecksum(), chunk.checksum())
            : bytes.length == byteCount
                && Checksums.compute(ByteBuffer.wrap(bytes)) == chunk.checksum();
    if (!intact) {
      throw new ImageUnavailableException(
          "chunk at offset " + offset + " of " + path + " failed its checksum");
    }
    if (bytes != null) {
      request.writeTo(disk, path, bytes);
      transferredBytes += byteCount;
    }
  }
}

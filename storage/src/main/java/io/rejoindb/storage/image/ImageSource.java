package io.rejoindb.storage.image;

import io.rejoindb.consensus.model.LogEntry;
import io.rejoindb.consensus.model.LogIndex;
import java.io.Closeable;
import java.io.IOException;
import java.util.List;

/** One image, on this volume or behind a connection. Its contents do not change. */
public interface ImageSource extends Closeable {
  /** Lets the source's read, the network and the receiver's write overlap. */
  int MAX_PREFETCH_LIMIT = 8;

  ImageManifest getManifest();

  /** Returns how many chunks may be announced and not yet read. */
  default int getPrefetchLimit() {
    return MAX_PREFETCH_LIMIT;
  }

  /** Announces a later {@link #readChunk}, so that a remote source can send the chunk meanwhile. */
  default void prefetchChunk(ChunkRequest request) {}

  /** Reads a range of a checkpoint file. */
  Chunk readChunk(ChunkRequest request) throws IOException;

  /**
   * Has the source verify its own files, because a copy of them failed verification. It throws if
   * they are corrupt, and the source's volume is then rebuilt.
   */
  void verifyFiles() throws IOException;

  /** Like {@link #verifyFiles()}. A local source runs {@code onProgress} before each file. */
  default void verifyFiles(Runnable onProgress) throws IOException {
    verifyFiles();
  }

  /** Reads one or more of the manifest's log entries, from {@code firstIndex} on. */
  List<LogEntry> readEntries(LogIndex firstIndex) throws IOException;
}

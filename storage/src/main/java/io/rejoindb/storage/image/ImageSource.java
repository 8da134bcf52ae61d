package io.rejoindb.storage.image;

import io.rejoindb.consensus.model.LogEntry;
import io.rejoindb.consensus.model.LogIndex;
import java.io.Closeable;
import java.io.IOException;
import java.util.List;

/** One image, on this volume or behind a connection. Its contents do not change. */
public interface ImageSource extends Closeable {
  ImageManifest getManifest();

  /** Reads a range of a checkpoint file. */
  Chunk readChunk(ChunkRequest request) throws IOException;

  /** Reads one or more of the manifest's log entries, from {@code firstIndex} on. */
  List<LogEntry> readEntries(LogIndex firstIndex) throws IOException;
}

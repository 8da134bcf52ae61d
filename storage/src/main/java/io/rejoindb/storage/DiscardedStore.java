package io.rejoindb.storage;

import io.rejoindb.consensus.model.LogEntry;
import io.rejoindb.consensus.model.LogIndex;
import io.rejoindb.storage.file.ChecksummedFile;
import io.rejoindb.storage.image.ImageUnavailableException;
import io.rejoindb.storage.state.AppliedState;
import io.rejoindb.storage.state.StateStore;
import java.io.IOException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What remains of a store that was deleted to make room for an image: a marker file with its
 * applied state, whose membership the log may no longer hold. Without a marker, it stands for a
 * store that was not opened.
 */
final class DiscardedStore implements StateStore {

  static final String DESCRIPTION = "the store was deleted to make room for a snapshot";

  private static final String MARKER_NAME = "discarded-store";
  private static final int FORMAT_VERSION = 1;
  private static final int RESERVED_BLOCK_COUNT = 2;

  private final AppliedState applied;

  DiscardedStore(AppliedState applied) {
    this.applied = applied;
  }

  /** Atomically and durably writes the marker. From then on, the store's files do not count. */
  static DiscardedStore writeMarker(DataDirectory directory, AppliedState applied)
      throws IOException {
    getMarkerFile(directory).writeValue(applied, AppliedState::write);
    return new DiscardedStore(applied);
  }

  /** Reserves the space that {@link #writeMarker} needs on a full disk. */
  static void reserveMarkerSpace(DataDirectory directory, int blockSize) throws IOException {
    getMarkerFile(directory).reserveSpace(RESERVED_BLOCK_COUNT * blockSize);
  }

  /** Returns null if {@code directory} has no marker. */
  static @Nullable DiscardedStore readMarker(DataDirectory directory) throws IOException {
    return getMarkerFile(directory).readValue(in -> new DiscardedStore(AppliedState.read(in)));
  }

  private static ChecksummedFile getMarkerFile(DataDirectory directory) {
    return new ChecksummedFile(directory.disk(), directory.path(), MARKER_NAME, FORMAT_VERSION);
  }

  @Override
  public AppliedState getAppliedState() {
    return applied;
  }

  @Override
  public void apply(List<LogEntry> entries) {
    throw new IllegalStateException("cannot apply " + entries.getFirst() + ": " + DESCRIPTION);
  }

  @Override
  public LogIndex getFlushedIndex() {
    return applied.position().index();
  }

  @Override
  public long getSizeBytes() {
    return 0;
  }

  @Override
  public void requestFlush() {}

  @Override
  public void checkpoint(String directory) throws ImageUnavailableException {
    throw new ImageUnavailableException(DESCRIPTION);
  }

  @Override
  public void close() {}
}

package io.rejoindb.storage;

import io.rejoindb.consensus.codec.Decoder;
import io.rejoindb.consensus.codec.Encoder;
import io.rejoindb.consensus.model.LogEntry;
import io.rejoindb.consensus.model.LogIndex;
import io.rejoindb.storage.disk.Checksums;
import io.rejoindb.storage.disk.CorruptDataException;
import io.rejoindb.storage.disk.Disk;
import io.rejoindb.storage.disk.DiskFile;
import io.rejoindb.storage.image.ImageUnavailableException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.NoSuchFileException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What remains of a store that was deleted to make room for an image: a marker file with its
 * applied state, whose membership the log may no longer hold. The file is a CRC-32C of the rest, a
 * version byte and that state.
 */
final class DiscardedStore implements StateStore {

  static final String DESCRIPTION = "the store was deleted to make room for a snapshot";

  private static final String MARKER_NAME = "discarded-store";
  private static final int FORMAT_VERSION = 1;

  private final AppliedState applied;

  private DiscardedStore(AppliedState applied) {
    this.applied = applied;
  }

  /** Atomically and durably writes the marker. From then on, the store's files do not count. */
  static DiscardedStore writeMarker(DataDirectory directory, AppliedState applied)
      throws IOException {
    byte[] body =
        Encoder.encode(
            applied,
            (out, state) -> {
              out.writeByte(FORMAT_VERSION);
              AppliedState.write(out, state);
            });
    ByteBuffer contents = ByteBuffer.allocate(Integer.BYTES + body.length);
    contents.putInt(Checksums.compute(ByteBuffer.wrap(body))).put(body).flip();
    Disk disk = directory.disk();
    String path = Disk.join(directory.path(), MARKER_NAME);
    String temporaryPath = path + ".new";
    disk.delete(temporaryPath);
    try (DiskFile file = disk.open(temporaryPath, Disk.OpenMode.WRITE)) {
      file.write(contents, 0);
      file.sync();
    }
    disk.rename(temporaryPath, path);
    disk.syncDirectory(directory.path());
    return new DiscardedStore(applied);
  }

  /** Returns null if {@code directory} has no marker. */
  static @Nullable DiscardedStore readMarker(DataDirectory directory) throws IOException {
    String path = Disk.join(directory.path(), MARKER_NAME);
    ByteBuffer contents;
    try {
      contents = ByteBuffer.wrap(directory.disk().readAllBytes(path));
    } catch (NoSuchFileException _) {
      return null;
    }
    if (contents.remaining() <= Integer.BYTES || contents.getInt() != Checksums.compute(contents)) {
      throw new CorruptDataException(path + " fails its checksum");
    }
    int version = contents.get();
    if (version != FORMAT_VERSION) {
      throw new IOException(
          path + " has format version " + version + ", expected " + FORMAT_VERSION);
    }
    return new DiscardedStore(Decoder.decode(contents, AppliedState::read));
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

package io.rejoindb.simulation.host;

import static java.util.Objects.requireNonNull;

import io.rejoindb.consensus.codec.Decoder;
import io.rejoindb.consensus.codec.Encoder;
import io.rejoindb.consensus.model.DataEntry;
import io.rejoindb.consensus.model.LogEntry;
import io.rejoindb.consensus.model.LogIndex;
import io.rejoindb.storage.AppliedState;
import io.rejoindb.storage.StateStore;
import io.rejoindb.storage.disk.CorruptDataException;
import io.rejoindb.storage.disk.Disk;
import io.rejoindb.storage.disk.DiskFile;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * A state machine whose whole state is a hash of the entries applied. Like the production store it
 * has no write-ahead log: a crash takes it back to its last flush.
 */
final class HashChainStore implements StateStore {
  private static final String FILE_NAME = "chain";
  private static final String TEMPORARY_FILE_NAME = "chain.new";

  private record Contents(AppliedState applied, long digest) {
    static void write(Encoder out, Contents contents) {
      AppliedState.write(out, contents.applied);
      out.writeLong(contents.digest);
    }

    static Contents read(Decoder in) {
      return new Contents(AppliedState.read(in), in.readLong());
    }
  }

  /** Opens stores, and remembers the one that it opened last. */
  static final class Factory implements StateStore.Factory {
    private @Nullable HashChainStore current;

    HashChainStore getCurrent() {
      return requireNonNull(current);
    }

    @Override
    public StateStore open(Disk disk, String directory) throws IOException {
      current = new HashChainStore(disk, directory, readContents(disk, directory));
      return current;
    }

    @Override
    public AppliedState verify(Disk disk, String directory) throws IOException {
      return readContents(disk, directory).applied;
    }
  }

  private final Disk disk;
  private final String directory;
  private Contents contents;
  private LogIndex flushedIndex;
  private boolean flushesSuspended;

  private HashChainStore(Disk disk, String directory, Contents contents) throws IOException {
    this.disk = disk;
    this.directory = directory;
    this.contents = contents;
    this.flushedIndex = contents.applied.position().index();
    disk.syncDirectory(directory);
  }

  /** Ignores every later flush request, as a busy store may. */
  void suspendFlushes() {
    flushesSuspended = true;
  }

  long getDigest() {
    return contents.digest;
  }

  @Override
  public AppliedState getAppliedState() {
    return contents.applied;
  }

  @Override
  public void apply(List<LogEntry> entries) {
    long digest = contents.digest;
    for (LogEntry entry : entries) {
      int payloadHash = entry instanceof DataEntry data ? Arrays.hashCode(data.payload()) : 0;
      digest = mixDigest(mixDigest(digest, entry.position().term().value()), payloadHash);
    }
    contents = new Contents(contents.applied.advance(entries), digest);
  }

  @Override
  public LogIndex getFlushedIndex() {
    return flushedIndex;
  }

  @Override
  public long getSizeBytes() {
    return Encoder.computeSize(contents, Contents::write);
  }

  @Override
  public void requestFlush() throws IOException {
    LogIndex appliedIndex = contents.applied.position().index();
    if (!flushesSuspended && appliedIndex.isAfter(flushedIndex)) {
      writeContents(directory);
      flushedIndex = appliedIndex;
    }
  }

  @Override
  public void checkpoint(String checkpointDirectory) throws IOException {
    requestFlush();
    disk.createDirectory(checkpointDirectory);
    writeContents(checkpointDirectory);
  }

  @Override
  public void close() {}

  private void writeContents(String targetDirectory) throws IOException {
    byte[] body = Encoder.encode(contents, Contents::write);
    ByteBuffer bytes = ByteBuffer.allocate(Integer.BYTES + body.length);
    bytes.putInt(computeChecksum(ByteBuffer.wrap(body))).put(body).flip();
    String temporaryPath = Disk.join(targetDirectory, TEMPORARY_FILE_NAME);
    disk.delete(temporaryPath);
    try (DiskFile file = disk.open(temporaryPath, Disk.OpenMode.WRITE)) {
      file.write(bytes, 0);
      file.sync();
    }
    disk.rename(temporaryPath, Disk.join(targetDirectory, FILE_NAME));
    disk.syncDirectory(targetDirectory);
  }

  private static Contents readContents(Disk disk, String directory) throws IOException {
    if (!disk.list(directory).contains(FILE_NAME)) {
      return new Contents(AppliedState.EMPTY, 0);
    }
    String path = Disk.join(directory, FILE_NAME);
    ByteBuffer bytes = ByteBuffer.wrap(disk.readAllBytes(path));
    if (bytes.remaining() < Integer.BYTES || bytes.getInt() != computeChecksum(bytes.slice())) {
      throw new CorruptDataException(path + " fails its checksum");
    }
    return Decoder.decode(bytes, Contents::read);
  }

  private static int computeChecksum(ByteBuffer bytes) {
    CRC32C checksum = new CRC32C();
    checksum.update(bytes);
    return (int) checksum.getValue();
  }

  private static long mixDigest(long digest, long value) {
    return Long.rotateLeft((digest ^ value) * 0x9E3779B97F4A7C15L, 29) + 1;
  }
}

package io.rejoindb.storage;

import io.rejoindb.consensus.codec.Decoder;
import io.rejoindb.consensus.codec.Encoder;
import io.rejoindb.consensus.codec.EntryCodec;
import io.rejoindb.consensus.model.GroupFormat;
import io.rejoindb.consensus.model.LogEntry;
import io.rejoindb.consensus.model.LogIndex;
import io.rejoindb.platform.disk.Checksums;
import io.rejoindb.platform.disk.CorruptDataException;
import io.rejoindb.platform.disk.Disk;
import io.rejoindb.platform.disk.Disk.OpenMode;
import io.rejoindb.platform.disk.DiskFile;
import io.rejoindb.platform.disk.DiskFullException;
import io.rejoindb.storage.state.AppliedState;
import io.rejoindb.storage.state.StateStore;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;

/** A store whose state is the list of applied entries, in one checksummed file. */
final class EntryListStore implements StateStore {
  static final String FILE_NAME = "entries";

  /** Remembers the store that it opened last. */
  static final class Factory implements StateStore.Factory {
    EntryListStore current;
    boolean isDiskFull;
    boolean isCorrupt;
    GroupFormat entryFormat = GroupFormat.INITIAL;

    @Override
    public GroupFormat readFormat(List<LogEntry> entries) {
      return entryFormat;
    }

    @Override
    public StateStore open(Disk disk, String directory) throws IOException {
      if (isDiskFull) {
        throw new DiskFullException(directory);
      }
      current = new EntryListStore(disk, directory);
      return current;
    }

    @Override
    public AppliedState verify(Disk disk, String directory) throws IOException {
      if (isCorrupt) {
        throw new CorruptDataException(directory);
      }
      return new EntryListStore(disk, directory).getAppliedState();
    }
  }

  final List<LogEntry> entries = new ArrayList<>();
  private final Disk disk;
  private final String directory;
  private LogIndex flushedIndex;

  private EntryListStore(Disk disk, String directory) throws IOException {
    this.disk = disk;
    this.directory = directory;
    if (disk.list(directory).contains(FILE_NAME)) {
      ByteBuffer bytes = ByteBuffer.wrap(disk.readAllBytes(Disk.join(directory, FILE_NAME)));
      if (bytes.getInt() != Checksums.compute(bytes)) {
        throw new CorruptDataException(directory + " fails its checksum");
      }
      entries.addAll(Decoder.decode(bytes, EntryCodec::readEntries));
    }
    flushedIndex = new LogIndex(entries.size());
  }

  @Override
  public AppliedState getAppliedState() {
    return AppliedState.EMPTY.advance(entries);
  }

  @Override
  public void apply(List<LogEntry> applied) {
    entries.addAll(applied);
  }

  @Override
  public LogIndex getFlushedIndex() {
    return flushedIndex;
  }

  @Override
  public long getSizeBytes() {
    return 0;
  }

  @Override
  public void requestFlush() throws IOException {
    writeEntries(directory);
    flushedIndex = new LogIndex(entries.size());
  }

  @Override
  public void checkpoint(String checkpointDirectory) throws IOException {
    disk.createDirectory(checkpointDirectory);
    writeEntries(checkpointDirectory);
  }

  @Override
  public void close() {}

  private void writeEntries(String target) throws IOException {
    ByteBuffer body = ByteBuffer.wrap(Encoder.encode(entries, EntryCodec::writeEntries));
    try (DiskFile file = disk.open(Disk.join(target, FILE_NAME), OpenMode.WRITE)) {
      file.write(ByteBuffer.allocate(Integer.BYTES).putInt(0, Checksums.compute(body)), 0);
      file.write(body, Integer.BYTES);
    }
  }
}

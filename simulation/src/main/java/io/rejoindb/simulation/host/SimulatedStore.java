package io.rejoindb.simulation.host;

import static java.util.Objects.requireNonNull;

import io.rejoindb.consensus.codec.Decoder;
import io.rejoindb.consensus.codec.Encoder;
import io.rejoindb.consensus.codec.ValueCodec;
import io.rejoindb.consensus.model.GroupFormat;
import io.rejoindb.consensus.model.LogEntry;
import io.rejoindb.consensus.model.LogIndex;
import io.rejoindb.platform.disk.CorruptDataException;
import io.rejoindb.platform.disk.Disk;
import io.rejoindb.platform.disk.DiskFile;
import io.rejoindb.records.channel.MessageLog;
import io.rejoindb.storage.state.AppliedState;
import io.rejoindb.storage.state.StateStore;
import io.rejoindb.store.RowKey;
import io.rejoindb.store.entry.EntryPayload;
import io.rejoindb.store.memory.MemoryRowStore;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * The record store with a sorted map and one file in place of RocksDB. Like the production store it
 * has no write-ahead log: a crash takes it back to its last flush.
 */
final class SimulatedStore implements StateStore {
  private static final String FILE_NAME = "chain";
  private static final String TEMPORARY_FILE_NAME = "chain.new";

  private record Contents(AppliedState applied, Map<RowKey, byte[]> rows) {
    static void write(Encoder out, Contents contents) {
      AppliedState.write(out, contents.applied);
      ValueCodec.writeLineage(out, contents.applied.lineage());
      out.writeInt(contents.rows.size());
      contents.rows.forEach((key, value) -> {
        out.writeBytes(key.bytes());
        out.writeBytes(value);
      });
    }

    static Contents read(Decoder in) {
      Contents contents =
          new Contents(
              AppliedState.read(in).withLineage(ValueCodec.readLineage(in)), new TreeMap<>());
      for (int count = in.readInt(); count > 0; count--) {
        contents.rows.put(new RowKey(in.readBytes()), in.readBytes());
      }
      return contents;
    }
  }

  /** Opens stores, and remembers the one that it opened last. */
  static final class Factory implements StateStore.Factory {
    private @Nullable SimulatedStore current;

    boolean hasOpenedStore() {
      return current != null;
    }

    SimulatedStore getCurrent() {
      return requireNonNull(current);
    }

    @Override
    public StateStore open(Disk disk, String directory) throws IOException {
      current = new SimulatedStore(disk, directory, readContents(disk, directory));
      return current;
    }

    @Override
    public AppliedState verify(Disk disk, String directory) throws IOException {
      return readContents(disk, directory).applied;
    }

    @Override
    public GroupFormat readFormat(List<LogEntry> entries) {
      return EntryPayload.readHighestFormat(entries);
    }

    @Override
    public GroupFormat readFormat(Disk disk, String directory) throws IOException {
      return createRows(readContents(disk, directory)).getFormat();
    }
  }

  private final Disk disk;
  private final String directory;
  private final MemoryRowStore rows;
  private AppliedState applied;
  private LogIndex flushedIndex;
  private boolean flushesSuspended;
  private @Nullable MessageLog messageLog;

  private SimulatedStore(Disk disk, String directory, Contents contents) throws IOException {
    this.disk = disk;
    this.directory = directory;
    this.rows = createRows(contents);
    this.applied = contents.applied;
    this.flushedIndex = contents.applied.position().index();
    disk.syncDirectory(directory);
  }

  /** Ignores every later flush request, as a busy store may. */
  void suspendFlushes() {
    flushesSuspended = true;
  }

  /** Passes the entries from now on to {@code log}. */
  void setMessageLog(MessageLog log) {
    messageLog = log;
    log.startAt(applied.position().index().value(), rows.getLatestRows());
  }

  MemoryRowStore getRows() {
    return rows;
  }

  @Override
  public AppliedState getAppliedState() {
    return applied;
  }

  @Override
  public void apply(List<LogEntry> entries) throws IOException {
    applied = applied.advance(entries);
    for (LogEntry entry : entries) {
      rows.applyEntry(entry);
    }
    if (messageLog != null && !entries.isEmpty()) {
      messageLog.addEntries(entries);
    }
  }

  @Override
  public LogIndex getFlushedIndex() {
    return flushedIndex;
  }

  @Override
  public long getSizeBytes() {
    return Encoder.computeSize(new Contents(applied, rows.getRows()), Contents::write);
  }

  @Override
  public void requestFlush() throws IOException {
    LogIndex appliedIndex = applied.position().index();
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
  public void close() {
    rows.close();
  }

  private void writeContents(String targetDirectory) throws IOException {
    byte[] body = Encoder.encode(new Contents(applied, rows.getRows()), Contents::write);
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
      return new Contents(AppliedState.EMPTY, Map.of());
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

  private static MemoryRowStore createRows(Contents contents) {
    return new MemoryRowStore(contents.rows, contents.applied.position().index(), () -> false);
  }
}

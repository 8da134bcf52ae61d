package io.rejoindb.storage;

import static io.rejoindb.storage.Fixtures.HISTORY;
import static io.rejoindb.storage.Fixtures.SMALL;

import io.rejoindb.consensus.model.LogEntry;
import io.rejoindb.consensus.model.LogIndex;
import io.rejoindb.consensus.model.Term;
import io.rejoindb.platform.disk.LocalDisk;
import io.rejoindb.storage.identity.VolumeOwner;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Random;
import java.util.random.RandomGenerator;

/** A volume in a directory, which a test can close, damage and reopen. */
final class TestVolume implements Closeable {
  private static final RandomGenerator RANDOM = new Random(1);

  final Path directory;
  final LocalDisk disk;
  final EntryListStore.Factory stores = new EntryListStore.Factory();
  private final VolumeOwner owner;
  Volume volume;

  TestVolume(Path directory, VolumeOwner owner) throws IOException {
    this.directory = Files.createDirectories(directory);
    this.disk = LocalDisk.lock(directory);
    this.owner = owner;
    this.volume = openAs(owner);
  }

  Volume openAs(VolumeOwner expectedOwner) throws IOException {
    return Volume.open(disk, expectedOwner, stores, SMALL, RANDOM);
  }

  void reopen() throws IOException {
    volume.close();
    volume = openAs(owner);
  }

  /** Joins the test history in term 7. */
  void joinHistory() throws IOException {
    volume.saveState(volume.getState().withHistory(HISTORY).withVote(new Term(7), null));
  }

  /** Appends and applies each entry as its own batch, with maintenance in between. */
  void commitEach(List<LogEntry> entries) throws IOException {
    for (LogEntry entry : entries) {
      volume.appendEntries(List.of(entry));
      volume.applyEntries(List.of(entry));
      volume.runMaintenance();
    }
  }

  List<LogEntry> readFrom(long firstIndex) throws IOException {
    return volume.readEntries(
        new LogIndex(firstIndex), new LogIndex(Long.MAX_VALUE), Integer.MAX_VALUE);
  }

  @Override
  public void close() throws IOException {
    try (disk) {
      volume.close();
    }
  }
}

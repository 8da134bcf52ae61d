package io.rejoindb.store.rocks;

import static org.assertj.core.api.Assertions.assertThat;

import io.rejoindb.consensus.model.ClusterId;
import io.rejoindb.consensus.model.DataEntry;
import io.rejoindb.consensus.model.GroupFormat;
import io.rejoindb.consensus.model.GroupId;
import io.rejoindb.consensus.model.History;
import io.rejoindb.consensus.model.HistoryId;
import io.rejoindb.consensus.model.LogEntry;
import io.rejoindb.consensus.model.LogIndex;
import io.rejoindb.consensus.model.LogPosition;
import io.rejoindb.consensus.model.MemberName;
import io.rejoindb.consensus.model.Term;
import io.rejoindb.platform.disk.LocalDisk;
import io.rejoindb.storage.ImageImport;
import io.rejoindb.storage.StorageOptions;
import io.rejoindb.storage.Volume;
import io.rejoindb.storage.identity.VolumeOwner;
import io.rejoindb.storage.image.ImageSource;
import io.rejoindb.store.entry.EntryPayload;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Random;
import java.util.UUID;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The identity's version is all that an earlier build reads before it modifies a volume. */
class VolumeFormatTest {
  private static final int VERSION_OFFSET = 16;

  @TempDir Path directory;

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void identityTakesTheFormatOfAnAppendedEntryAndOfAnImage(boolean isApplied) throws IOException {
    try (LocalDisk sourceDisk = LocalDisk.lock(Files.createDirectory(directory.resolve("source")));
        LocalDisk targetDisk = LocalDisk.lock(Files.createDirectory(directory.resolve("target")));
        Volume source = openVolume(sourceDisk);
        Volume target = openVolume(targetDisk)) {
      source.saveState(
          source.getState().withHistory(History.createInitial(new HistoryId(new UUID(1, 1)))));
      List<LogEntry> entries =
          List.of(createEntry(1, GroupFormat.CHUNKS), createEntry(2, GroupFormat.LATEST));
      source.appendEntries(entries.subList(0, 1));
      assertThat(readVersion(sourceDisk)).isEqualTo(1);
      source.appendEntries(entries.subList(1, 2));
      assertThat(readVersion(sourceDisk)).isEqualTo(GroupFormat.LATEST.number());

      if (isApplied) {
        source.applyEntries(entries);
      }
      try (ImageSource image = source.exportImage(true);
          ImageImport staging = target.getInstaller().beginImport(image)) {
        staging.finish();
      }
      target.getInstaller().installImage();
      target.saveState(target.getState());
      assertThat(readVersion(targetDisk)).isEqualTo(GroupFormat.LATEST.number());
    }
  }

  static Volume openVolume(LocalDisk disk) throws IOException {
    return openVolume(disk, StorageOptions.DEFAULT);
  }

  static Volume openVolume(LocalDisk disk, StorageOptions options) throws IOException {
    VolumeOwner owner =
        new VolumeOwner(
            new ClusterId(new UUID(0, 0)), new GroupId(0), new MemberName("orders-0-0"));
    return Volume.open(disk, owner, RocksStoreFactory.createOffline(), options, new Random(1));
  }

  private static LogEntry createEntry(long index, GroupFormat format) {
    return new DataEntry(
        new LogPosition(new Term(1), new LogIndex(index)),
        EntryPayload.encodeChanges(format, List.of()));
  }

  private static int readVersion(LocalDisk disk) throws IOException {
    return ByteBuffer.wrap(disk.readAllBytes("identity-a")).getInt(VERSION_OFFSET);
  }
}

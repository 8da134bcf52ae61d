package io.rejoindb.storage;

import static io.rejoindb.storage.Fixtures.SMALL_LOG;
import static io.rejoindb.storage.Fixtures.createEntries;
import static io.rejoindb.storage.Fixtures.createOwner;
import static io.rejoindb.storage.Fixtures.listSorted;
import static org.assertj.core.api.Assertions.assertThat;

import io.rejoindb.consensus.model.LogEntry;
import io.rejoindb.consensus.model.LogIndex;
import io.rejoindb.storage.image.ImageSource;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The space that a log gives up with its store. The test store reports a size of zero. */
class DiscardedStoreTest {
  private final List<LogEntry> unapplied = createEntries(1, 101, 120, 1000);

  @TempDir Path directory;
  @TempDir Path sourceDirectory;
  private TestVolume replica;

  @BeforeEach
  void writeLongLog() throws IOException {
    replica = new TestVolume(directory, createOwner(0, 0));
    replica.joinHistory();
    replica.volume.retainLog(LogIndex.ZERO);
    replica.commitEach(createEntries(1, 1, 100, 1000));
    for (LogEntry entry : unapplied) {
      replica.volume.appendEntries(List.of(entry));
    }
    replica.volume.runMaintenance();
  }

  @AfterEach
  void closeVolume() throws IOException {
    replica.close();
  }

  @Test
  void discardingFreesTheReportedSpaceAndKeepsTheUnappliedEntries() throws IOException {
    long initialBytes = sumLogBytes();
    long reclaimableBytes = getReclaimableBytes();

    replica.volume.getInstaller().discardStore();
    replica.volume.runMaintenance();

    assertThat(reclaimableBytes).isGreaterThan(SMALL_LOG.maxSegmentBytes());
    assertThat(initialBytes - sumLogBytes()).isEqualTo(reclaimableBytes);
    assertThat(getReclaimableBytes()).isZero();
    replica.reopen();
    assertThat(replica.readFrom(101)).isEqualTo(unapplied);
  }

  @Test
  void aRestartAfterTheMarkerFreesTheSameSpace() throws IOException {
    long expectedBytes = sumLogBytes() - getReclaimableBytes();
    DiscardedStore.writeMarker(
        new DataDirectory(replica.disk, "data-1"), replica.stores.current.getAppliedState());

    replica.reopen();
    replica.volume.runMaintenance();

    assertThat(sumLogBytes()).isEqualTo(expectedBytes);
    assertThat(replica.readFrom(101)).isEqualTo(unapplied);
  }

  @Test
  void theMarkerFitsInTheSpaceThatWasReservedForIt() throws IOException {
    Path reservation = directory.resolve("data-1/discarded-store.new");
    long reservedBytes = reservation.toFile().length();

    replica.volume.getInstaller().discardStore();

    assertThat(reservation).doesNotExist();
    assertThat(directory.resolve("data-1/discarded-store").toFile().length())
        .isBetween(1L, reservedBytes);
  }

  private long getReclaimableBytes() throws IOException {
    try (TestVolume source = new TestVolume(sourceDirectory, createOwner(0, 1))) {
      source.joinHistory();
      try (ImageSource image = source.volume.exportImage(false)) {
        return replica.volume.getInstaller().abandonImport(image.getManifest()).reclaimableBytes();
      }
    }
  }

  private long sumLogBytes() throws IOException {
    return listSorted(directory.resolve("data-1/log")).stream()
        .mapToLong(file -> file.toFile().length())
        .sum();
  }
}

package io.rejoindb.backup.point;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.rejoindb.backup.ArchivedCluster;
import io.rejoindb.backup.archive.ArchiveFrame;
import io.rejoindb.backup.archive.MarkSequence;
import io.rejoindb.backup.restore.RestoredStore;
import io.rejoindb.config.ClusterLayout;
import io.rejoindb.consensus.model.DataEntry;
import io.rejoindb.consensus.model.GroupFormat;
import io.rejoindb.consensus.model.GroupId;
import io.rejoindb.consensus.model.LogIndex;
import io.rejoindb.consensus.model.LogPosition;
import io.rejoindb.consensus.model.Term;
import io.rejoindb.records.keyspace.EntryMark;
import io.rejoindb.records.row.RowKeys;
import io.rejoindb.store.entry.EntryPayload;
import io.rejoindb.store.entry.RowChange;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.List;
import java.util.OptionalLong;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The archive has the entries of another writer at the positions of a backup's last entries. */
class MarkSequenceTest {
  @TempDir Path backups;
  @TempDir Path workDirectory;
  private ArchivedCluster cluster;
  private ArchivedCluster.Group group;

  @BeforeEach
  void createCluster() throws IOException {
    cluster = new ArchivedCluster(backups, new ClusterLayout("orders", 1, 3, 0));
    group = cluster.getGroup(0);
  }

  @AfterEach
  void closeCluster() throws IOException {
    cluster.close();
  }

  @Test
  void aBackupOfLostEntriesIsNotContinued() throws IOException {
    group.setWriterId(1).writeKey("first", 1).archiveAt(1).writeKey("lost", 2);
    cluster.createBackup(3);
    group.rollBackToArchive().setWriterId(2).writeKey("new", 4).archiveAt(6);

    assertThatThrownBy(() -> restoreGroup(5)).hasMessageContaining("was rolled back");
  }

  @Test
  void entriesFromBeforeFormat5AreComparedByTheirClock() {
    // Such a metadata row has six numbers, of which the third is the logged clock.
    byte[] metadata = ByteBuffer.allocate(6 * Long.BYTES).putLong(2 * Long.BYTES, 4_000).array();
    LogPosition position = new LogPosition(new Term(1), new LogIndex(1));
    byte[] payload =
        EntryPayload.encodeChanges(
            new GroupFormat(4), List.of(RowChange.put(RowKeys.METADATA, metadata)));
    ArchiveFrame frame =
        new ArchiveFrame(
            group.archive.historyId(),
            LogPosition.ZERO,
            List.of(new DataEntry(position, payload)),
            0);

    for (long backupMillis : List.of(2_000L, 4_000L)) {
      MarkSequence marks =
          new MarkSequence(position.index(), EntryMark.NONE, OptionalLong.of(backupMillis));
      assertThat(marks.recordFrame(frame)).isEqualTo(backupMillis == 4_000);
    }
  }

  @Test
  void aChangeOfTheWriterIsNoRollback() throws IOException {
    group.setWriterId(1).writeKey("second", 2);
    cluster.createBackup(3);
    group.setWriterId(2).writeKey("third", 4).archiveAt(6);

    assertThatCode(() -> restoreGroup(5)).doesNotThrowAnyException();
  }

  @Test
  void theNextRequestHasTheLastMarkAfterAnElectionAndARestart() throws IOException {
    group.setWriterId(1).writeKey("first", 1).commitEmptyEntry().archiveAt(2);
    assertThat(group.createNextRequest().mark()).isEqualTo(new EntryMark(1, 2));

    group.restartArchiver();
    group.archiveAt(3).restartArchiver();
    assertThat(group.createNextRequest().mark()).isEqualTo(new EntryMark(1, 2));
  }

  private void restoreGroup(double seconds) throws IOException {
    RestorePoint point = cluster.selectTime(seconds);
    RestoredStore.open(point, new GroupId(0), workDirectory).close();
  }
}

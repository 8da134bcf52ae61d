package io.rejoindb.storage.log;

import static io.rejoindb.storage.Fixtures.BLOCK;
import static io.rejoindb.storage.Fixtures.SMALL_LOG;
import static io.rejoindb.storage.Fixtures.createEntries;
import static io.rejoindb.storage.Fixtures.createPosition;
import static io.rejoindb.storage.Fixtures.flipBit;
import static io.rejoindb.storage.Fixtures.listSorted;
import static io.rejoindb.storage.Fixtures.readAll;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.rejoindb.consensus.model.LogIndex;
import io.rejoindb.consensus.model.LogPosition;
import io.rejoindb.consensus.model.Membership;
import io.rejoindb.consensus.model.MembershipEntry;
import io.rejoindb.platform.disk.CorruptDataException;
import io.rejoindb.platform.disk.LocalDisk;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SavedMembershipsTest {

  private static final LogIndex FIRST_INDEX = new LogIndex(1);

  @TempDir Path directory;
  private final List<MembershipEntry> expected = new ArrayList<>();
  private LocalDisk disk;
  private Log log;

  @BeforeEach
  void createLog() throws IOException {
    disk = LocalDisk.lock(directory);
    log = Log.create(disk, "log", SMALL_LOG, 1, LogPosition.ZERO);
    appendEntries(1, 1, 60);
  }

  @AfterEach
  void closeLog() throws IOException {
    log.close();
    disk.close();
  }

  @Test
  void indexedEntriesAreVerifiedByTheirReplayInsteadOfAtOpen() throws IOException {
    log.saveMemberships(FIRST_INDEX);
    appendEntries(1, 61, 90);
    flipBit(listSorted(directory.resolve("log")).get(2), BLOCK + 50);

    assertMembershipsAfterReopening();
    assertThatThrownBy(() -> readAll(log)).isInstanceOf(CorruptDataException.class);
  }

  @Test
  void anIndexOfReplacedEntriesIsIgnored() throws IOException {
    log.saveMemberships(FIRST_INDEX);
    appendEntries(2, 25, 90);
    assertMembershipsAfterReopening();
  }

  @Test
  void anIndexThatStartsTooLateIsIgnored() throws IOException {
    log.saveMemberships(new LogIndex(15));
    assertThat(directory.resolve("log/memberships")).exists();
    assertMembershipsAfterReopening();
  }

  @Test
  void aDamagedIndexIsIgnored() throws IOException {
    log.saveMemberships(FIRST_INDEX);
    flipBit(directory.resolve("log/memberships"), 20);
    assertMembershipsAfterReopening();
  }

  private void appendEntries(long term, long firstIndex, long lastIndex) throws IOException {
    expected.removeIf(entry -> entry.index().value() >= firstIndex);
    for (long index = firstIndex; index <= lastIndex; index++) {
      if (index % 5 == 0) {
        expected.add(new MembershipEntry(createPosition(term, index), new Membership(List.of())));
        log.append(List.of(expected.getLast()));
      } else {
        log.append(createEntries(term, index, index, 1000));
      }
    }
  }

  private void assertMembershipsAfterReopening() throws IOException {
    log.close();
    log = Log.open(disk, "log", SMALL_LOG, 2);
    assertThat(log.loadMemberships(FIRST_INDEX)).isEqualTo(expected);
  }
}

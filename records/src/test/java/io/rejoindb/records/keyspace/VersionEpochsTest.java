package io.rejoindb.records.keyspace;

import static org.assertj.core.api.Assertions.assertThat;

import io.rejoindb.consensus.model.History;
import io.rejoindb.consensus.model.HistoryId;
import io.rejoindb.consensus.model.Term;
import io.rejoindb.store.overlay.RowOverlay;
import io.rejoindb.store.rocks.RocksStateStore;
import io.rejoindb.store.rocks.RocksStoreFactory;
import java.io.IOException;
import java.util.Random;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

class VersionEpochsTest {
  private static final long YEAR_OF_WRITES = 200_000L * 86_400 * 365;

  private final Random random = new Random(1);
  private final History initial = History.createInitial(HistoryId.draw(random));
  @AutoClose private final RocksStateStore store;

  VersionEpochsTest() throws IOException {
    store = (RocksStateStore) RocksStoreFactory.createOffline().openInMemory();
  }

  @Test
  void aNewLeaderContinuesTheVersionsOfItsHistory() {
    History successor = initial.advanceToEpoch(1, random);

    assertThat(allocateInEach(initial, initial)).isEqualTo(2);
    assertThat(allocateInEach(successor, successor)).isEqualTo(allocateInEach(successor) + 1);
  }

  @Test
  void leadersThatLackEachOthersEntriesIssueDistinctVersions() {
    long uncommittedCount = 1_000_000;

    assertThat(allocateInTerms(2)).isGreaterThan(allocateInTerms(1) + uncommittedCount);
    assertThat(allocateInTerms(1, 3)).isGreaterThan(allocateInTerms(2) + uncommittedCount);
    assertThat(allocateInTerms(2, 3, 3)).isEqualTo(allocateInTerms(3) + 2);
  }

  @Test
  void successorsOfOneAncestorStartFarApart() {
    long[] versions =
        LongStream.generate(() -> allocateInEach(initial, initial.advanceToEpoch(1, random)))
            .limit(20)
            .sorted()
            .toArray();

    assertThat(versions[0]).isGreaterThan(YEAR_OF_WRITES);
    for (int i = 1; i < versions.length; i++) {
      assertThat(versions[i] - versions[i - 1]).isGreaterThan(1_000_000_000);
    }
  }

  @Test
  void aHistoryLeavesTheRangeOfVersionsThatAreAheadOfItsEpoch() {
    History source = initial.advanceToEpoch(3, random);

    assertThat(allocateInEach(source, initial.advanceToEpoch(1, random)))
        .isGreaterThan(allocateInEach(source) + YEAR_OF_WRITES);
  }

  @Test
  void versionsOfEpoch127AreExactAsDoubles() {
    assertThat(allocateInEach(initial.advanceToEpoch(127, random)) + 5 * YEAR_OF_WRITES)
        .isLessThan(1L << 53);
  }

  private long allocateInTerms(long... terms) {
    KeyspaceWriter keyspace =
        new KeyspaceWriter(new RowOverlay(store.getLatestRows()), initial, TokenPolicy.DEFAULT);
    long version = 0;
    for (long term : terms) {
      keyspace.getEntries().enterTerm(new Term(term));
      version = keyspace.getRecords().allocateValueId();
      keyspace.getEntries().sealEntry();
    }
    return version;
  }

  /** From an empty store, allocates a version in a session of each history. Returns the last. */
  private long allocateInEach(History... histories) {
    RowOverlay overlay = new RowOverlay(store.getLatestRows());
    long version = 0;
    for (History history : histories) {
      KeyspaceWriter keyspace = new KeyspaceWriter(overlay, history, TokenPolicy.DEFAULT);
      version = keyspace.getRecords().allocateValueId();
      keyspace.getEntries().sealEntry();
    }
    return version;
  }
}

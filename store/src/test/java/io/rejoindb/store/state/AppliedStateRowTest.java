package io.rejoindb.store.state;

import static org.assertj.core.api.Assertions.assertThat;

import io.rejoindb.consensus.model.DataEntry;
import io.rejoindb.consensus.model.GroupFormat;
import io.rejoindb.consensus.model.LogEntry;
import io.rejoindb.consensus.model.LogIndex;
import io.rejoindb.consensus.model.LogPosition;
import io.rejoindb.consensus.model.MemberKind;
import io.rejoindb.consensus.model.MemberName;
import io.rejoindb.consensus.model.Membership;
import io.rejoindb.consensus.model.MembershipEntry;
import io.rejoindb.consensus.model.Seat;
import io.rejoindb.consensus.model.Term;
import io.rejoindb.storage.state.AppliedState;
import io.rejoindb.store.entry.EntryPayload;
import io.rejoindb.store.rocks.RocksStoreFixture;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.rocksdb.ReadOptions;

/** The row is part of the digest that replicas compare. */
class AppliedStateRowTest extends RocksStoreFixture {
  @Test
  void restartsAroundAnUpgradeDoNotChangeTheRow() throws Exception {
    List<LogEntry> entries =
        List.of(
            createEntry(1, GroupFormat.CHUNKS),
            createEntry(2, GroupFormat.LATEST),
            createEntry(3, GroupFormat.LATEST));
    AppliedStateRow row = new AppliedStateRow(GroupFormat.INITIAL, AppliedState.EMPTY);
    AppliedStateRow expectedRow = row.advance(entries);

    try (ReadOptions options = new ReadOptions()) {
      for (LogEntry entry : entries) {
        database.put(
            AppliedStateRow.KEY.bytes(), row.advance(List.of(entry)).createChange().operand());
        row = AppliedStateRow.read(database, options);
      }
    }

    assertThat(row).isEqualTo(expectedRow);
    assertThat(row.state().lineage().getMaxRecoveryTerm()).isEqualTo(new Term(2));
  }

  @Test
  void recoveriesAreStoredInTheLatestFormatButNotCompared() {
    LogEntry recovery = createRecovery(2);
    AppliedStateRow empty = new AppliedStateRow(GroupFormat.INITIAL, AppliedState.EMPTY);
    AppliedStateRow latest = empty.advance(List.of(createEntry(1, GroupFormat.LATEST), recovery));
    AppliedStateRow earlier =
        empty.advance(List.of(createEntry(1, GroupFormat.SLOT_TAGS), recovery));
    byte[] bytes = latest.createChange().operand();

    assertThat(AppliedStateRow.decodeState(bytes).lineage().recoveries())
        .isEqualTo(latest.state().lineage().recoveries())
        .hasSize(1);
    assertThat(AppliedStateRow.decodeState(AppliedStateRow.removeRecoveries(bytes)))
        .isEqualTo(latest.state().withLineage(latest.state().lineage().keepLast(0)));
    assertThat(earlier.state().lineage().recoveries()).isEmpty();
  }

  @Test
  void theStoreKeepsEveryRecoveryButEachBatchRewritesOnlyTheLastEight() throws Exception {
    store.apply(List.of(createEntry(1, GroupFormat.LATEST)));
    for (int index = 2; index <= 21; index++) {
      store.apply(List.of(createRecovery(index)));
    }

    try (ReadOptions options = new ReadOptions()) {
      AppliedStateRow row = AppliedStateRow.read(database, options);
      assertThat(row.state().lineage().recoveries()).hasSize(20);
      assertThat(
              AppliedStateRow.decodeState(database.get(AppliedStateRow.KEY.bytes()))
                  .lineage()
                  .recoveries())
          .hasSize(8);
      assertThat(row.advance(List.of(createEntry(22, GroupFormat.LATEST))).createChanges(row))
          .hasSize(1);
    }
  }

  private static LogEntry createRecovery(long termAndIndex) {
    return new MembershipEntry(
        new LogPosition(new Term(termAndIndex), new LogIndex(termAndIndex)),
        new Membership(
            Stream.of("a", "b", "c")
                .map(name -> Seat.createAbsent(new MemberName(name), MemberKind.DATA))
                .toList()));
  }

  private static LogEntry createEntry(long termAndIndex, GroupFormat format) {
    return new DataEntry(
        new LogPosition(new Term(termAndIndex), new LogIndex(termAndIndex)),
        EntryPayload.encodeChanges(format, List.of()));
  }
}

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
    assertThat(row.state().maxRecoveryTerm()).isEqualTo(new Term(2));
  }

  @Test
  void recoveriesAreStoredInTheLatestFormatButNotCompared() {
    LogEntry recovery =
        new MembershipEntry(
            new LogPosition(new Term(2), new LogIndex(2)),
            new Membership(
                Stream.of("a", "b", "c")
                    .map(name -> Seat.createAbsent(new MemberName(name), MemberKind.DATA))
                    .toList()));
    AppliedStateRow empty = new AppliedStateRow(GroupFormat.INITIAL, AppliedState.EMPTY);
    AppliedStateRow latest = empty.advance(List.of(createEntry(1, GroupFormat.LATEST), recovery));
    AppliedStateRow earlier =
        empty.advance(List.of(createEntry(1, GroupFormat.SLOT_TAGS), recovery));
    byte[] bytes = latest.createChange().operand();

    assertThat(AppliedStateRow.decodeState(bytes).recoveries())
        .isEqualTo(latest.state().recoveries())
        .hasSize(1);
    assertThat(AppliedStateRow.decodeState(AppliedStateRow.removeRecoveries(bytes)))
        .isEqualTo(latest.state().withRecoveries(List.of()));
    assertThat(earlier.state().recoveries()).isEmpty();
  }

  private static LogEntry createEntry(long termAndIndex, GroupFormat format) {
    return new DataEntry(
        new LogPosition(new Term(termAndIndex), new LogIndex(termAndIndex)),
        EntryPayload.encodeChanges(format, List.of()));
  }
}

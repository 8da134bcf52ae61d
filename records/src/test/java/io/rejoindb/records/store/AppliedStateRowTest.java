package io.rejoindb.records.store;

import static org.assertj.core.api.Assertions.assertThat;

import io.rejoindb.consensus.model.DataEntry;
import io.rejoindb.consensus.model.GroupFormat;
import io.rejoindb.consensus.model.LogEntry;
import io.rejoindb.consensus.model.LogIndex;
import io.rejoindb.consensus.model.LogPosition;
import io.rejoindb.consensus.model.Term;
import io.rejoindb.storage.AppliedState;
import java.util.List;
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

  private static LogEntry createEntry(long termAndIndex, GroupFormat format) {
    return new DataEntry(
        new LogPosition(new Term(termAndIndex), new LogIndex(termAndIndex)),
        EntryPayload.encodeChanges(format, List.of()));
  }
}

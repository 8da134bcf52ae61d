package io.rejoindb.backup;

import static org.assertj.core.api.Assertions.assertThat;

import io.rejoindb.config.ClusterLayout;
import io.rejoindb.consensus.model.DataEntry;
import io.rejoindb.consensus.model.LogEntry;
import io.rejoindb.consensus.model.LogIndex;
import io.rejoindb.consensus.model.LogPosition;
import io.rejoindb.consensus.model.Term;
import io.rejoindb.consensus.port.EntryQueryResult.Failure;
import io.rejoindb.transfer.ArchiveReply;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class LoggedClockCheckTest {
  /** The log has writes at the indexes 1 and 2, and then the empty entries of two later terms. */
  @ParameterizedTest
  @CsvSource({"5, 1, CONFIRMED", "6, 1, CONTRADICTED", "5, 2, COMPACTED"})
  void comparesTheLastWriteBehindEntriesWithoutData(
      int writeSeconds, int baseIndex, LoggedClockCheck.Result expected, @TempDir Path backups)
      throws IOException {
    try (var cluster = new ArchivedCluster(backups, new ClusterLayout("orders", 1, 3, 0))) {
      ArchivedCluster.Group group = cluster.getGroup(0).writeKey("a", 5).archiveAt(5);
      List<LogEntry> entries = new ArrayList<>(group.getArchivedEntries());
      for (int term : List.of(4, 5)) {
        LogIndex index = new LogIndex(entries.size() + 1);
        entries.add(new DataEntry(new LogPosition(new Term(term), index), new byte[0]));
      }
      var check =
          new LoggedClockCheck(
              group.archive.historyId(),
              entries.getLast().position(),
              ArchivedCluster.toInstant(writeSeconds).toEpochMilli());

      assertThat(check.compareWithLog(request -> readEntries(entries, baseIndex, request.after())))
          .isEqualTo(expected);
    }
  }

  private static ArchiveReply readEntries(List<LogEntry> log, int baseIndex, LogPosition after) {
    int index = Math.toIntExact(after.index().value());
    if (index < baseIndex) {
      return new ArchiveReply(Failure.COMPACTED, List.of(), 0, null);
    }
    return log.get(index - 1).position().equals(after)
        ? new ArchiveReply(null, log.subList(index, log.size()), 0, null)
        : new ArchiveReply(Failure.OTHER_HISTORY, List.of(), 0, null);
  }
}

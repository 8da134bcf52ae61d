package io.rejoindb.backup.point;

import io.rejoindb.consensus.model.LogEntry;
import io.rejoindb.consensus.model.LogPosition;
import io.rejoindb.store.RowReader;
import java.io.IOException;
import java.util.List;
import java.util.function.Function;

/** The rows of one group's backup, onto which its archive is replayed. */
public interface ReplayStore {
  /** Returns the position of the last applied entry. */
  LogPosition getPosition();

  void applyEntries(List<LogEntry> entries) throws IOException;

  <T> T readRows(Function<RowReader, T> reader);
}

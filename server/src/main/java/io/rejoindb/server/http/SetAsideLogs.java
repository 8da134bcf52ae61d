package io.rejoindb.server.http;

import io.rejoindb.admin.protocol.ProcessStatus;
import io.rejoindb.storage.CorruptLog;

/** Converts a volume's record of a set-aside log to its form in the status. */
public final class SetAsideLogs {
  private SetAsideLogs() {}

  public static ProcessStatus.SetAsideLog convertLog(CorruptLog log) {
    CorruptLog previous = log.previous();
    return new ProcessStatus.SetAsideLog(
        log.historyId(),
        log.lastPosition(),
        log.restorableHistory() != null,
        previous == null ? null : convertLog(previous));
  }
}

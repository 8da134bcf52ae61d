package io.rejoindb.backup;

import io.rejoindb.consensus.model.HistoryId;
import io.rejoindb.consensus.model.LogIndex;
import io.rejoindb.consensus.model.LogPosition;
import io.rejoindb.consensus.model.Term;
import io.rejoindb.records.keyspace.LoggedState;
import io.rejoindb.transfer.ArchiveReply;
import io.rejoindb.transfer.ArchiveRequest;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Detects a rollback among entries without marks: the last data entry up to {@code position} then
 * has another logged clock than {@code clockMillis}, which is 0 if there was no data entry.
 */
record LoggedClockCheck(HistoryId historyId, LogPosition position, long clockMillis) {
  /** Bounds the requests for an entry that no log has. */
  private static final int MAX_TERM_STEP = 100;

  enum Result {
    CONFIRMED,
    CONTRADICTED,
    /** The last data entry cannot be read any more, so a rollback is possible. */
    COMPACTED,
    UNAVAILABLE
  }

  /**
   * Reads the leader's log backwards from {@code position}, which it must have.
   *
   * @param replyFetcher returns null without a leader
   */
  Result compareWithLog(Function<ArchiveRequest, @Nullable ArchiveReply> replyFetcher) {
    for (LogPosition current = position; !current.equals(LogPosition.ZERO); ) {
      LogIndex index = new LogIndex(current.index().value() - 1);
      long term = index.equals(LogIndex.ZERO) ? 0 : current.term().value();
      long minTerm = Math.max(0, term - MAX_TERM_STEP);
      ArchiveReply reply;
      // A request needs the term of the previous entry, which may be an earlier one.
      do {
        current = new LogPosition(new Term(term), index);
        reply = replyFetcher.apply(new ArchiveRequest(historyId, current));
      } while (reply != null && reply.failure() != null && --term >= minTerm);
      if (reply != null && reply.failure() != null) {
        return Result.COMPACTED;
      }
      if (reply == null || reply.entries().isEmpty()) {
        return Result.UNAVAILABLE;
      }
      long foundMillis = LoggedState.readClockMillis(reply.entries().getFirst());
      if (foundMillis != 0) {
        return compareClock(foundMillis);
      }
    }
    return compareClock(0);
  }

  private Result compareClock(long foundMillis) {
    return foundMillis == clockMillis ? Result.CONFIRMED : Result.CONTRADICTED;
  }
}

package io.rejoindb.consensus.stream;

import io.rejoindb.consensus.leader.Leadership;
import io.rejoindb.consensus.log.ReplicatedLog;
import io.rejoindb.consensus.model.LogEntry;
import io.rejoindb.consensus.model.LogIndex;
import io.rejoindb.consensus.model.LogPosition;
import io.rejoindb.consensus.port.EntryQuery;
import io.rejoindb.consensus.port.EntryQueryResult;
import io.rejoindb.consensus.port.EntryQueryResult.Failure;
import io.rejoindb.consensus.port.ReadCallback;
import io.rejoindb.consensus.port.ServingSession;
import io.rejoindb.consensus.state.Timers;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Objects;
import java.util.Queue;
import java.util.function.Consumer;

/**
 * Answers a leader's {@link EntryQuery}s from its cache, its volume or its peers. One query at a
 * time reads a volume, so that readers cannot crowd out a follower's catch-up. No reader holds back
 * compaction.
 */
public final class EntryStream {
  /** Keeps a reader that follows the end of the log off the disk. */
  private static final int CACHED_BYTE_COUNT = 4 << 20;

  private static final long CACHE_DURATION = Duration.ofSeconds(1).toNanos();

  private final Timers timers;
  private final ReplicatedLog log;
  private final Leadership leadership;
  private final PeerLogReader peerLogs;
  private final Queue<Query> commitQueue = new ArrayDeque<>();
  private final Queue<Query> volumeQueue = new ArrayDeque<>();
  private boolean readingVolume;
  private long cacheDeadline = Timers.MIN_TIME;

  private record Query(
      ServingSession session,
      LogPosition after,
      int maxByteCount,
      long deadline,
      Consumer<EntryQueryResult> callback) {}

  public EntryStream(
      Timers timers, ReplicatedLog log, Leadership leadership, PeerLogReader peerLogs) {
    this.timers = timers;
    this.log = log;
    this.leadership = leadership;
    this.peerLogs = peerLogs;
  }

  public void addQuery(
      ServingSession session, EntryQuery query, Consumer<EntryQueryResult> callback) {
    LogPosition after = Objects.requireNonNullElse(query.after(), log.getCommitPosition());
    if (query.historyId().equals(session.history().id()) && mayBeCommitted(after)) {
      long deadline = timers.now() + Math.min(query.waitNanos(), Timers.NEVER);
      commitQueue.add(new Query(session, after, query.maxByteCount(), deadline, callback));
      return;
    }
    // A deposed leader does not know the positions and histories of its successors.
    leadership.confirmRead(
        session,
        new ReadCallback() {
          @Override
          public void onConfirmed(LogIndex readIndex) {
            callback.accept(Failure.OTHER_HISTORY);
          }

          @Override
          public void onRejected() {
            callback.accept(Failure.UNAVAILABLE);
          }
        });
  }

  private boolean mayBeCommitted(LogPosition position) {
    return log.getBase().index().isAfter(position.index())
        || (log.contains(position) && log.getCommitIndex().isAtLeast(position.index()));
  }

  /** Returns how many bytes of consumed entries the log should keep in its cache. */
  public long getCachedByteCount() {
    return timers.isDue(cacheDeadline) || !leadership.isServing() ? 0 : CACHED_BYTE_COUNT;
  }

  /** Answers the queries that are due. */
  public void flush() {
    for (int count = commitQueue.size(); count > 0; count--) {
      cacheDeadline = timers.now() + CACHE_DURATION;
      advanceQuery(commitQueue.remove());
    }
    while (!readingVolume && !volumeQueue.isEmpty()) {
      readVolume(volumeQueue.remove());
    }
  }

  private void advanceQuery(Query query) {
    if (!leadership.isServing(query.session)) {
      query.callback.accept(Failure.UNAVAILABLE);
    } else if (log.getCommitIndex().isAfter(query.after.index())) {
      List<LogEntry> entries =
          log.getCachedEntries(
              query.after.index().next(), log.getCommitIndex(), query.maxByteCount);
      if (entries.isEmpty()) {
        volumeQueue.add(query);
      } else {
        completeQuery(query, entries);
      }
    } else if (timers.isDue(query.deadline)) {
      completeQuery(query, List.of());
    } else {
      timers.schedulePass(query.deadline);
      commitQueue.add(query);
    }
  }

  private void readVolume(Query query) {
    if (!leadership.isServing(query.session)) {
      query.callback.accept(Failure.UNAVAILABLE);
      return;
    }
    readingVolume = true;
    Consumer<List<LogEntry>> onRead =
        entries -> {
          readingVolume = false;
          completeQuery(query, entries);
        };
    Consumer<Failure> onFailure =
        failure -> {
          readingVolume = false;
          query.callback.accept(failure);
        };
    log.readEntries(
        query.after.index().next(),
        log.getCommitIndex(),
        query.maxByteCount,
        entries -> {
          if (entries.isEmpty()) {
            peerLogs.readEntries(query.after, query.maxByteCount, onRead, onFailure);
          } else {
            onRead.accept(entries);
          }
        });
  }

  private void completeQuery(Query query, List<LogEntry> entries) {
    query.callback.accept(new EntryQueryResult.Entries(query.after, entries, log.getCommitIndex()));
  }
}

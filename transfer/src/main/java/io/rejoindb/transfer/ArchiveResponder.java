package io.rejoindb.transfer;

import io.rejoindb.consensus.Replica;
import io.rejoindb.consensus.model.AgreedTime;
import io.rejoindb.consensus.model.HistoryId;
import io.rejoindb.consensus.model.LogEntry;
import io.rejoindb.consensus.model.LogIndex;
import io.rejoindb.consensus.model.LogPosition;
import io.rejoindb.consensus.port.EntryQuery;
import io.rejoindb.consensus.port.EntryQueryResult;
import io.rejoindb.consensus.port.EntryQueryResult.Failure;
import io.rejoindb.consensus.port.ReadCallback;
import io.rejoindb.consensus.port.ServingSession;
import io.rejoindb.records.keyspace.EntryMark;
import io.rejoindb.records.keyspace.LoggedState;
import io.rejoindb.records.keyspace.Timeline;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Computes a leader's reply to one {@link ArchiveRequest}. It is deterministic. */
public final class ArchiveResponder {
  private static final int QUERY_BYTES = 512 << 10;

  /** The replica that answers. */
  public interface Host {
    @Nullable ServingSession findSession();

    @Nullable AgreedTime findTime();

    /** Returns the timeline of the committed entries, or null unless the replica serves. */
    @Nullable Timeline findTimeline();

    /**
     * Runs {@code action} on the core, and passes its result to {@code callback}. A core that stops
     * never calls back.
     */
    <T> void callCore(BiConsumer<Replica, Consumer<T>> action, Consumer<T> callback);
  }

  private final Host host;
  private final ServingSession session;
  private final ArchiveRequest request;
  private final long maxBytes;
  private final Consumer<ArchiveReply> callback;

  // These two are read before the leadership is confirmed, so the read index covers them.
  private final long timeMillis;
  private final EntryMark committedMark;

  private final List<LogEntry> entries = new ArrayList<>();

  private ArchiveResponder(
      Host host,
      ServingSession session,
      EntryMark committedMark,
      ArchiveRequest request,
      long maxBytes,
      Consumer<ArchiveReply> callback) {
    this.host = host;
    this.session = session;
    this.committedMark = committedMark;
    this.request = request;
    this.maxBytes = maxBytes;
    this.callback = callback;
    timeMillis = ArchiveReply.computeCoveredMillis(host.findTime());
  }

  /** Answers with the committed entries, and stops reading further ones after {@code maxBytes}. */
  public static void computeReply(
      Host host, ArchiveRequest request, long maxBytes, Consumer<ArchiveReply> callback) {
    ServingSession session = host.findSession();
    Timeline timeline = host.findTimeline();
    if (session == null || timeline == null) {
      callback.accept(ArchiveReply.UNAVAILABLE);
      return;
    }
    ArchiveResponder responder =
        new ArchiveResponder(host, session, timeline.last(), request, maxBytes, callback);
    host.callCore(responder::confirmLeadership, responder::handleConfirmation);
  }

  public static long sumBytes(List<LogEntry> entries) {
    return entries.stream().mapToLong(LogEntry::estimateByteCount).sum();
  }

  private void confirmLeadership(Replica replica, Consumer<Optional<LogIndex>> onReadIndex) {
    replica.confirmRead(
        session,
        new ReadCallback() {
          @Override
          public void onConfirmed(LogIndex readIndex) {
            onReadIndex.accept(Optional.of(readIndex));
          }

          @Override
          public void onRejected() {
            onReadIndex.accept(Optional.empty());
          }
        });
  }

  private void handleConfirmation(Optional<LogIndex> readIndex) {
    Timeline timeline = host.findTimeline();
    if (readIndex.isEmpty() || timeline == null) {
      callback.accept(ArchiveReply.UNAVAILABLE);
    } else if (timeline.contains(request.mark())) {
      readEntries(request.after(), readIndex.get());
    } else {
      sendFailure(Failure.OTHER_HISTORY);
    }
  }

  private void readEntries(LogPosition after, LogIndex readIndex) {
    queryEntries(
        request.historyId(),
        after,
        result -> {
          switch (result) {
            case Failure failure when entries.isEmpty() -> sendFailure(failure);
            case Failure _ -> sendEntries(0);
            case EntryQueryResult.Entries found -> {
              entries.addAll(found.entries());
              if (found.getLastPosition().index().isAtLeast(readIndex)) {
                sendEntries(timeMillis);
              } else if (sumBytes(entries) >= maxBytes) {
                sendEntries(0);
              } else {
                readEntries(found.getLastPosition(), readIndex);
              }
            }
          }
        });
  }

  private void sendEntries(long coveredMillis) {
    if (skipsMark(coveredMillis)) {
      sendFailure(Failure.OTHER_HISTORY);
    } else {
      callback.accept(new ArchiveReply(null, entries, coveredMillis, null));
    }
  }

  /**
   * Returns whether the log has a data entry between the request's mark and the reply. After a
   * rollback, one can have the index of a membership entry that the archiver has passed.
   */
  private boolean skipsMark(long coveredMillis) {
    EntryMark mark = request.mark();
    return mark.isPresent()
        && entries.stream()
            .map(LoggedState::readMark)
            .filter(EntryMark::isPresent)
            .findFirst()
            .map(next -> next.number() != mark.number() + 1)
            .orElse(coveredMillis != 0 && committedMark.number() > mark.number());
  }

  private void sendFailure(Failure failure) {
    HistoryId historyId = session.history().id();
    queryEntries(
        historyId,
        null,
        result ->
            callback.accept(
                failure != Failure.UNAVAILABLE && result instanceof EntryQueryResult.Entries end
                    ? new ArchiveReply(
                        failure, List.of(), 0, new ArchiveRequest(historyId, end.after()))
                    : ArchiveReply.UNAVAILABLE));
  }

  private void queryEntries(
      HistoryId historyId, @Nullable LogPosition after, Consumer<EntryQueryResult> onResult) {
    EntryQuery query = new EntryQuery(historyId, after, QUERY_BYTES, 0);
    host.callCore((replica, result) -> replica.queryEntries(session, query, result), onResult);
  }
}

package io.rejoindb.server.volume;

import static java.util.Objects.requireNonNull;

import io.netty.channel.Channel;
import io.rejoindb.consensus.Replica;
import io.rejoindb.consensus.model.GroupId;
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
import io.rejoindb.server.node.NodeHandle;
import io.rejoindb.storage.image.ImageUnavailableException;
import io.rejoindb.transfer.ArchiveReply;
import io.rejoindb.transfer.ArchiveRequest;
import io.rejoindb.transfer.FrameConnection;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Serves a leader's committed entries to archivers, with a thread for each connection. */
public record LogServer(NodeHandle node, GroupId group) {
  private static final Logger LOG = LoggerFactory.getLogger(LogServer.class);
  private static final int QUERY_BYTES = 512 << 10;
  private static final int MAX_REPLY_BYTES = 4 << 20;
  private static final Duration IDLE_TIMEOUT = Duration.ofSeconds(30);

  /** The next request follows the transfer of a reply, which may be this slow. */
  private static final int MIN_BYTES_PER_SECOND = 16 << 10;

  public void acceptChannel(Channel channel) {
    FrameConnection connection = FrameConnection.attach(channel);
    Thread.ofPlatform().name("log-server").daemon().start(() -> serveConnection(connection));
  }

  private void serveConnection(FrameConnection connection) {
    try (connection) {
      // Each reply costs a round trip and a confirmation, so replies grow while the archiver lags.
      for (long replyBytes = 0; ; ) {
        ArchiveReply reply =
            computeReply(
                connection.receive(
                    ArchiveRequest::read,
                    IDLE_TIMEOUT.plusSeconds(replyBytes / MIN_BYTES_PER_SECOND)),
                Math.min(2 * replyBytes, MAX_REPLY_BYTES));
        connection.send(reply, ArchiveReply::write);
        replyBytes = sumBytes(reply.entries());
      }
    } catch (ImageUnavailableException | CompletionException failure) {
      LOG.debug("closing a log connection: {}", failure.toString());
    }
  }

  private ArchiveReply computeReply(ArchiveRequest request, long maxBytes) {
    ServingSession session = node.getView(group).session();
    long timeMillis = ArchiveReply.computeCoveredMillis(node.getGroupClock().findTime());
    Timeline earlierTimeline = findTimeline();
    LogIndex readIndex = session == null ? null : confirmLeadership(session).orElse(null);
    Timeline timeline = findTimeline();
    if (session == null || readIndex == null || earlierTimeline == null || timeline == null) {
      return ArchiveReply.UNAVAILABLE;
    }
    if (!timeline.contains(request.mark())) {
      return describeFailure(session, Failure.OTHER_HISTORY);
    }
    ArchiveReply reply = readEntries(session, request, readIndex, timeMillis, maxBytes);
    return skipsMark(request.mark(), reply, earlierTimeline.last())
        ? describeFailure(session, Failure.OTHER_HISTORY)
        : reply;
  }

  private @Nullable Timeline findTimeline() {
    return requireNonNull(node.findRecordService()).getRequestService().findTimeline();
  }

  /**
   * Returns whether the log has a data entry between {@code mark} and {@code reply}. After a
   * rollback, one can have the index of a membership entry that the archiver has passed.
   *
   * @param committedMark one that was committed before the read index of {@code reply}
   */
  private static boolean skipsMark(EntryMark mark, ArchiveReply reply, EntryMark committedMark) {
    return mark.isPresent()
        && reply.entries().stream()
            .map(LoggedState::readMark)
            .filter(EntryMark::isPresent)
            .findFirst()
            .map(next -> next.number() != mark.number() + 1)
            .orElse(reply.coveredMillis() != 0 && committedMark.number() > mark.number());
  }

  private ArchiveReply readEntries(
      ServingSession session,
      ArchiveRequest request,
      LogIndex readIndex,
      long timeMillis,
      long maxBytes) {
    List<LogEntry> entries = new ArrayList<>();
    LogPosition position = request.after();
    do {
      switch (queryEntries(session, request.historyId(), position)) {
        case Failure failure -> {
          return entries.isEmpty()
              ? describeFailure(session, failure)
              : new ArchiveReply(null, entries, 0, null);
        }
        case EntryQueryResult.Entries found -> {
          entries.addAll(found.entries());
          position = found.getLastPosition();
        }
      }
    } while (readIndex.isAfter(position.index()) && sumBytes(entries) < maxBytes);
    return new ArchiveReply(
        null, entries, position.index().isAtLeast(readIndex) ? timeMillis : 0, null);
  }

  private static long sumBytes(List<LogEntry> entries) {
    return entries.stream().mapToLong(LogEntry::estimateByteCount).sum();
  }

  private ArchiveReply describeFailure(ServingSession session, Failure failure) {
    HistoryId historyId = session.history().id();
    return failure != Failure.UNAVAILABLE
            && queryEntries(session, historyId, null) instanceof EntryQueryResult.Entries end
        ? new ArchiveReply(failure, List.of(), 0, new ArchiveRequest(historyId, end.after()))
        : ArchiveReply.UNAVAILABLE;
  }

  private EntryQueryResult queryEntries(
      ServingSession session, HistoryId historyId, @Nullable LogPosition after) {
    EntryQuery query = new EntryQuery(historyId, after, QUERY_BYTES, 0);
    return waitForCore((replica, callback) -> replica.queryEntries(session, query, callback));
  }

  private Optional<LogIndex> confirmLeadership(ServingSession session) {
    return waitForCore((replica, callback) ->
        replica.confirmRead(
            session,
            new ReadCallback() {
              @Override
              public void onConfirmed(LogIndex readIndex) {
                callback.accept(Optional.of(readIndex));
              }

              @Override
              public void onRejected() {
                callback.accept(Optional.empty());
              }
            }));
  }

  /** A core that stops never calls back, which ends in a timeout. */
  private <T> T waitForCore(BiConsumer<Replica, Consumer<T>> action) {
    return node.callCore(
            group,
            replica -> {
              CompletableFuture<T> result = new CompletableFuture<>();
              action.accept(replica, result::complete);
              return result;
            })
        .thenCompose(result -> result)
        .orTimeout(ArchiveRequest.TIMEOUT.toMillis(), TimeUnit.MILLISECONDS)
        .join();
  }
}

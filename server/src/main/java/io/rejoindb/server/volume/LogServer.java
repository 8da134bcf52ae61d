package io.rejoindb.server.volume;

import static java.util.Objects.requireNonNull;

import io.netty.channel.Channel;
import io.rejoindb.consensus.Replica;
import io.rejoindb.consensus.model.AgreedTime;
import io.rejoindb.consensus.model.GroupId;
import io.rejoindb.consensus.model.LogIndex;
import io.rejoindb.consensus.port.ServingSession;
import io.rejoindb.records.keyspace.Timeline;
import io.rejoindb.server.node.NodeHandle;
import io.rejoindb.storage.image.ImageUnavailableException;
import io.rejoindb.transfer.ArchiveReply;
import io.rejoindb.transfer.ArchiveRequest;
import io.rejoindb.transfer.ArchiveResponder;
import io.rejoindb.transfer.FrameConnection;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Serves a leader's committed entries to archivers, with a thread for each connection. */
public final class LogServer implements ArchiveResponder.Host {
  private static final Logger LOG = LoggerFactory.getLogger(LogServer.class);
  private static final int MAX_REPLY_BYTES = 4 << 20;
  private static final Duration IDLE_TIMEOUT = Duration.ofSeconds(30);

  /** The next request follows the transfer of a reply, which may be this slow. */
  private static final int MIN_BYTES_PER_SECOND = 16 << 10;

  /** The archiver needs the entries from {@code nextIndex} on, as it told {@code session}. */
  private record ArchivePosition(ServingSession session, LogIndex nextIndex) {}

  private final NodeHandle node;
  private final GroupId group;
  private volatile @Nullable ArchivePosition archivePosition;

  public LogServer(NodeHandle node, GroupId group) {
    this.node = node;
    this.group = group;
  }

  /** Returns null after a change of leader, since the archiver may have advanced at another. */
  public @Nullable LogIndex findFirstUnarchivedIndex() {
    ArchivePosition position = archivePosition;
    return position != null && position.session.equals(findSession()) ? position.nextIndex : null;
  }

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
        replyBytes = ArchiveResponder.sumBytes(reply.entries());
      }
    } catch (ImageUnavailableException | CompletionException failure) {
      LOG.debug("closing a log connection: {}", failure.toString());
    }
  }

  private ArchiveReply computeReply(ArchiveRequest request, long maxBytes) {
    ServingSession session = findSession();
    CompletableFuture<ArchiveReply> pendingReply = new CompletableFuture<>();
    ArchiveResponder.computeReply(this, request, maxBytes, pendingReply::complete);
    ArchiveReply reply = pendingReply.join();
    // A backup asks only for the time, and sends no mark.
    if (session != null && reply.failure() == null && request.mark().isPresent()) {
      archivePosition = new ArchivePosition(session, request.after().index().next());
    }
    return reply;
  }

  @Override
  public @Nullable ServingSession findSession() {
    return node.getView(group).session();
  }

  @Override
  public @Nullable AgreedTime findTime() {
    return node.getGroupClock().findTime();
  }

  @Override
  public @Nullable Timeline findTimeline() {
    return requireNonNull(node.findRecordService()).getRequestService().findTimeline();
  }

  /** Blocks, so that {@code callback} runs on the connection's thread. It ends in a timeout. */
  @Override
  public <T> void callCore(BiConsumer<Replica, Consumer<T>> action, Consumer<T> callback) {
    callback.accept(
        node.callCore(
                group,
                replica -> {
                  CompletableFuture<T> result = new CompletableFuture<>();
                  action.accept(replica, result::complete);
                  return result;
                })
            .thenCompose(result -> result)
            .orTimeout(ArchiveRequest.TIMEOUT.toMillis(), TimeUnit.MILLISECONDS)
            .join());
  }
}

package io.rejoindb.server.frontend;

import static java.util.Objects.requireNonNull;

import io.rejoindb.records.Request;
import io.rejoindb.resp.Reply;
import io.rejoindb.resp.RespVersion;
import java.util.concurrent.CompletableFuture;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** One command of a connection, from its arrival until its reply is encoded. */
final class Exchange {
  private static final int OVERHEAD_BYTES = 128;

  private final @Nullable Request request;
  private final @Nullable UnaryOperator<Reply> replyMapper;
  private final @Nullable CompletableFuture<Reply> futureReply;

  private @Nullable Reply reply;
  private RespVersion version = RespVersion.RESP2;
  private long arrivalNanos;
  private long sizeBytes;

  private Exchange(
      @Nullable Request request,
      @Nullable UnaryOperator<Reply> replyMapper,
      @Nullable CompletableFuture<Reply> futureReply) {
    this.request = request;
    this.replyMapper = replyMapper;
    this.futureReply = futureReply;
  }

  static Exchange ofReply(Reply reply) {
    Exchange exchange = new Exchange(null, null, null);
    exchange.reply = reply;
    return exchange;
  }

  /** Creates an exchange whose reply another thread computes. The future must not fail. */
  static Exchange ofFutureReply(CompletableFuture<Reply> futureReply) {
    return new Exchange(null, null, futureReply);
  }

  /** Creates an exchange that only the group's leader can answer. */
  static Exchange ofRequest(Request request) {
    return new Exchange(request, null, null);
  }

  /** Like {@link #ofRequest(Request)}, but the client gets the mapped reply of the leader. */
  static Exchange ofRequest(Request request, UnaryOperator<Reply> replyMapper) {
    return new Exchange(request, replyMapper, null);
  }

  /** Records the protocol that was in force after the command, its arrival time and its size. */
  void stampArrival(RespVersion currentVersion, long nowNanos, long commandBytes) {
    version = currentVersion;
    arrivalNanos = nowNanos;
    sizeBytes = OVERHEAD_BYTES + (request == null ? commandBytes : request.getSizeBytes());
  }

  boolean hasRequest() {
    return request != null;
  }

  Request getRequest() {
    return requireNonNull(request, "the exchange has no request");
  }

  @Nullable CompletableFuture<Reply> findFutureReply() {
    return futureReply;
  }

  /** Returns the reply if it is known. */
  @Nullable Reply findReply() {
    if (reply == null && request != null && isReplied(request)) {
      reply = replyMapper == null ? request.getReply() : replyMapper.apply(request.getReply());
    }
    return reply;
  }

  void setReply(Reply finalReply) {
    reply = finalReply;
  }

  RespVersion getVersion() {
    return version;
  }

  long getArrivalNanos() {
    return arrivalNanos;
  }

  long getSizeBytes() {
    return sizeBytes;
  }

  private static boolean isReplied(Request request) {
    return request.isDone() && request.getOutcome() == Request.Outcome.REPLIED;
  }
}

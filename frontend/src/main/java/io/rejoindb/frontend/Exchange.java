package io.rejoindb.frontend;

import static java.util.Objects.requireNonNull;

import io.rejoindb.commands.reply.ReplySizes;
import io.rejoindb.platform.memory.Reservation;
import io.rejoindb.records.request.Request;
import io.rejoindb.records.request.RequestSequence;
import io.rejoindb.records.routing.RequestRouter;
import io.rejoindb.resp.OverloadErrors;
import io.rejoindb.resp.Reply;
import io.rejoindb.resp.RespVersion;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** One command of a connection, from its arrival until its reply is encoded. */
final class Exchange implements RequestRouter.Exchange {
  /** Covers this object, its reservations and a short reply. */
  static final int OVERHEAD_BYTES = 256;

  /**
   * A local reply of up to this size is kept whatever the budget, which then stops the decoding.
   */
  private static final int GUARANTEED_REPLY_BYTES = 8 << 10;

  /** Makes the client's reply from that of the leader. */
  interface ReplyMapper {
    /** Each reply that the mapper adds must pass through {@code localReplyReserver}. */
    Reply mapReply(Reply leaderReply, UnaryOperator<Reply> localReplyReserver);
  }

  private final @Nullable Request request;
  private @Nullable ReplyMapper replyMapper;
  private @Nullable Supplier<CompletableFuture<Reply>> futureReply;

  private @Nullable Reply reply;
  private RespVersion version = RespVersion.RESP2;
  private long arrivalNanos;
  private @Nullable Reservation reservation;
  private long localReplyBytes;
  private boolean isRefusal;
  private boolean isInTransaction;
  private boolean isRedirectedToSelf;
  private boolean isResent;
  private boolean precedesResend;
  private boolean isOrdered = true;
  private long sequenceNumber;
  private int commandIndex = CommandStatistics.UNKNOWN_INDEX;

  private Exchange(
      @Nullable Request request,
      @Nullable ReplyMapper replyMapper,
      @Nullable Supplier<CompletableFuture<Reply>> futureReply) {
    this.request = request;
    this.replyMapper = replyMapper;
    this.futureReply = futureReply;
  }

  static Exchange ofReply(Reply reply) {
    Exchange exchange = new Exchange(null, null, null);
    exchange.reply = reply;
    return exchange;
  }

  /** Answers a command that may be a write with {@code error}, and stops the writes behind it. */
  static Exchange ofRefusal(Reply error) {
    Exchange exchange = ofReply(error);
    exchange.isRefusal = true;
    return exchange;
  }

  /** Creates an exchange whose reply another thread computes. The future must not fail. */
  static Exchange ofFutureReply(CompletableFuture<Reply> futureReply) {
    Exchange exchange = ofOrderedReply(() -> futureReply);
    exchange.isOrdered = false;
    return exchange;
  }

  /** Like {@link #ofFutureReply}, but it starts only when the earlier exchanges have finished. */
  static Exchange ofOrderedReply(Supplier<CompletableFuture<Reply>> futureReply) {
    return new Exchange(null, null, futureReply);
  }

  /** Creates an exchange that only the group's leader can answer. */
  static Exchange ofRequest(Request request) {
    return new Exchange(request, null, null);
  }

  /** Like {@link #ofRequest(Request)}, but the client gets the mapped reply of the leader. */
  static Exchange ofRequest(Request request, ReplyMapper replyMapper) {
    return new Exchange(request, replyMapper, null);
  }

  /** Creates the exchange of a transaction that has only local commands. */
  static Exchange ofLocalTransaction(ReplyMapper replyMapper) {
    return new Exchange(null, replyMapper, null);
  }

  /**
   * Makes this the latest exchange of {@code client}, and the owner of {@code commandReservation}.
   */
  void admit(ClientState client, long nowNanos, Reservation commandReservation) {
    version = client.version;
    arrivalNanos = nowNanos;
    client.recordCommand(commandIndex, nowNanos);
    reservation = commandReservation;
    if (request != null) {
      appendToSequence(client.sequence);
    } else if (replyMapper != null) {
      reply = replyMapper.mapReply(Reply.array(), this::reserveLocalReply);
      replyMapper = null;
    } else if (reply != null) {
      sequenceNumber = isRefusal ? client.sequence.addRefusal(reply) : 0;
      reply = reserveLocalReply(reply);
    }
  }

  /** Gives the request the next number of {@code sequence}. */
  void appendToSequence(RequestSequence sequence) {
    sequenceNumber = sequence.addRequest(getRequest());
  }

  /** Frees the memory of the command and its reply. */
  void release() {
    if (request != null) {
      request.release(requireNonNull(reservation));
    } else {
      requireNonNull(reservation).release();
    }
    reservation = null;
  }

  /** Returns whether the latency counts as the group's. A feed request waits on purpose. */
  boolean hasMeasuredRequest() {
    return request != null && request.findFeedRequest() == null;
  }

  /** Returns whether a future reply must wait for the earlier exchanges. */
  boolean isOrdered() {
    return isOrdered;
  }

  /** Returns whether the command is a write, or was refused before that was known. */
  boolean mayBeWrite() {
    return request != null ? request.isWrite() : isRefusal;
  }

  boolean hasRequest() {
    return request != null;
  }

  @Override
  public Request getRequest() {
    return requireNonNull(request, "the exchange has no request");
  }

  /** Starts to compute a future reply. Returns null if there is none, or if it has started. */
  @Nullable CompletableFuture<Reply> startFutureReply() {
    Supplier<CompletableFuture<Reply>> supplier = futureReply;
    futureReply = null;
    return supplier == null ? null : supplier.get();
  }

  /** Returns the reply if it is known. */
  @Nullable Reply findReply() {
    if (reply == null && request != null && isReplied(request)) {
      reply =
          replyMapper == null
              ? request.getReply()
              : replyMapper.mapReply(request.getReply(), this::reserveLocalReply);
      replyMapper = null;
    }
    return reply;
  }

  /** Sets the reply, unless the exchange has been released. */
  @Override
  public void setReply(Reply finalReply) {
    if (reservation != null) {
      reply = reserveLocalReply(finalReply);
    }
  }

  boolean hasStreamedReply() {
    return request != null && request.hasStreamedReply();
  }

  @Override
  public RespVersion getVersion() {
    return version;
  }

  /** Sets the command's index in {@link CommandStatistics}, and returns this exchange. */
  Exchange setCommandIndex(int index) {
    commandIndex = index;
    return this;
  }

  /** Records whether the command came after {@code WATCH} or {@code MULTI}. */
  void setInTransaction(boolean isAfterWatchOrMulti) {
    isInTransaction = isAfterWatchOrMulti;
  }

  boolean isInTransaction() {
    return isInTransaction;
  }

  void markRedirectedToSelf() {
    isRedirectedToSelf = true;
  }

  /** Returns whether the reply is an {@code ASK} of {@link SelfRedirects}. */
  boolean isRedirectedToSelf() {
    return isRedirectedToSelf;
  }

  void markResent() {
    isResent = true;
  }

  /** Returns whether the command answers an {@code ASK} of {@link SelfRedirects}. */
  boolean isResent() {
    return isResent;
  }

  void setPrecedesResend(boolean isAheadOfResend) {
    precedesResend = isAheadOfResend;
  }

  /** Returns whether a close before this reply would drop that of an executed resend. */
  boolean precedesResend() {
    return precedesResend;
  }

  int getCommandIndex() {
    return commandIndex;
  }

  long getArrivalNanos() {
    return arrivalNanos;
  }

  /** Returns the number in the connection's {@link RequestSequence}, or 0 if it has none. */
  long getSequenceNumber() {
    return sequenceNumber;
  }

  /** Returns {@code localReply}, which takes over the memory of the arguments, or else an error. */
  private Reply reserveLocalReply(Reply localReply) {
    Reservation memory = requireNonNull(reservation);
    long replyBytes = ReplySizes.estimateHeapBytes(localReply);
    long neededBytes = Math.max(memory.getBytes(), localReplyBytes + replyBytes);
    if (neededBytes <= GUARANTEED_REPLY_BYTES || localReply.equals(Reply.OK)) {
      memory.forceResize(neededBytes);
    } else if (!memory.tryResize(neededBytes)) {
      return OverloadErrors.NO_REPLY_MEMORY;
    }
    localReplyBytes += replyBytes;
    return localReply;
  }

  private static boolean isReplied(Request request) {
    return request.isDone() && request.getOutcome() == Request.Outcome.REPLIED;
  }
}

package io.rejoindb.client;

import io.netty.buffer.ByteBuf;
import io.rejoindb.resp.OverloadErrors;
import io.rejoindb.resp.Reply;
import io.rejoindb.resp.RespEncoder;
import io.rejoindb.resp.TokenErrors;
import java.lang.System.Logger.Level;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * One execution of a {@link Command}, over all its attempts. It tracks whether any attempt may have
 * been applied, which decides whether it may be retried and how it fails.
 */
final class Call<T> implements Request {
  static final String UNDECODABLE_REASON = "got a reply that cannot be decoded";

  private static final System.Logger LOGGER = System.getLogger(RejoinClient.class.getName());
  private static final byte[] ONCE_COMMAND = Arguments.encode("RJ.ONCE");

  private static final Pattern UNKNOWN_COMMAND_ERROR =
      Pattern.compile("^ERR (unknown|unsupported) command|is not a command that");

  /** The server's deadlines have whole milliseconds. */
  private static final long DEADLINE_TOLERANCE_NANOS = TimeUnit.MILLISECONDS.toNanos(10);

  /** The wall clock ends the retries only if it is this far past the deadline. */
  private static final long WALL_CLOCK_TOLERANCE_MILLIS = 1_000;

  /** Loses its arguments when the call fails. */
  Command<T> command;

  final int slot;
  final long deadlineNanos;
  final long startNanos;

  /** Is set before the submission of a call that must reach this group, whoever owns its slot. */
  @Nullable Integer groupId;

  /** Is set before the submission of a call that must delay no other on its connection. */
  boolean isSlow;

  /** Is set before the submission of a call whose caller reserves the memory of its reply. */
  @Nullable ReservingListener reservingListener;

  /** The deadline that the server has for the latest attempt. */
  long reportedDeadlineNanos;

  // Written by PendingCalls, from the time at which the I/O thread takes the call.
  @Nullable PendingCalls pendingCalls;
  @Nullable Call<?> previousPending;
  @Nullable Call<?> nextPending;

  /** Null once the call is done. */
  private @Nullable Callback<? super T> callback;

  private final long deadlineMillis;
  private final @Nullable OwnerCheck ownerCheck;

  /** Null until the call is admitted. */
  private @Nullable LoadShedder shedder;

  private @Nullable GroupRouter router;

  /** Is set if the latest attempt sent this check instead of the command. */
  private @Nullable EpochCheck epochCheck;

  /** The connection on which the latest large reply has started. */
  private @Nullable Connection receivingConnection;

  /** The latest loss, unless a server has asked for a retry since. */
  private @Nullable ServerLoss serverLoss;

  private boolean mayEndServers;
  private byte @Nullable [] token;
  private @Nullable Throwable lastFailure;
  private int failedAttemptCount;
  private long startDeadlineNanos;
  private int moveCount;
  private boolean isInFlight;
  private boolean hasAmbiguousAttempt;
  private boolean isDone;

  Call(Command<T> command, Callback<? super T> callback, long timeoutNanos) {
    this(command, callback, timeoutNanos, System.nanoTime(), System.currentTimeMillis());
  }

  Call(
      Command<T> command,
      Callback<? super T> callback,
      long timeoutNanos,
      long startNanos,
      long startMillis) {
    this.startNanos = startNanos;
    this.command = command;
    this.callback = callback;
    this.deadlineNanos = startNanos + timeoutNanos;
    this.startDeadlineNanos = computeStartDeadline(startNanos);
    this.slot = command.computeSlot();
    this.token = command.token;
    this.deadlineMillis = startMillis + TimeUnit.NANOSECONDS.toMillis(timeoutNanos);
    this.ownerCheck = command.needsOwnerCheck() ? new OwnerCheck(slot) : null;
  }

  /** Leaves a quarter of the time to the execution and the reply. */
  private long computeStartDeadline(long nowNanos) {
    return deadlineNanos - (deadlineNanos - nowNanos) / 4;
  }

  /** Returns when an attempt must start at the latest. A proxy refuses no call for load. */
  long getStartDeadlineNanos() {
    return router != null && router.isProxy() ? deadlineNanos : startDeadlineNanos;
  }

  /** Behind a backlog, the call is refused: otherwise each would start too late for its reply. */
  void onStartDeadlineMissed() {
    if (isDone) {
      return;
    }
    if (getRouter().hasServedSince(startNanos)) {
      getShedder().recordMissedDeadline(getTrafficClass());
      fail(LoadShedder.REASON, lastFailure);
    } else {
      startDeadlineNanos = computeStartDeadline(getRouter().getNanos());
      getRouter().route(this);
    }
  }

  TrafficClass getTrafficClass() {
    return TrafficClass.selectTrafficClass(command);
  }

  boolean isAdmitted() {
    return shedder != null;
  }

  /** Returns the number of calls in this call's backlog, or 0 if it is not admitted. */
  int getBacklogCount() {
    return shedder == null ? 0 : shedder.getBacklog(getTrafficClass()).getPendingCount();
  }

  boolean tryAdmit(LoadShedder groupShedder) {
    if (groupShedder.tryAdmit(getTrafficClass())) {
      shedder = groupShedder;
    }
    return isAdmitted();
  }

  /** Fails a call that {@code groupShedder} did not admit. */
  void refuse(LoadShedder groupShedder) {
    fail(groupShedder.recordRefusal(getTrafficClass()), null);
  }

  void setRouter(GroupRouter router) {
    this.router = router;
  }

  /** Makes this call a further attempt of {@code answered}, which may have been applied. */
  void inheritToken(Call<?> answered) {
    token = answered.token;
    hasAmbiguousAttempt = true;
  }

  boolean isDone() {
    return isDone;
  }

  int getFailedAttemptCount() {
    return failedAttemptCount;
  }

  /**
   * Returns whether an attempt may start. After a pause of the process, the deadline scan may not
   * have run yet, and the server may have forgotten the token of an earlier attempt. {@code
   * nowMillis} is the wall clock, which unlike {@code nowNanos} counts a suspend of the machine.
   */
  boolean canSend(long nowNanos, long nowMillis) {
    return !isDone
        && nowNanos - deadlineNanos < 0
        && !(mayBeApplied() && nowMillis - deadlineMillis > WALL_CLOCK_TOLERANCE_MILLIS);
  }

  @Override
  public void encode(ByteBuf out) {
    epochCheck = router == null || groupId != null ? null : EpochCheck.createIfNeeded(router, slot);
    if (epochCheck != null) {
      epochCheck.ownerCheck().encode(out, ClusterIdentity.WATERMARK_REQUEST);
      return;
    }
    encodeCommand(out);
    isInFlight = true;
  }

  private void encodeCommand(ByteBuf out) {
    if (ownerCheck != null) {
      ownerCheck.encode(out, command.arguments);
      return;
    }
    if (command.kind != Command.Kind.EXACTLY_ONCE_WRITE && command.kind != Command.Kind.FLUSH) {
      RespEncoder.writeRequest(out, command.arguments);
      return;
    }
    if (token == null) {
      token = getRouter().generateToken(this);
    }
    if (command.kind == Command.Kind.FLUSH) {
      RespEncoder.writeRequest(out, new Arguments().addAll(command.arguments).add(token).toArray());
      return;
    }
    RespEncoder.writeArrayHeader(out, 3 + command.arguments.length);
    RespEncoder.writeBulk(out, ONCE_COMMAND);
    RespEncoder.writeBulk(out, command.getKey());
    RespEncoder.writeBulk(out, token);
    for (byte[] argument : command.arguments) {
      RespEncoder.writeBulk(out, argument);
    }
  }

  boolean acceptsPackedReply() {
    return reservingListener != null && reservingListener.acceptsPackedReply();
  }

  boolean tryReserveReply(Connection connection, long heapBytes) {
    if (reservingListener == null || epochCheck != null) {
      return !isDone;
    }
    receivingConnection = connection;
    return reservingListener.tryReserveReply(heapBytes);
  }

  void onReplySkipped(long heapBytes, long maxReplyBytes) {
    ReservingListener listener = reservingListener;
    if (listener == null) {
      fail("got a reply of over " + maxReplyBytes + " bytes", null);
    } else {
      complete(ignored -> listener.onReplySkipped(heapBytes));
    }
  }

  /** Precedes {@link #onConnectionClosed} if a leader has closed the connection. */
  void recordServerLoss(ServerAddress address, long lastReadNanos, long nowNanos) {
    if (epochCheck == null) {
      ServerLoss loss = new ServerLoss(address, nowNanos);
      mayEndServers = serverLoss != null && loss.repeats(serverLoss, lastReadNanos);
      serverLoss = loss;
    }
  }

  @Override
  public @Nullable Reply mergeReply(Reply reply) {
    OwnerCheck check = epochCheck == null ? ownerCheck : epochCheck.ownerCheck();
    return check == null ? reply : check.mergeReply(reply);
  }

  @Override
  public void onReply(Connection connection, Reply reply) {
    if (epochCheck != null) {
      if (!isDone) {
        onEpochChecked(connection, epochCheck.checkReply(reply));
      }
      return;
    }
    // Whatever is thrown from here on, a write that has run must not end as not applied.
    hasAmbiguousAttempt |=
        !(reply instanceof Reply.SimpleError error) || error.code().equals("UNKNOWNOUTCOME");
    isInFlight = false;
    if (reply instanceof Reply.SimpleError error) {
      if (!isDone) {
        onErrorReply(connection, error);
      }
      return;
    }
    recordAnswer();
    if (!isDone) {
      getRouter().onCallSucceeded(connection.address);
      succeed(connection, reply);
    }
  }

  private void onEpochChecked(Connection connection, Reply.@Nullable SimpleError error) {
    if (error == null) {
      getRouter().route(this);
    } else {
      onErrorReply(connection, error);
    }
  }

  private void recordAnswer() {
    getShedder().getBacklog(getTrafficClass()).recordAnswer(getRouter().getNanos() - startNanos);
  }

  private void onErrorReply(Connection connection, Reply.SimpleError error) {
    switch (error.code()) {
      case "MOVED" -> {
        failedAttemptCount++;
        getRouter().redirect(this, connection.address, error);
      }
      case "OTHERGROUP" -> {
        failedAttemptCount++;
        lastFailure = new ErrorReplyException(error);
        if (!hasAmbiguousAttempt) {
          // Each group has its own sequence of tokens.
          token = command.token;
        }
        getRouter().slotRouter.redirect(this, error);
      }
      case "NOTAPPLIED", "UNKNOWNOUTCOME" -> {
        ErrorReplyException cause = new ErrorReplyException(error);
        serverLoss = null;
        boolean isOverload = OverloadErrors.isOverload(error);
        if (isOverload && !hasAmbiguousAttempt) {
          // The server must look up a token that later ones have overtaken, but not a new one.
          token = command.token;
        }
        if (error.equals(OverloadErrors.MISSED_DEADLINE)) {
          if (reportedDeadlineNanos - getRouter().getNanos() > DEADLINE_TOLERANCE_NANOS) {
            // This machine's clock has stood still. A new connection compares the clocks again.
            connection.close(cause);
            onConnectionClosed(/* wasSent= */ false, cause);
          } else {
            onStartDeadlineMissed();
          }
        } else if (isOverload && !getRouter().canRetryOverload()) {
          getShedder().getBacklog(getTrafficClass()).recordRejection();
          fail(cause);
        } else if (prepareRetry(cause)) {
          getRouter().retryAfterBackoff(this);
        }
      }
      case "TOKENREUSED" -> {
        recordAnswer();
        complete(target -> target.onFailure(new TokenReusedException(command)));
      }
      default -> {
        Reply.SimpleError stored = TokenErrors.findMarkedError(error);
        hasAmbiguousAttempt &= stored == null && !isResultOfEveryAttempt(error);
        recordAnswer();
        fail(new ErrorReplyException(stored == null ? error : stored));
      }
    }
  }

  /**
   * Returns whether {@code error} is the result of the token's only run, or one that the request
   * gets from any server. Another leader may know other commands, or other users. A replica of
   * 0.3.0 marks no result.
   */
  private static boolean isResultOfEveryAttempt(Reply.SimpleError error) {
    return switch (error.code()) {
      case "WRONGTYPE", "TXNABORT", "SLOTSCHANGED" -> true;
      case "ERR" -> !UNKNOWN_COMMAND_ERROR.matcher(error.message()).find();
      default -> false;
    };
  }

  /** Returns how often the call has left a connection on which another was slow. */
  int getMoveCount() {
    return moveCount;
  }

  /** Returns null if the attempt in flight must not be repeated. */
  @Nullable DiscardedAttempt tryDiscardAttempt() {
    if (isDone || command.kind == Command.Kind.AT_MOST_ONCE_WRITE) {
      return null;
    }
    endAttempt(/* wasSent= */ true);
    return new DiscardedAttempt(
        epochCheck == null && ownerCheck == null ? 1 : OwnerCheck.REPLY_COUNT);
  }

  /** Sends a call that is on no connection again. */
  void moveToOtherConnection() {
    moveCount++;
    getRouter().route(this);
  }

  private void endAttempt(boolean wasSent) {
    isInFlight = false;
    hasAmbiguousAttempt |= wasSent && epochCheck == null;
  }

  @Override
  public void onConnectionClosed(boolean wasSent, Throwable cause) {
    endAttempt(wasSent);
    if (mayEndServers) {
      fail("is not sent again, because two leaders ended while it was in flight", cause);
    }
    if (!prepareRetry(cause)) {
      return;
    }
    if (failedAttemptCount <= GroupRouter.IMMEDIATE_RETRY_COUNT) {
      getRouter().route(this);
    } else {
      getRouter().retryAfterBackoff(this);
    }
  }

  /** Returns whether another attempt is safe, and otherwise fails the call. */
  private boolean prepareRetry(Throwable cause) {
    failedAttemptCount++;
    lastFailure = cause;
    if (hasAmbiguousAttempt && command.kind == Command.Kind.AT_MOST_ONCE_WRITE) {
      fail("got no result", cause);
    }
    return !isDone;
  }

  /**
   * Fails the call because of its deadline. {@code topologyFailure} is the cause if it has no
   * group.
   */
  void expire(@Nullable Throwable topologyFailure) {
    Throwable routingFailure = router == null ? topologyFailure : router.getRoutingFailure();
    fail("timed out", routingFailure == null ? lastFailure : routingFailure);
  }

  void fail(ErrorReplyException rejection) {
    if (mayBeApplied()) {
      fail("was rejected after an attempt with no result", rejection);
    } else {
      complete(target -> target.onFailure(rejection));
    }
  }

  void fail(String reason, @Nullable Throwable cause) {
    if (isDone) {
      return;
    }
    String message = describeFailure(command, reason, cause);
    RejoinException failure =
        mayBeApplied()
            ? new UnknownOutcomeException(message, token, cause)
            : new NotAppliedException(message, cause);
    complete(target -> target.onFailure(failure));
    // A queue or a silent connection may still refer to this call, whose caller has forgotten it.
    command = command.withoutArguments();
  }

  static String describeFailure(Command<?> command, String reason, @Nullable Throwable cause) {
    return command + " " + reason + (cause == null ? "" : ": " + cause.getMessage());
  }

  boolean mayBeApplied() {
    return command.kind != Command.Kind.READ && (isInFlight || hasAmbiguousAttempt);
  }

  private void succeed(Connection connection, Reply reply) {
    T result;
    try {
      result = command.decoder.apply(reply);
    } catch (RuntimeException | Error e) {
      fail(UNDECODABLE_REASON, e);
      return;
    }
    ReservingListener listener = reservingListener;
    complete(target -> target.onSuccess(result));
    // A caller can ask again with its own token, and a proxy with this one.
    if (token != null
        && command.token == null
        && (!getRouter().isProxy() || (listener != null && listener.hasKeptReply()))) {
      connection.acknowledgeReply(token, slot);
    }
  }

  private void complete(Consumer<Callback<? super T>> notification) {
    Callback<? super T> target = callback;
    if (target == null) {
      return;
    }
    isDone = true;
    callback = null;
    reservingListener = null;
    if (receivingConnection != null) {
      receivingConnection.skipPartialReply(this);
      receivingConnection = null;
    }
    if (pendingCalls != null) {
      pendingCalls.remove(this);
    }
    if (shedder != null) {
      shedder.getBacklog(getTrafficClass()).removeCall();
    }
    try {
      notification.accept(target);
    } catch (Throwable e) {
      // The caller may be iterating over other calls, which would otherwise never complete.
      LOGGER.log(Level.WARNING, "the callback of " + command + " threw an exception", e);
    }
  }

  private LoadShedder getShedder() {
    return Objects.requireNonNull(shedder);
  }

  private GroupRouter getRouter() {
    return Objects.requireNonNull(router);
  }
}

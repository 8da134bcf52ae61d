package io.rejoindb.connection.backend;

import io.rejoindb.commands.syntax.CommandSizes;
import io.rejoindb.connection.session.Exchange;
import io.rejoindb.connection.session.Transaction;
import io.rejoindb.resp.Reply;
import org.jspecify.annotations.Nullable;

/**
 * Executes the commands of one connection. Every method runs on that connection's event loop.
 *
 * <p>The connection works in passes. It calls {@link #routeHeldRequests}, encodes the known
 * replies, calls {@link #interpretCommand} and {@link #startExchange} for each decoded command, and
 * ends with {@link #flush}. The back end may answer exchanges in any order, and then calls {@link
 * Connection#advance}. The order in which commands take effect is its responsibility.
 */
public interface Backend {
  Transaction<?> getTransaction();

  /** Returns whether the next {@code EXEC} depends on earlier commands of this connection. */
  default boolean isTransactionActive() {
    return getTransaction().isActive();
  }

  /** Returns the memory that the command with {@code arguments} may take once it is interpreted. */
  default long computeSize(byte[][] arguments) {
    return CommandSizes.estimateHeapBytes(arguments);
  }

  /** Checks a command and returns its exchange, without starting a request. */
  Exchange interpretCommand(byte[][] arguments);

  /** Takes each exchange in the order of arrival, including those that already have a reply. */
  void startExchange(Exchange exchange);

  /** Sends what {@link #startExchange} has collected in this pass. */
  void flush();

  /** Returns whether no request is unfinished and no callback is due. */
  boolean isIdle();

  /**
   * Answers each unfinished request with an error that says whether it may have been applied. No
   * exchange is started afterwards. It is also called, possibly again, when the socket has closed.
   */
  void cancelRequests();

  /**
   * Runs before a {@link #cancelRequests} that the server has decided on. Returns false if no error
   * would be true of some request, so that the connection must close before that reply.
   */
  default boolean prepareCancellation() {
    return true;
  }

  /**
   * Runs repeatedly at the deadline of a stop, and sends no further request to another process.
   * Returns true while {@link #cancelRequests} would lose the reply to a write that was sent there.
   */
  default boolean finishSentWrites() {
    return false;
  }

  /** Returns whether requests wait for an event that is announced to all connections. */
  default boolean hasHeldRequests() {
    return false;
  }

  /** Starts or answers the waiting requests for which that has become possible. */
  default void routeHeldRequests() {}

  /** Runs once, when the socket has closed. */
  default void onClosed() {}

  /** Runs before {@code byteCount} received bytes are queued. */
  default void recordInput(int byteCount) {}

  /** Runs when the client has closed its socket, or only its output. */
  default void onInputEnded() {}

  /**
   * Returns what to encode for {@code head}, the oldest exchange, whose reply is {@code reply}.
   * Null withholds the reply until a later pass.
   */
  default @Nullable Reply finishReply(Exchange head, Reply reply) {
    return reply;
  }

  /** Returns a message to send directly before the finished reply of {@code head}, or null. */
  default @Nullable Reply pollLeadingMessage(Exchange head) {
    return null;
  }

  /** Runs once for each reply, before it is encoded. */
  default void recordReply(Exchange exchange, Reply reply, long latencyNanos) {}

  /** Runs after the last pass of an event. */
  default void finishPasses() {}

  /**
   * Returns whether the client may be sending a call whose answered writes it would repeat after a
   * close. A graceful stop waits for the end of such a call.
   */
  default boolean mayBeReceivingCall() {
    return false;
  }

  /** Returns whether the connection may move to another event loop once it is idle. */
  default boolean mayMove() {
    return true;
  }

  /** Runs on the old loop of an idle connection that moves. */
  default void leaveLoop() {}

  /** Runs on the new loop. That is the old one if the back end should only free grown queues. */
  default void joinLoop() {}
}

package io.rejoindb.frontend;

import io.rejoindb.platform.memory.MemoryAccount;
import io.rejoindb.platform.memory.Reservation;
import io.rejoindb.records.request.Request;
import io.rejoindb.records.request.WatchSet;
import io.rejoindb.resp.Reply;
import io.rejoindb.resp.RequestLimits;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * A connection's {@code WATCH} and {@code MULTI} state. Commands for this group are queued whoever
 * leads it, and the transaction is executed, held or redirected as a whole at {@code EXEC}.
 */
final class Transaction {
  private static final Reply QUEUED = Reply.simpleString("QUEUED");
  private static final int MAX_SIZE_BYTES = RequestLimits.DEFAULT.maxRequestBytes();

  /** They all run in one call on an event loop, which can be the core's. */
  private static final int MAX_ACTION_COUNT = 256;

  private static final Reply WATCH_LOST_ERROR =
      Reply.error("NOTAPPLIED the leader or the slot's owner has changed since WATCH; start again");

  private sealed interface QueuedCommand {}

  private record QueuedRequest(Request request) implements QueuedCommand {}

  /** A command such as {@code PING}, which runs only if the transaction does. */
  private record QueuedAction(Supplier<Reply> action) implements QueuedCommand {}

  private final Reservation reservation;
  private @Nullable List<QueuedCommand> queue;
  private @Nullable WatchSet watchSet;
  private long sizeBytes;
  private long watchedBytes;
  private int actionCount;
  private boolean hasFailed;
  private boolean isWatchLossReported;
  private boolean hasRejectedWatch;
  private boolean hasRedirectedCommand;

  /** The reply to {@code EXEC} once the queue and the watched keys have been dropped. */
  private @Nullable Reply refusal;

  Transaction(MemoryAccount account) {
    reservation = account.createReservation();
  }

  boolean isOpen() {
    return queue != null;
  }

  /** Returns whether the client has sent {@code WATCH} or {@code MULTI} for it. */
  boolean isRequested() {
    return isOpen() || watchSet != null;
  }

  /** Returns whether it is open, or this process has executed a {@code WATCH} for it. */
  boolean isActive() {
    return isOpen() || (watchSet != null && watchSet.isStarted());
  }

  /**
   * Takes from {@code commandReservation} what the last command has added to the queue or the
   * watched keys, or gives it what that command has removed, as {@code EXEC} does.
   */
  void settleReservation(Reservation commandReservation) {
    long addedBytes = sizeBytes + watchedBytes - reservation.getBytes();
    if (addedBytes >= 0) {
      commandReservation.transferTo(reservation, addedBytes);
    } else {
      reservation.transferTo(commandReservation, -addedBytes);
    }
  }

  /** Frees the memory, when the connection has closed. */
  void release() {
    discard();
    reservation.release();
  }

  /**
   * Frees the memory and makes {@code EXEC} reply {@code error}. Returns false if none was held.
   */
  boolean tryRefuse(Reply error) {
    if (reservation.getBytes() == 0) {
      return false;
    }
    unwatchKeys();
    if (queue != null) {
      queue.clear();
    }
    sizeBytes = 0;
    reservation.release();
    refusal = error;
    return true;
  }

  Reply begin() {
    if (isOpen()) {
      markFailed();
      return Reply.error("ERR Command 'multi' not allowed inside a transaction");
    }
    queue = new ArrayList<>();
    return Reply.OK;
  }

  /** Creates the request for {@code WATCH key...}. */
  Request watchKeys(byte[][] arguments, int slot) {
    if (watchSet == null) {
      watchSet = new WatchSet();
    }
    for (int index = 1; index < arguments.length; index++) {
      watchedBytes += WatchSet.KEY_OVERHEAD_BYTES + arguments[index].length;
    }
    watchedBytes = Math.min(watchedBytes, WatchSet.MAX_SIZE_BYTES);
    return Request.watch(watchSet, arguments, slot);
  }

  /**
   * Records a {@code WATCH} that got a routing error. It aborts a transaction that has another
   * {@code WATCH}.
   */
  void markWatchRejected() {
    hasRejectedWatch = true;
  }

  /**
   * Queues a command for another group, and makes {@code EXEC} abort. Returns null unless a watched
   * transaction is open, which a library would repeat at that group without its {@code WATCH}.
   */
  @Nullable Exchange tryQueueRedirectedCommand() {
    if (!isOpen() || watchSet == null || !watchSet.isStarted()) {
      return null;
    }
    hasRedirectedCommand = true;
    return Exchange.ofReply(QUEUED);
  }

  /**
   * Returns the reply to a command on {@code slot} that would get {@code redirection}. A library
   * would follow it and go on with its transaction at a member where it watches nothing. Only the
   * first such command gets an error instead, so that a client which never unwatches still finds
   * the leader.
   */
  Reply replaceWatchedRedirection(int slot, Reply redirection) {
    if (watchSet == null || isWatchLossReported || !watchSet.containsSlot(slot)) {
      return redirection;
    }
    isWatchLossReported = true;
    return WATCH_LOST_ERROR;
  }

  /**
   * Declares that the client has read all replies, and so knows that no {@code WATCH} succeeded.
   */
  void clearRefusedWatches() {
    if (!isActive() && refusal == null) {
      unwatchKeys();
    }
  }

  void unwatchKeys() {
    watchSet = null;
    watchedBytes = 0;
    isWatchLossReported = false;
    hasRejectedWatch = false;
    hasRedirectedCommand = false;
    refusal = null;
  }

  /** Makes an open transaction abort at {@code EXEC}, because one of its commands was refused. */
  void markFailed() {
    if (queue != null) {
      hasFailed = true;
      queue.clear();
      sizeBytes = 0;
    }
  }

  Exchange queueRequest(Request request) {
    return queueCommand(new QueuedRequest(request), request.getSizeBytes());
  }

  Exchange queueAction(Supplier<Reply> action, long actionBytes) {
    if (++actionCount > MAX_ACTION_COUNT) {
      markFailed();
      return Exchange.ofReply(
          Reply.error(
              "ERR the transaction exceeds the limit of "
                  + MAX_ACTION_COUNT
                  + " connection commands"));
    }
    return queueCommand(new QueuedAction(action), actionBytes);
  }

  /** Ends the transaction, and returns the exchange of its {@code EXEC}. */
  Exchange execute() {
    List<QueuedCommand> commands = queue;
    if (commands == null) {
      return Exchange.ofReply(Reply.error("ERR EXEC without MULTI"));
    }
    Exchange exchange =
        hasFailed
            ? Exchange.ofReply(
                Reply.error("EXECABORT Transaction discarded because of previous errors."))
            : refusal != null ? Exchange.ofRefusal(refusal) : createExchange(commands);
    discard();
    return exchange;
  }

  /** Ends the transaction, if there is one, and forgets the watched keys. */
  void discard() {
    queue = null;
    unwatchKeys();
    sizeBytes = 0;
    actionCount = 0;
    hasFailed = false;
  }

  private Exchange queueCommand(QueuedCommand command, long commandBytes) {
    if (sizeBytes + commandBytes > MAX_SIZE_BYTES) {
      markFailed();
      return Exchange.ofRefusal(
          Reply.error("ERR the transaction exceeds the limit of " + MAX_SIZE_BYTES + " bytes"));
    }
    if (queue != null && !hasFailed && refusal == null) {
      queue.add(command);
      sizeBytes += commandBytes;
    }
    return Exchange.ofReply(QUEUED);
  }

  private Exchange createExchange(List<QueuedCommand> commands) {
    if (hasRedirectedCommand) {
      return Exchange.ofReply(Reply.NULL_ARRAY);
    }
    if (hasRejectedWatch && watchSet != null) {
      watchSet.addPendingWatch();
    }
    List<Request> requests = new ArrayList<>();
    for (QueuedCommand command : commands) {
      if (command instanceof QueuedRequest(Request request)) {
        requests.add(request);
      }
    }
    if (requests.stream()
            .mapToInt(Request::getSlot)
            .filter(slot -> slot != Request.NO_SLOT)
            .distinct()
            .count()
        > 1) {
      return Exchange.ofReply(Errors.CROSS_SLOT);
    }
    Exchange.ReplyMapper mapper = (reply, reserver) -> mergeReplies(commands, reply, reserver);
    if (requests.isEmpty() && watchSet == null) {
      return Exchange.ofLocalTransaction(mapper);
    }
    return Exchange.ofRequest(Request.exec(requests, watchSet), mapper);
  }

  /** Runs the local commands if the data commands ran, and puts all replies in order. */
  private static Reply mergeReplies(
      List<QueuedCommand> commands, Reply execReply, UnaryOperator<Reply> localReplyReserver) {
    if (!(execReply instanceof Reply.Array(List<Reply> dataReplies))) {
      return execReply;
    }
    Iterator<Reply> remainingReplies = dataReplies.iterator();
    List<Reply> replies = new ArrayList<>(commands.size());
    for (QueuedCommand command : commands) {
      replies.add(
          command instanceof QueuedAction(var action)
              ? localReplyReserver.apply(action.get())
              : remainingReplies.next());
    }
    return Reply.array(replies);
  }
}

package io.rejoindb.server.frontend;

import io.rejoindb.records.Request;
import io.rejoindb.records.WatchSet;
import io.rejoindb.resp.Reply;
import io.rejoindb.resp.RequestLimits;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A connection's {@code WATCH} and {@code MULTI} state. Commands for this group are queued whoever
 * leads it, and the transaction is executed, held or redirected as a whole at {@code EXEC}.
 */
final class Transaction {
  private static final Reply QUEUED = Reply.simpleString("QUEUED");
  private static final int MAX_SIZE_BYTES = RequestLimits.DEFAULT.maxRequestBytes();

  private sealed interface QueuedCommand {}

  private record QueuedRequest(Request request) implements QueuedCommand {}

  /** A command such as {@code PING}, which runs only if the transaction does. */
  private record QueuedAction(Supplier<Reply> action) implements QueuedCommand {}

  private @Nullable List<QueuedCommand> queue;
  private @Nullable WatchSet watchSet;
  private long sizeBytes;
  private boolean hasFailed;

  boolean isOpen() {
    return queue != null;
  }

  long getSizeBytes() {
    return sizeBytes;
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
    return Request.watch(watchSet, arguments, slot);
  }

  void unwatchKeys() {
    watchSet = null;
  }

  /** Makes an open transaction abort at {@code EXEC}, because one of its commands was refused. */
  void markFailed() {
    if (queue != null) {
      hasFailed = true;
      queue.clear();
      sizeBytes = 0;
    }
  }

  Reply queueRequest(Request request) {
    return queueCommand(new QueuedRequest(request), request.getSizeBytes());
  }

  Reply queueAction(Supplier<Reply> action, long actionBytes) {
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
            : createExchange(commands);
    discard();
    return exchange;
  }

  /** Ends the transaction, if there is one, and forgets the watched keys. */
  void discard() {
    queue = null;
    watchSet = null;
    sizeBytes = 0;
    hasFailed = false;
  }

  private Reply queueCommand(QueuedCommand command, long commandBytes) {
    if (sizeBytes + commandBytes > MAX_SIZE_BYTES) {
      markFailed();
      return Reply.error("ERR the transaction exceeds the limit of " + MAX_SIZE_BYTES + " bytes");
    }
    if (queue != null && !hasFailed) {
      queue.add(command);
      sizeBytes += commandBytes;
    }
    return QUEUED;
  }

  private Exchange createExchange(List<QueuedCommand> commands) {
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
    if (requests.isEmpty() && watchSet == null) {
      return Exchange.ofReply(mergeReplies(commands, Reply.array()));
    }
    return Exchange.ofRequest(
        Request.exec(requests, watchSet), reply -> mergeReplies(commands, reply));
  }

  /** Runs the local commands if the data commands ran, and puts all replies in order. */
  private static Reply mergeReplies(List<QueuedCommand> commands, Reply execReply) {
    if (!(execReply instanceof Reply.Array(List<Reply> dataReplies))) {
      return execReply;
    }
    Iterator<Reply> remainingReplies = dataReplies.iterator();
    List<Reply> replies = new ArrayList<>(commands.size());
    for (QueuedCommand command : commands) {
      replies.add(
          command instanceof QueuedAction(var action) ? action.get() : remainingReplies.next());
    }
    return Reply.array(replies);
  }
}

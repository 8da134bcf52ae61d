package io.rejoindb.connection.session;

import io.rejoindb.commands.spec.Invocation;
import io.rejoindb.commands.spec.ScriptSyntax;
import io.rejoindb.platform.memory.MemoryAccount;
import io.rejoindb.platform.memory.Reservation;
import io.rejoindb.resp.Reply;
import io.rejoindb.resp.RequestLimits;
import java.util.ArrayList;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Set;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * A connection's {@code MULTI} queue.
 *
 * @param <C> a data command as the back end represents it
 */
public final class Transaction<C> {
  public static final Reply QUEUED = Reply.simpleString("QUEUED");
  private static final int MAX_SIZE_BYTES = RequestLimits.DEFAULT.maxRequestBytes();

  /** They all run in one call on an event loop, which can be the core's. */
  private static final int MAX_ACTION_COUNT = 256;

  /** The part of a transaction that belongs to the back end. */
  public interface Executor<C> {
    /**
     * Returns the exchange of {@code EXEC}, or null if the back end has nothing to execute or
     * check.
     *
     * @param commands the queued data commands, whose replies form one array
     * @param mapper adds the replies of the local commands to that array, and keeps other replies
     */
    @Nullable Exchange createExchange(List<C> commands, Exchange.ReplyMapper mapper);

    /** Runs for {@code UNWATCH}, and whenever the transaction ends. */
    void unwatchKeys();

    /** Returns the memory of the watched keys. */
    long getWatchedBytes();
  }

  private sealed interface QueuedCommand<C> {}

  private record QueuedRequest<C>(C command) implements QueuedCommand<C> {}

  /** A command such as {@code PING}, which runs only if the transaction does. */
  private record QueuedAction<C>(Supplier<Reply> action) implements QueuedCommand<C> {}

  private final Reservation reservation;
  private final Executor<C> executor;
  private @Nullable List<QueuedCommand<C>> queue;

  /** The queued scripts. Each {@code EVALSHA} of one has been given the same array. */
  private @Nullable Set<byte[]> scriptSources;

  private long sizeBytes;

  private int actionCount;
  private boolean hasFailed;

  /** The reply to {@code EXEC} once the queue and the watched keys have been dropped. */
  private @Nullable Reply refusal;

  public Transaction(MemoryAccount account, Executor<C> executor) {
    this.executor = executor;
    reservation = account.createReservation();
  }

  public boolean isOpen() {
    return queue != null;
  }

  /** Returns whether it is open, watches keys, or has been refused. */
  public boolean isActive() {
    return isOpen() || executor.getWatchedBytes() > 0 || isRefused();
  }

  /**
   * Takes from {@code commandReservation} what the last command has added to the queue or the
   * watched keys, or gives it what that command has removed, as {@code EXEC} does.
   */
  public void settleReservation(Reservation commandReservation) {
    long addedBytes = sizeBytes + executor.getWatchedBytes() - reservation.getBytes();
    if (addedBytes >= 0) {
      commandReservation.transferTo(reservation, addedBytes);
    } else {
      reservation.transferTo(commandReservation, -addedBytes);
    }
  }

  /** Frees the memory, when the connection has closed. */
  public void release() {
    discard();
    reservation.release();
  }

  /**
   * Frees the memory and makes {@code EXEC} reply {@code error}. Returns false if none was held.
   */
  public boolean tryRefuse(Reply error) {
    if (reservation.getBytes() == 0) {
      return false;
    }
    unwatchKeys();
    if (queue != null) {
      queue.clear();
    }
    sizeBytes = 0;
    reservation.release();
    scriptSources = null;
    refusal = error;
    return true;
  }

  public Reply begin() {
    if (isOpen()) {
      markFailed();
      return Reply.error("ERR Command 'multi' not allowed inside a transaction");
    }
    queue = new ArrayList<>();
    return Reply.OK;
  }

  public void unwatchKeys() {
    executor.unwatchKeys();
    refusal = null;
  }

  /** Makes an open transaction abort at {@code EXEC}, because one of its commands was refused. */
  public void markFailed() {
    if (queue != null) {
      hasFailed = true;
      scriptSources = null;
      queue.clear();
      sizeBytes = 0;
    }
  }

  /** Returns whether {@link #tryRefuse} has decided the reply to the next {@code EXEC}. */
  public boolean isRefused() {
    return refusal != null;
  }

  /** Queues a data command that takes {@code commandBytes} of memory, and returns its exchange. */
  public Exchange queueCommand(C command, long commandBytes) {
    return addToQueue(new QueuedRequest<>(command), commandBytes);
  }

  /** Like {@link #queueCommand(Object, long)}, but counts the source of a script only once. */
  public Exchange queueCommand(C command, long commandBytes, Invocation invocation) {
    if (!ScriptSyntax.hasSource(invocation.spec()) || hasFailed || refusal != null) {
      return queueCommand(command, commandBytes);
    }
    if (scriptSources == null) {
      scriptSources = Collections.newSetFromMap(new IdentityHashMap<>());
    }
    byte[] source = invocation.words()[1];
    return queueCommand(command, commandBytes - (scriptSources.add(source) ? 0 : source.length));
  }

  public Exchange queueAction(Supplier<Reply> action, long actionBytes) {
    if (++actionCount > MAX_ACTION_COUNT) {
      markFailed();
      return Exchange.ofReply(
          Reply.error(
              "ERR the transaction exceeds the limit of "
                  + MAX_ACTION_COUNT
                  + " connection commands"));
    }
    return addToQueue(new QueuedAction<>(action), actionBytes);
  }

  /** Ends the transaction, and returns the exchange of its {@code EXEC}. */
  public Exchange execute() {
    List<QueuedCommand<C>> commands = queue;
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
  public void discard() {
    queue = null;
    scriptSources = null;
    unwatchKeys();
    sizeBytes = 0;
    actionCount = 0;
    hasFailed = false;
  }

  private Exchange addToQueue(QueuedCommand<C> command, long commandBytes) {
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

  private Exchange createExchange(List<QueuedCommand<C>> commands) {
    List<C> dataCommands = new ArrayList<>();
    for (QueuedCommand<C> queued : commands) {
      if (queued instanceof QueuedRequest<C>(C command)) {
        dataCommands.add(command);
      }
    }
    Exchange.ReplyMapper mapper = (reply, reserver) -> mergeReplies(commands, reply, reserver);
    Exchange exchange = executor.createExchange(dataCommands, mapper);
    return exchange != null ? exchange : Exchange.ofLocalTransaction(mapper);
  }

  /** Runs the local commands if the data commands ran, and puts all replies in order. */
  private static <C> Reply mergeReplies(
      List<QueuedCommand<C>> commands, Reply execReply, UnaryOperator<Reply> localReplyReserver) {
    if (!(execReply instanceof Reply.Array(List<Reply> dataReplies))) {
      return execReply;
    }
    if (dataReplies.size() == commands.size()) {
      return execReply; // Copying the elements of a large reply would decode them.
    }
    Iterator<Reply> remainingReplies = dataReplies.iterator();
    List<Reply> replies = new ArrayList<>(commands.size());
    for (QueuedCommand<C> command : commands) {
      replies.add(
          command instanceof QueuedAction<C>(var action)
              ? localReplyReserver.apply(action.get())
              : remainingReplies.next());
    }
    return Reply.array(replies);
  }
}

package io.rejoindb.connection.io;

import static java.util.Objects.requireNonNull;

import io.rejoindb.commands.spec.BlockingCall;
import io.rejoindb.commands.spec.CommandSpec;
import io.rejoindb.commands.syntax.CommandException;
import io.rejoindb.commands.syntax.CommandSizes;
import io.rejoindb.connection.backend.Backend;
import io.rejoindb.connection.backend.Connection;
import io.rejoindb.connection.backend.Waiter;
import io.rejoindb.connection.metrics.CommandId;
import io.rejoindb.connection.session.BlockingAttempts;
import io.rejoindb.connection.session.Exchange;
import io.rejoindb.platform.concurrent.TaskLoop;
import io.rejoindb.platform.memory.Reservation;
import io.rejoindb.resp.OverloadErrors;
import io.rejoindb.resp.Reply;
import io.rejoindb.transport.NettyTaskLoop;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Runs the blocking command of one connection as a series of ordinary exchanges, its
 * <em>steps</em>. An <em>attempt</em> is the command itself, which replies nil if it finds nothing.
 * A <em>check</em> registers a {@link Waiter}, and reads whether an attempt may succeed.
 *
 * <p>Only an attempt has an effect, and every reply of one but nil goes to the client. So a lost or
 * needless wake-up costs only time. The connection decodes no later command meanwhile.
 */
public final class CommandBlocker {
  /** Renews the registration, and finds what a lost wake-up has missed. */
  private static final long CHECK_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1);

  /** Follows a check that has failed, and so may have registered nothing, or was deferred. */
  private static final long RETRY_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

  private static final Reply CLOSING_ERROR = Reply.error("NOTAPPLIED the connection is closing");
  private static final Reply INPUT_FULL_ERROR =
      OverloadErrors.createError("no memory is left for the commands behind this blocked one");

  private enum Step {
    ATTEMPT,
    CHECK,
    SLEEP
  }

  private final Connection connection;
  private final Backend backend;
  private final InputBurst burst;
  private final Consumer<Exchange> exchangeStarter;
  private @Nullable BlockedCommand current;

  /** {@code exchangeStarter} queues an exchange, and passes it to {@code backend}. */
  public CommandBlocker(
      Connection connection,
      Backend backend,
      InputBurst burst,
      Consumer<Exchange> exchangeStarter) {
    this.connection = connection;
    this.backend = backend;
    this.burst = burst;
    this.exchangeStarter = exchangeStarter;
  }

  public boolean isBlocking() {
    return current != null;
  }

  /** Returns whether a command has found no element, and may wait without a limit. */
  public boolean isWaiting() {
    return current != null && current.hasAttempted;
  }

  /** Ends the blocked command after its step in flight, because the connection is to close. */
  public void interruptCommand() {
    requireNonNull(current).isInterrupted = true;
  }

  /** Fails a waiting command, because the connection could no longer see its client's close. */
  public void refuseWaitingCommand() {
    if (current != null && current.hasAttempted && current.unblockingReply == null) {
      current.unblockingReply = INPUT_FULL_ERROR;
      connection.execute(connection::advance);
    }
  }

  /** See {@link Connection#startBlocking}. */
  public Exchange startBlocking(
      CommandSpec spec, byte[][] words, Exchange attempt, Waiter.Factory factory) {
    if (current != null) {
      return attempt;
    }
    try {
      BlockingCall call = BlockingCall.parse(spec, words);
      if (call.timeoutMillis() < 0) {
        return attempt;
      }
      current = new BlockedCommand(call, factory);
    } catch (CommandException _) {
      return attempt; // It replies the error.
    }
    return current.selectFirstStep(attempt);
  }

  /**
   * Takes the reply of the oldest exchange. Returns whether that is a step which the client must
   * not see.
   */
  boolean consumeReply(Exchange head, Reply reply) {
    return current != null && head.equals(current.exchange) && current.consumeReply(reply);
  }

  /**
   * Starts the next step if it is due, and returns whether anything has changed.
   *
   * @param hasInputEnded whether the client has closed its socket, and so must take no element
   */
  public boolean startDueStep(boolean hasInputEnded) {
    if (current == null || current.exchange != null) {
      return false;
    }
    if (!hasInputEnded && !current.isInterrupted && !connection.getSession().isQuitting()) {
      return current.startDueStep();
    }
    if (!hasInputEnded && (current.followsWrite || backend.isTransactionActive())) {
      // After a close, the client could repeat that write, or lose its WATCH unawares.
      boolean hasTimeout = current.hasAttempted && current.call.timeoutMillis() > 0;
      current.endWithReply(hasTimeout ? Reply.NULL_ARRAY : CLOSING_ERROR);
    } else {
      // The close tells the client that its command had no effect.
      connection.getSession().quit();
      close();
    }
    return true;
  }

  /** Ends the blocking, if there is any. */
  public void close() {
    if (current != null) {
      current.release();
      current = null;
    }
  }

  private final class BlockedCommand {
    private final TaskLoop loop = new NettyTaskLoop(connection.getLoop().getEventLoop());
    private final long startNanos = loop.getNanos();
    private final Reservation reservation = createReservation();
    private final BlockingAttempts attempts = connection.getContext().blockingAttempts();
    private final boolean followsWrite = burst.hasPipelineWrite();
    private final Waiter waiter;
    private BlockingCall call;

    /** The keys of the next attempt, if other waiters go first for the rest. */
    private @Nullable List<Integer> keyIndexes;

    private CommandId commandId = CommandId.UNKNOWN;

    /** The step in flight, or else the next one. */
    private Step step = Step.ATTEMPT;

    /** Is set while a step is in flight. */
    private @Nullable Exchange exchange;

    private TaskLoop.@Nullable ScheduledTask timer;
    private @Nullable Reply unblockingReply;
    private long nextCheckNanos = startNanos;
    private boolean hasAttempted;
    private boolean isWoken;
    private boolean isInterrupted;
    private boolean isWaiterClosed;

    BlockedCommand(BlockingCall call, Waiter.Factory factory) {
      this.call = call;
      waiter = factory.createWaiter(() -> runOnLoop(() -> isWoken = true));
    }

    Exchange selectFirstStep(Exchange attempt) {
      step =
          call.hasRelativeIds()
              ? Step.CHECK
              : attempts.tryStartAttempt() ? Step.ATTEMPT : Step.SLEEP;
      exchange =
          switch (step) {
            case CHECK -> createCheck();
            case ATTEMPT -> attempt;
            case SLEEP -> Exchange.ofReply(Reply.NULL);
          };
      return exchange;
    }

    boolean consumeReply(Reply reply) {
      commandId = requireNonNull(exchange).getCommand();
      exchange = null;
      if (step == Step.CHECK) {
        step = processCheck(reply) || !hasAttempted ? Step.ATTEMPT : Step.SLEEP;
      } else if (step == Step.ATTEMPT) {
        boolean isNil = reply instanceof Reply.Null;
        attempts.finishAttempt(!isNil && call.spec().isWrite(), loop.getNanos());
        if (!isNil) {
          close();
          return false;
        }
        hasAttempted = true;
        step = Step.SLEEP;
      }
      reservation.forceResize(CommandSizes.estimateHeapBytes(call.words()));
      // The back end may be in the middle of an operation.
      connection.execute(connection::advance);
      return true;
    }

    /**
     * Returns whether an attempt is due. After an error, it gets the one that suits the command.
     */
    private boolean processCheck(Reply reply) {
      keyIndexes = null;
      if (!(reply instanceof Reply.Array(List<Reply> fields))) {
        nextCheckNanos = loop.getNanos() + RETRY_INTERVAL_NANOS;
        return true;
      }
      call =
          call.replaceLastWords(
              fields.stream().skip(1).map(word -> ((Reply.Bulk) word).toBytes()).toList());
      connection
          .getContext()
          .sessions()
          .addBlockedSession(
              connection.getSession(), error -> runOnLoop(() -> unblockingReply = error));
      if (fields.getFirst() instanceof Reply.Array(List<Reply> indexes)) {
        keyIndexes = indexes.stream().map(index -> (int) ((Reply.Int) index).value()).toList();
      } else if (fields.getFirst().equals(BlockingCall.DEFERRED)) {
        nextCheckNanos = loop.getNanos() + RETRY_INTERVAL_NANOS;
      }
      return keyIndexes != null || fields.getFirst().equals(BlockingCall.READY);
    }

    boolean startDueStep() {
      if (step == Step.ATTEMPT && attempts.tryStartAttempt()) {
        startStep(
            backend.interpretCommand(
                keyIndexes == null ? call.words() : call.selectKeys(keyIndexes)));
        return true;
      }
      if (attempts.isSuspended()) {
        step = Step.SLEEP;
        closeWaiter(); // The next waiter, in another process, goes first.
        return false;
      }
      long nowNanos = loop.getNanos();
      long remainingNanos =
          call.timeoutMillis() == 0
              ? Long.MAX_VALUE
              : TimeUnit.MILLISECONDS.toNanos(call.timeoutMillis()) - (nowNanos - startNanos);
      if (unblockingReply != null || remainingNanos <= 0) {
        endWithReply(Objects.requireNonNullElse(unblockingReply, Reply.NULL_ARRAY));
        return true;
      }
      if (isWoken || nowNanos - nextCheckNanos >= 0) {
        step = Step.CHECK;
        startStep(createCheck());
        return true;
      }
      if (timer == null) {
        timer =
            loop.scheduleTask(Math.min(remainingNanos, nextCheckNanos - nowNanos), this::onTimer);
      }
      return false;
    }

    /** A write that fails stops the later ones, like any other. */
    void endWithReply(Reply reply) {
      close();
      boolean isRefusal =
          call.spec().isWrite()
              && (reply.equals(CLOSING_ERROR) || reply.equals(INPUT_FULL_ERROR))
              && !connection.getSession().isQuitting();
      startStep(isRefusal ? Exchange.ofRefusal(reply) : Exchange.ofReply(reply));
    }

    void release() {
      if (exchange != null && step == Step.ATTEMPT) {
        attempts.finishAttempt(false, loop.getNanos());
      }
      cancelTimer();
      closeWaiter();
      reservation.release();
      connection.getContext().sessions().removeBlockedSession(connection.getSession());
    }

    private void closeWaiter() {
      if (!isWaiterClosed) {
        isWaiterClosed = true;
        waiter.close();
      }
    }

    private Exchange createCheck() {
      isWoken = false;
      nextCheckNanos = loop.getNanos() + CHECK_INTERVAL_NANOS;
      return waiter.createCheck(call);
    }

    private void startStep(Exchange next) {
      cancelTimer();
      exchange = next.setCommand(commandId);
      Reservation memory = createReservation();
      memory.forceResize(Exchange.OVERHEAD_BYTES);
      next.takeReservation(connection.getSession().getVersion(), loop.getNanos(), memory);
      exchangeStarter.accept(next);
    }

    private void onTimer() {
      timer = null;
      connection.advance();
    }

    private void cancelTimer() {
      if (timer != null) {
        timer.cancel();
        timer = null;
      }
    }

    private void runOnLoop(Runnable change) {
      connection.execute(() -> {
        change.run();
        connection.advance();
      });
    }

    private Reservation createReservation() {
      return connection.getSession().getMemory().requests().createReservation();
    }
  }
}

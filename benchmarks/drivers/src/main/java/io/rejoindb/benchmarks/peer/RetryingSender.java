package io.rejoindb.benchmarks.peer;

import io.rejoindb.resp.Reply;
import io.rejoindb.testbed.history.Outcome;
import io.rejoindb.testbed.load.CommandSender;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;

/**
 * Retries for a system without idempotency tokens. Resending a write whose outcome is unknown could
 * apply it twice, so that attempt stays in the history and a new value is written instead.
 */
record RetryingSender(AttemptSender attempts) implements CommandSender {
  static final Duration TIMEOUT = Duration.ofSeconds(10);
  private static final Executor AFTER_BACKOFF =
      CompletableFuture.delayedExecutor(10, TimeUnit.MILLISECONDS, Runnable::run);

  /** Makes single attempts of {@code SET} and {@code GET}. */
  interface AttemptSender {
    void sendAttempt(Call call);
  }

  @Override
  public void sendCommand(byte[][] command, boolean isWrite, Callback callback) {
    attempts.sendAttempt(new Call(command, isWrite, callback));
  }

  /** A command, across its attempts. Each attempt ends in one call of a completion method. */
  final class Call {
    private final long deadlineNanos = System.nanoTime() + TIMEOUT.toNanos();
    private final boolean isWrite;
    private final Callback callback;
    private byte[][] command;

    private Call(byte[][] command, boolean isWrite, Callback callback) {
      this.command = command;
      this.isWrite = isWrite;
      this.callback = callback;
    }

    boolean isWrite() {
      return isWrite;
    }

    boolean isExpired() {
      return System.nanoTime() - deadlineNanos >= 0;
    }

    byte[][] getCommand() {
      return command;
    }

    byte[] getKey() {
      return command[1];
    }

    byte[] getValue() {
      return command[2];
    }

    void completeAttempt(Reply reply) {
      callback.onReply(reply);
    }

    void failAttempt(Outcome outcome, String reason) {
      if (isExpired()) {
        callback.onFailure(outcome, reason);
        return;
      }
      if (isWrite && outcome == Outcome.UNKNOWN) {
        command = callback.replaceUnknownWrite();
      }
      AFTER_BACKOFF.execute(() -> attempts.sendAttempt(this));
    }
  }
}

package io.rejoindb.testbed.load;

import io.rejoindb.resp.Reply;
import io.rejoindb.testbed.history.Outcome;

/**
 * The system under load. Implementations are thread-safe, never block, and do their own retries.
 */
public interface CommandSender {
  /** Receives the final result of a command: exactly one call, on any thread. */
  interface Callback {
    void onReply(Reply reply);

    /**
     * Reports that the command got no final reply.
     *
     * @param outcome {@link Outcome#NOT_APPLIED} or {@link Outcome#UNKNOWN}
     */
    void onFailure(Outcome outcome, String reason);

    /**
     * Records the present attempt of a write as having an unknown outcome, and returns a command
     * that writes a new value to the same key in its place. This lets a system without idempotency
     * tokens retry, while every write in the history still takes effect at most once.
     */
    byte[][] replaceUnknownWrite();
  }

  /** Sends {@code command}, whose first argument after the name is a key. */
  void sendCommand(byte[][] command, boolean isWrite, Callback callback);
}

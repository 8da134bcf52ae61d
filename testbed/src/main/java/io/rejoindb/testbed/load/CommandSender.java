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
  }

  /** Sends {@code command}, whose first argument after the name is a key. */
  void sendCommand(byte[][] command, boolean isWrite, Callback callback);
}

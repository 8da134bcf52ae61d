package io.rejoindb.testbed.load;

import io.rejoindb.client.Command;
import io.rejoindb.client.RejoinClient;
import io.rejoindb.client.RejoinException;
import io.rejoindb.client.UnknownOutcomeException;
import io.rejoindb.resp.Reply;
import io.rejoindb.testbed.history.Outcome;

/**
 * Sends load through the Java client.
 *
 * @param isExactlyOnce whether writes are wrapped in {@code RJ.ONCE}, and so can be retried
 */
public record ClientSender(RejoinClient client, boolean isExactlyOnce) implements CommandSender {
  @Override
  public void sendCommand(byte[][] arguments, boolean isWrite, Callback callback) {
    Command<Reply> command = isWrite ? Command.write(arguments) : Command.read(arguments);
    client.submit(
        isWrite && !isExactlyOnce ? command.withoutToken() : command,
        new io.rejoindb.client.Callback<Reply>() {
          @Override
          public void onSuccess(Reply reply) {
            callback.onReply(reply);
          }

          @Override
          public void onFailure(RejoinException failure) {
            callback.onFailure(
                failure instanceof UnknownOutcomeException ? Outcome.UNKNOWN : Outcome.NOT_APPLIED,
                String.valueOf(failure.getMessage()));
          }
        });
  }
}

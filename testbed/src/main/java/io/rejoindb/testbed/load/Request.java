package io.rejoindb.testbed.load;

import io.rejoindb.resp.Reply;
import io.rejoindb.testbed.history.Action;
import io.rejoindb.testbed.history.Outcome;
import java.util.function.Function;

/**
 * A command, and how to translate its reply for the history.
 *
 * @param action what the history records if there is no valid reply
 * @param replyDecoder throws {@link InvalidReplyException} on a reply that cannot be correct
 */
record Request(
    int keyIndex, byte[][] command, Action action, Function<Reply, Answer> replyDecoder) {

  /** The result of a request. */
  record Answer(Outcome outcome, Action action) {}
}

package io.rejoindb.records.keyspace;

import io.rejoindb.consensus.model.AgreedTime;
import io.rejoindb.resp.Reply;

/**
 * The result of a request depends on which of the group's clocks are correct. Unlike a {@link
 * CommandException}, it refuses the whole request.
 */
public final class UncertainTimeException extends RuntimeException {
  private static final long serialVersionUID = 1L;

  UncertainTimeException() {
    super(
        "NOTAPPLIED the clocks of the group's live members differ by more than "
            + AgreedTime.TOLERANCE_MILLIS
            + " ms, and the request depends on a time to live; correct the clock, or start the other members",
        null,
        false,
        false);
  }

  public Reply toReply() {
    return Reply.error(String.valueOf(getMessage()));
  }
}

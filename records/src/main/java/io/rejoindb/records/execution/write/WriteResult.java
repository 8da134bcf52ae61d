package io.rejoindb.records.execution.write;

import io.rejoindb.records.request.Request;
import io.rejoindb.resp.OverloadErrors;
import io.rejoindb.resp.Reply;
import java.util.List;

/** What became of requests that were given to the write executor. */
public enum WriteResult {
  COMMITTED,
  NOT_LEADER,
  OVERLOADED,
  UNKNOWN;

  static final Reply OVERLOAD_ERROR =
      OverloadErrors.createError("the leader is overloaded; retry later");
  private static final Reply UNKNOWN_ERROR =
      Reply.error("UNKNOWNOUTCOME leadership was lost before the write committed");

  /** Executed again, the read could see a later write of its connection that did commit. */
  private static final Reply UNKNOWN_READ_ERROR =
      Reply.error("NOTAPPLIED leadership was lost before the read was confirmed");

  public static boolean isUnknownOutcome(Reply reply) {
    return reply instanceof Reply.SimpleError error && error.code().equals("UNKNOWNOUTCOME");
  }

  /** Gives {@code requests} this result. Must run on their connection's thread. */
  public void completeRequests(List<Request> requests) {
    for (Request request : requests) {
      if (this == COMMITTED) {
        request.complete(Request.Outcome.REPLIED);
      } else if (this == OVERLOADED) {
        request.completeWithError(OVERLOAD_ERROR);
      } else if (this == UNKNOWN) {
        request.completeWithError(request.isWrite() ? UNKNOWN_ERROR : UNKNOWN_READ_ERROR);
      } else {
        request.complete(Request.Outcome.NOT_LEADER);
      }
    }
  }
}

package io.rejoindb.gateway.ordering;

import io.rejoindb.resp.Reply;

/** The errors that say that a command could not be executed, as opposed to its own result. */
public final class Failures {
  private static final String NOT_APPLIED = "NOTAPPLIED ";
  private static final String UNKNOWN_OUTCOME = "UNKNOWNOUTCOME ";

  private Failures() {}

  public static Reply createNotApplied(String reason) {
    return Reply.error(NOT_APPLIED + reason);
  }

  public static Reply createUnknownOutcome(String reason) {
    return Reply.error(UNKNOWN_OUTCOME + reason);
  }

  public static boolean isFailure(Reply reply) {
    return reply instanceof Reply.SimpleError(String message)
        && (message.startsWith(NOT_APPLIED) || message.startsWith(UNKNOWN_OUTCOME));
  }

  public static boolean isNotApplied(Reply reply) {
    return reply instanceof Reply.SimpleError(String message) && message.startsWith(NOT_APPLIED);
  }

  public static boolean isUnknownOutcome(Reply reply) {
    return reply instanceof Reply.SimpleError(String message)
        && message.startsWith(UNKNOWN_OUTCOME);
  }
}

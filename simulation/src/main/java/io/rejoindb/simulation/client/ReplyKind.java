package io.rejoindb.simulation.client;

import io.rejoindb.resp.Reply;
import io.rejoindb.simulation.history.Operation;

/** How an operation ended. */
public enum ReplyKind {
  RESULT,
  ABORTED_TRANSACTION,
  MOVED,
  OVERLOAD,
  NOT_APPLIED,
  UNKNOWN_OUTCOME;

  static ReplyKind classifyReply(Operation operation, Reply reply) {
    if (operation.hasResult() || !(reply instanceof Reply.SimpleError error)) {
      return operation.getContent().isTransaction() && reply.equals(Reply.NULL)
          ? ABORTED_TRANSACTION
          : RESULT;
    }
    return switch (error.code()) {
      case "MOVED" -> MOVED;
      case "UNKNOWNOUTCOME" -> UNKNOWN_OUTCOME;
      default -> error.message().startsWith("NOTAPPLIED overload:") ? OVERLOAD : NOT_APPLIED;
    };
  }
}

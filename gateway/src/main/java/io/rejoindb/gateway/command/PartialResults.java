package io.rejoindb.gateway.command;

import io.rejoindb.gateway.ordering.Failures;
import io.rejoindb.resp.Reply;
import org.jspecify.annotations.Nullable;

/** Decides the error of a request whose commands can succeed or fail separately. */
final class PartialResults {
  private Reply.@Nullable SimpleError firstError;
  private boolean mayBeApplied;

  /** Returns whether {@code reply} is a success. */
  boolean recordReply(Reply reply, boolean isWrite) {
    if (!(reply instanceof Reply.SimpleError error)) {
      mayBeApplied |= isWrite;
      return true;
    }
    mayBeApplied |= Failures.isUnknownOutcome(error);
    firstError = firstError == null ? error : firstError;
    return false;
  }

  /** Returns null if every command has succeeded. Only {@code UNKNOWNOUTCOME} admits an effect. */
  @Nullable Reply findError() {
    return firstError != null && mayBeApplied && !Failures.isUnknownOutcome(firstError)
        ? Failures.createUnknownOutcome(
            "the command may be applied in some slots, but failed in another: "
                + firstError.message())
        : firstError;
  }
}

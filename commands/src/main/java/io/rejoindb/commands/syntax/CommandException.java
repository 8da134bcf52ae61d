package io.rejoindb.commands.syntax;

import io.rejoindb.resp.Reply;

/** A command fails with an error reply. Its effects are rolled back. */
public final class CommandException extends RuntimeException {
  private static final long serialVersionUID = 1L;

  private final boolean isRequestLimit;

  /** Creates an error whose {@code message} starts with its code, such as {@code ERR}. */
  public CommandException(String message) {
    this(message, false);
  }

  private CommandException(String message, boolean isRequestLimit) {
    super(message, null, false, false);
    this.isRequestLimit = isRequestLimit;
  }

  /** Creates the error for a limit on the whole request. */
  public static CommandException ofRequestLimit(String message) {
    return new CommandException(message, true);
  }

  /** Returns whether it is such a limit or a refusal, which a script cannot catch. */
  public boolean endsRequest() {
    return isRequestLimit || String.valueOf(getMessage()).startsWith("NOTAPPLIED");
  }

  public Reply toReply() {
    return Reply.error(String.valueOf(getMessage()));
  }
}

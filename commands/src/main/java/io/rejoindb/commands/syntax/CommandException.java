package io.rejoindb.commands.syntax;

import io.rejoindb.resp.Reply;

/** A command fails with an error reply. Its effects are rolled back. */
public final class CommandException extends RuntimeException {
  private static final long serialVersionUID = 1L;

  /** Creates an error whose {@code message} starts with its code, such as {@code ERR}. */
  public CommandException(String message) {
    super(message, null, false, false);
  }

  public Reply toReply() {
    return Reply.error(String.valueOf(getMessage()));
  }
}

package io.rejoindb.commands.syntax;

import io.rejoindb.resp.Reply;

/** A command fails with an error reply. Its effects are rolled back. */
public final class CommandException extends RuntimeException {
  private static final long serialVersionUID = 1L;
  private static final String REFUSAL_PREFIX = "NOTAPPLIED ";

  private final Kind kind;
  private final boolean isTrimLimit;

  /** What a failure means for the request that contains the command. */
  public enum Kind {
    /** The command's own result, as in Valkey. Its transaction or script continues. */
    RESULT,
    /** A limit of this server. It rolls back the whole transaction or script. */
    LIMIT,
    /** Like {@link #LIMIT}, but temporary: a retry may succeed, so no token stores it. */
    REFUSAL
  }

  /** Creates a {@link Kind#RESULT} whose {@code message} starts with a code such as {@code ERR}. */
  public CommandException(String message) {
    this(Kind.RESULT, message);
  }

  private CommandException(Kind kind, String message) {
    this(kind, message, false);
  }

  private CommandException(Kind kind, String message, boolean isTrimLimit) {
    super(message, null, false, false);
    this.isTrimLimit = isTrimLimit;
    // Clients retry after this code, whichever factory has created the exception.
    this.kind = message.startsWith(REFUSAL_PREFIX) ? Kind.REFUSAL : kind;
  }

  /** Creates a {@link Kind#LIMIT} whose {@code message} starts with its code. */
  public static CommandException ofRequestLimit(String message) {
    return new CommandException(Kind.LIMIT, message);
  }

  /** Creates a {@link Kind#REFUSAL}, whose reply is {@code NOTAPPLIED} and {@code reason}. */
  public static CommandException ofRefusal(String reason) {
    return new CommandException(Kind.REFUSAL, REFUSAL_PREFIX + reason);
  }

  public Kind getKind() {
    return kind;
  }

  /** Returns whether this is a limit or a refusal, which no transaction or script can catch. */
  public boolean endsRequest() {
    return kind != Kind.RESULT;
  }

  /** Returns an exception of the same kind with {@code prefix} before its message, or a refusal. */
  public CommandException addPrefix(String prefix) {
    return kind == Kind.REFUSAL ? this : new CommandException(kind, prefix + getMessage());
  }

  /** Returns this failure as that of a command that only removes elements, and returns none. */
  public CommandException markAsTrimFailure() {
    return kind == Kind.LIMIT
        ? new CommandException(kind, String.valueOf(getMessage()), true)
        : this;
  }

  /** Returns the reply of a command within a transaction or script, or throws if that must end. */
  public Reply toNestedReply() {
    if (endsRequest()) {
      throw isTrimLimit ? new CommandException(kind, String.valueOf(getMessage())) : this;
    }
    return toReply();
  }

  /**
   * Like {@link #toNestedReply}, for a command of {@code MULTI}. A trim that meets a limit fails
   * alone: it keeps all data, whereas a rollback would discard each insertion that comes with it.
   */
  public Reply toExecElement() {
    return isTrimLimit ? toReply() : toNestedReply();
  }

  public Reply toReply() {
    return Reply.error(String.valueOf(getMessage()));
  }
}

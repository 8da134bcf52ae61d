package io.rejoindb.commands.syntax;

import io.rejoindb.resp.Reply;

/** A command fails with an error reply. Its effects are rolled back. */
public final class CommandException extends RuntimeException {
  private static final long serialVersionUID = 1L;
  private static final String REFUSAL_PREFIX = "NOTAPPLIED ";

  private final Kind kind;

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
    super(message, null, false, false);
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

  /** Returns the reply of a command within a transaction or script, or throws if that must end. */
  public Reply toNestedReply() {
    if (endsRequest()) {
      throw this;
    }
    return toReply();
  }

  public Reply toReply() {
    return Reply.error(String.valueOf(getMessage()));
  }
}

package io.rejoindb.client;

import io.rejoindb.resp.Reply;

/** The server rejected the command with an error reply. */
public final class ErrorReplyException extends NotAppliedException {
  private static final long serialVersionUID = 1L;

  private final String code;

  ErrorReplyException(Reply.SimpleError error) {
    super(error.message(), null);
    this.code = error.code();
  }

  /**
   * Returns the first word of the error, such as {@code WRONGTYPE}, {@code WRONGPASS}, {@code
   * WRONGCLUSTER} or {@code ROLLEDBACK}.
   */
  public String getCode() {
    return code;
  }
}

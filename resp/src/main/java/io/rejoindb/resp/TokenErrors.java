package io.rejoindb.resp;

import org.jspecify.annotations.Nullable;

/** The form in which a router gets an error that is the stored result of its write's token. */
public final class TokenErrors {
  public static final String CAPABILITY = "token-results";

  /** A script cannot return this code. */
  private static final String PREFIX = "TOKENRESULT ";

  /** {@code RJ.FORGET} keeps a shorter reply. */
  public static final int MIN_FORGETTABLE_REPLY_BYTES = 256;

  private TokenErrors() {}

  public static Reply markError(Reply.SimpleError error) {
    return Reply.error(PREFIX + error.message());
  }

  /** Returns the error that {@code reply} encloses, or null if it has no mark. */
  public static Reply.@Nullable SimpleError findMarkedError(Reply.SimpleError reply) {
    return reply.message().startsWith(PREFIX)
        ? new Reply.SimpleError(reply.message().substring(PREFIX.length()))
        : null;
  }
}

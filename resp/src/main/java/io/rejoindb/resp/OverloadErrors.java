package io.rejoindb.resp;

/** The refusals that ask a client to send less. Their code is their first two words. */
public final class OverloadErrors {
  private static final String CODE = "NOTAPPLIED overload: ";

  public static final Reply NO_REPLY_MEMORY =
      createError("no memory is left for a reply of this size; retry later");

  public static final Reply MISSED_DEADLINE =
      createError("the request could not start in time for its timeout");

  private OverloadErrors() {}

  public static Reply createError(String explanation) {
    return Reply.error(CODE + explanation);
  }

  public static boolean isOverload(Reply.SimpleError error) {
    return error.message().startsWith(CODE);
  }
}

package io.rejoindb.connection.library;

import static java.nio.charset.StandardCharsets.US_ASCII;

import io.rejoindb.resp.Reply;

/** Makes a library fail its unanswered commands, which it would resend after a close. */
public final class MalformedReply {
  /**
   * A map with an array as its key, and an invalid value. After an invalid reply alone, a blocking
   * redis-py pipeline with hiredis would be resent, with its executed writes.
   */
  private static final byte[] BYTES = "%1\r\n*0\r\nNOTAPPLIED\r\n".getBytes(US_ASCII);

  public static final Reply INSTANCE = new Reply.PreEncoded(BYTES, BYTES);

  private MalformedReply() {}
}

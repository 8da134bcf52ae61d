package io.rejoindb.testbed.hostile;

import io.rejoindb.resp.OverloadErrors;
import io.rejoindb.resp.Reply;
import java.io.IOException;

/** A reply differs from the expected one. */
final class UnexpectedReplyException extends IOException {
  private static final long serialVersionUID = 1L;

  private final boolean isOverloadRefusal;

  UnexpectedReplyException(String expected, String actual) {
    super("expected " + expected + ", but got " + actual);
    isOverloadRefusal =
        actual.startsWith("-")
            && OverloadErrors.isOverload(new Reply.SimpleError(actual.substring(1)));
  }

  boolean isOverloadRefusal() {
    return isOverloadRefusal;
  }
}

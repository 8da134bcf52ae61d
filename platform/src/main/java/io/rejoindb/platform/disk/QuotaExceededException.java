package io.rejoindb.platform.disk;

import java.io.IOException;

/** A store has met a disk quota (EDQUOT), and takes no further write until it is opened again. */
public final class QuotaExceededException extends IOException {
  private static final long serialVersionUID = 1L;

  public QuotaExceededException(Throwable cause) {
    super("the record store has exceeded its disk quota", cause);
  }

  /** Returns the C library's message for EDQUOT, in the locale's language. */
  public static String getErrnoText() {
    return SystemCall.getErrnoText(SystemCall.EDQUOT);
  }
}
